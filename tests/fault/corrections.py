"""Checks merges, rollbacks, AT clauses and backups against a model, beside compaction, collection and faults."""

import argparse
import bisect
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

from fault.checker import parse_error_code
from harness.cluster import LocalCluster, get_last_query, run_cluster, wait_until

KEY_COUNT = 600
TABLE_NAMES = ("merged", "reverted")
RETRYABLE_STATUS = 75
FAULT_ROLES = ("worker", "coordinator", "catalog", "object_store")
EXPIRED_CODES = ("SNAPSHOT_EXPIRED", "SNAPSHOT_NOT_FOUND")
TABLE_OPTIONS = ("--create", "--cluster-by", "id", "--partition-by", "abs(amount) % 3")
TABLE_OPTIONS += ("--column-type", "id=BIGINT", "--column-type", "amount=BIGINT")
# The second query is answered from segment statistics.
QUERIES = {
    "rows": ("SELECT id, amount FROM {} ORDER BY id", lambda rows: sorted(rows.items())),
    "statistics": (
        "SELECT count(*), min(id), max(id), min(amount), max(amount) FROM {}",
        lambda rows: [(len(rows), *(f(c, default=None) for c in (rows, rows.values()) for f in (min, max)))],
    ),
}


class Campaign:
    """Each `run_*` method makes one request and records its response."""

    def __init__(self, cluster: LocalCluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.commits: dict[str, dict[int, tuple]] = defaultdict(dict)  # By table name and snapshot id.
        self.reads: list[tuple] = []
        self.backups: list[dict] = []
        self.outcomes: Counter[str] = Counter()
        self.violations: list[str] = []
        self.local = threading.local()

    def record_error(self, kind: str, message: str, allowed_codes: tuple[str, ...] = ()) -> None:
        code = parse_error_code(message)
        self.outcomes[f"{kind} {code}"] += 1
        if "(retryable)" not in message and code not in allowed_codes:
            self.violations.append(f"{kind}: {message}")

    def run_command(
        self, kind: str, *arguments: object, allowed_codes: tuple[str, ...] = ()
    ) -> tuple[dict | None, int]:
        """Repeats the command after a retryable error. Returns its output, or None, and the number of attempts."""
        attempt_count = 1
        while (result := self.cluster.run_command(*arguments, check=False, timeout=180)).returncode != 0:
            self.record_error(kind, result.stderr, allowed_codes)
            if result.returncode != RETRYABLE_STATUS or parse_error_code(result.stderr) in allowed_codes:
                return None, attempt_count
            attempt_count += 1
        self.outcomes[kind] += 1
        return json.loads(result.stdout), attempt_count

    def run_load(self, generator: random.Random, table_name: str, kind: str, *options: object) -> None:
        first_key = generator.randrange(KEY_COUNT)
        keys = generator.sample(range(first_key, first_key + 150), generator.randint(1, 60))
        rows = {key: generator.randint(-(10**9), 10**9) for key in keys}
        path = self.directory / f"{generator.getrandbits(64):x}.csv"
        path.write_text("id,amount\n" + "".join(f"{key},{amount}\n" for key, amount in rows.items()))
        deleted_keys = range(first_key, first_key + 150) if kind == "replace" else ()
        if kind == "merge":
            options += ("--merge-on", "id")
        elif kind == "replace":
            options += ("--replace-where", f"id >= {deleted_keys.start} AND id < {deleted_keys.stop}")
        elif kind == "reset":
            deleted_keys = range(2 * KEY_COUNT)
            options += ("--replace-where", "id >= 0")
        output, _ = self.run_command(kind, "load", table_name, path, "--batch-id", path.stem, *options)
        path.unlink()
        if output:
            self.commits[table_name][output["snapshot_id"]] = (kind, rows, deleted_keys)

    def run_merge(self, generator: random.Random) -> None:
        self.run_load(generator, "merged", generator.choice(("merge", "merge", "merge", "replace")))

    def run_merge_or_rollback(self, generator: random.Random) -> None:
        """The only writer of its table, because a rollback has no batch id that would reveal an unknown outcome."""
        commits = self.commits["reverted"]
        if generator.random() < 0.6:
            self.run_load(generator, "reverted", generator.choice(("merge", "merge", "replace")))
            return
        last_id = max(commits)
        target_id = generator.choice(sorted(key for key in commits if commits[key][0] != "unknown")[-3:])
        arguments = ("table", "rollback", "reverted", "--snapshot", target_id)
        output, attempt_count = self.run_command("rollback", *arguments, allowed_codes=EXPIRED_CODES)
        if attempt_count > 1:
            commits[last_id + 1] = ("unknown", target_id, ())
        if output:
            commits.setdefault(output["snapshot_id"], ("rollback", target_id, ()))
        if attempt_count > 1:
            self.run_load(generator, "reverted", "reset")

    def run_read(self, generator: random.Random) -> None:
        table_name, query_name = generator.choice(TABLE_NAMES), generator.choice(list(QUERIES))
        kind = generator.choice(("head", "version", "timestamp"))
        acknowledged_id = max(self.commits[table_name].copy())
        try:
            if not hasattr(self.local, "client"):
                self.local.client = self.cluster.connect_client(threads=1, uses_result_cache=True)
            client, clause, snapshot_id = self.local.client, "", None
            if kind != "head":
                sql = "SELECT snapshot_id, committed_at::VARCHAR FROM splitplan_snapshots('wh') WHERE snapshot_id > 2"
                snapshots = sorted(client.execute(sql).fetchall())[-8:] or [(2, "")]
                snapshot_id, committed_at = generator.choice(snapshots)
                clause = f" AT (VERSION => {snapshot_id})"
                # A later snapshot can have the same time, so the last listed one is not selected by its time.
                if kind == "timestamp" and committed_at != snapshots[-1][1]:
                    snapshot_id = max(key for key, value in snapshots if value == committed_at)
                    clause = f" AT (TIMESTAMP => '{committed_at}'::TIMESTAMPTZ)"
            rows = client.execute(QUERIES[query_name][0].format(f"wh.{table_name}{clause}")).fetchall()
            snapshot_id = snapshot_id or get_last_query(client)["snapshot_id"]
        except duckdb.Error as error:
            self.record_error(f"read {kind}", str(error), () if kind == "head" else EXPIRED_CODES)
            return
        if kind == "head" and snapshot_id < acknowledged_id:
            self.violations.append(f"read snapshot_id={snapshot_id} after acknowledged_id={acknowledged_id}")
        self.outcomes[f"read {kind}"] += 1
        self.reads.append((kind, table_name, query_name, snapshot_id, rows))

    def run_maintenance(self, generator: random.Random) -> None:
        time.sleep(generator.uniform(0, 1))
        arguments = generator.choice((("gc", "--retention", 0), *(("compact", name) for name in TABLE_NAMES)))
        self.run_command(arguments[0], *arguments)

    def run_backup(self, generator: random.Random) -> None:
        time.sleep(generator.uniform(0, 4))
        output, _ = self.run_command("backup", "backup", "create", *self.get_backup_options(self.cluster))
        if output:
            self.backups.append(output)

    def run_fault(self, generator: random.Random, action: str, role: str) -> None:
        """Signals a process group, because etcd and Garage are children of their supervisors."""
        time.sleep(generator.uniform(0.5, 3))
        name = generator.choice([process["name"] for process in self.cluster.processes if process["role"] == role])
        self.outcomes[f"{action} {role}"] += 1
        if self.cluster.has_process_exited(name):
            self.violations.append(f"{name} exited by itself")
        elif action == "kill":
            os.killpg(self.cluster.get_pid(name), signal.SIGKILL)
            wait_until(lambda: self.cluster.has_process_exited(name))
        else:
            os.killpg(self.cluster.get_pid(name), signal.SIGSTOP)
            time.sleep(generator.uniform(0.2, 7))
            os.killpg(self.cluster.get_pid(name), signal.SIGCONT)
        self.cluster.start_processes()

    def run_faults(self, generator: random.Random, roles: list[str], duration_seconds: float) -> None:
        """Kills and pauses each of `roles` at least once."""
        deadline = time.monotonic() + duration_seconds
        faults = list(itertools.product(("kill", "pause"), roles))
        generator.shuffle(faults)
        for index, (action, role) in enumerate(itertools.cycle(faults)):
            if index >= len(faults) and time.monotonic() > deadline:
                return
            self.run_fault(generator, action, role)

    def get_backup_options(self, cluster: LocalCluster) -> tuple:
        config_path = cluster.data_directory / "coordinator-0" / "config.json"
        return ("--directory", self.directory / "backups", "--config", config_path)

    def read_tables(self, cluster: LocalCluster, kind: str, snapshot_id: int) -> None:
        with cluster.connect_client(threads=1) as client:
            for table_name in TABLE_NAMES:
                for query_name, (sql, _) in QUERIES.items():
                    rows = client.execute(sql.format(f"wh.{table_name}")).fetchall()
                    self.reads.append((kind, table_name, query_name, snapshot_id, rows))
        self.outcomes[kind] += 1

    def check_reads(self) -> None:
        """A snapshot has two possible states between a rollback with an unknown outcome and the next reset."""
        for table_name, commits in self.commits.items():
            snapshot_ids, states = [0], [[{}]]
            for snapshot_id, (kind, argument, deleted_keys) in sorted(commits.items()):
                if kind in ("rollback", "unknown"):
                    target_states = states[bisect.bisect_right(snapshot_ids, argument) - 1]
                    states.append(target_states + (states[-1] if kind == "unknown" else []))
                else:
                    states.append([{k: v for k, v in states[-1][0].items() if k not in deleted_keys} | argument])
                snapshot_ids.append(snapshot_id)
            for kind, name, query_name, snapshot_id, rows in self.reads:
                candidates = states[bisect.bisect_right(snapshot_ids, snapshot_id) - 1]
                if name == table_name and rows not in map(QUERIES[query_name][1], candidates):
                    self.violations.append(f"{kind}: wrong {query_name} of {name} at snapshot_id={snapshot_id}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=240, help="the minimum, in seconds")
    parser.add_argument("--roles", nargs="+", choices=FAULT_ROLES, default=FAULT_ROLES, help="the targets of faults")
    parser.add_argument("--restore-count", type=int, default=4, help="of the backups that were made during faults")
    arguments = parser.parse_args()
    directory, generator = arguments.output_directory.resolve(), random.Random(arguments.seed)
    worker_options = ("--worker-threads", 1, "--worker-memory", "1GiB")
    with run_cluster(directory / "source", "--coordinators", 2, "--lease-ttl", 5, *worker_options) as cluster:
        campaign = Campaign(cluster, directory)
        for table_name in TABLE_NAMES:
            campaign.run_load(generator, table_name, "create", *TABLE_OPTIONS)
        stop_event = threading.Event()

        def repeat_request(run_request, seed: int) -> None:
            thread_generator = random.Random(seed)
            while not stop_event.is_set():
                run_request(thread_generator)
                time.sleep(0.02)

        clients = [campaign.run_merge, campaign.run_read, campaign.run_maintenance] * 2
        clients += [campaign.run_merge_or_rollback, campaign.run_backup]
        with ThreadPoolExecutor(len(clients)) as executor:
            results = executor.map(repeat_request, clients, [generator.getrandbits(32) for _ in clients])
            try:
                campaign.run_faults(generator, list(arguments.roles), arguments.duration)
            finally:
                stop_event.set()
            list(results)
        campaign.run_command("gc", "gc", "--retention", 0)
        # Unlike a query, a backup reads every object from the object store instead of a cache.
        campaign.run_backup(generator)
        campaign.read_tables(cluster, "final read", sys.maxsize)
    last_backup = campaign.backups.pop()
    earlier_backups = generator.sample(campaign.backups, arguments.restore_count)
    for index, backup in enumerate([last_backup, *earlier_backups]):
        with run_cluster(directory / f"target-{index}", "--workers", 1, *worker_options) as cluster:
            backup_options = campaign.get_backup_options(cluster)
            cluster.run_command("backup", "restore", "--backup-id", backup["backup_id"], *backup_options)
            campaign.read_tables(cluster, "restore", backup["snapshot_id"])
    campaign.check_reads()
    print(json.dumps({"outcomes": dict(sorted(campaign.outcomes.items())), "violations": campaign.violations}))
    return int(bool(campaign.violations))


if __name__ == "__main__":
    sys.exit(main())
