"""Keeps clusters running between the test modules of one process."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness.cluster import create_cluster
from harness.processes import is_running


def list_tables(cluster):
    with cluster.connect_client(threads=1) as client:
        return [name for (name,) in client.execute("USE wh; SHOW TABLES").fetchall()]


def drop_tables(cluster):
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda name: cluster.run_command("table", "drop", "--", name), list_tables(cluster)))
    assert list_tables(cluster) == []


class ClusterPool:
    """A borrowed cluster has no tables, and an empty `directory`. Its snapshot ids, tokens, query history, metrics and
    workers' caches continue from the previous borrower."""

    def __init__(self, directory):
        self.directory = directory
        self.started_count = 0
        self.idle_clusters = {}

    @contextmanager
    def borrow_cluster(self, options, input_directory, session):
        """Stops the cluster, instead of keeping it, after a failed test of `session` or the exit of a process."""
        earlier_failure_count = session.testsfailed
        is_reusable = False
        cluster = self.idle_clusters.pop(options, None) or self._create_cluster()
        try:
            if not cluster.processes:
                cluster.start_processes(*options)
            cluster.directory, pids = input_directory, cluster.list_pids()
            yield cluster
            has_failed = session.testsfailed > earlier_failure_count or cluster.count_crashes() > 0
            if not has_failed and all(map(is_running, pids)):
                drop_tables(cluster)
                is_reusable = True
        finally:
            if is_reusable:
                self.idle_clusters[options] = cluster
            else:
                cluster.stop_processes()

    def stop_clusters(self):
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda cluster: cluster.stop_processes(), self.idle_clusters.values()))

    def _create_cluster(self):
        self.started_count += 1
        return create_cluster(self.directory / str(self.started_count))
