"""A BEGIN block must keep its pin if the cluster is reachable again well before the lease ends (S1, B7)."""

import time

from harness.configuration import TWO_WORKER_OPTIONS
from harness.processes import kill_process

QUERY = "SELECT sum(id) FROM wh.shipments"


def check_block_across_outage(start_cluster, outage_end_seconds):
    """The pin has the default TTL of 60 s. The coordinator is down from 13 s to `outage_end_seconds` of its life."""
    cluster = start_cluster(*TWO_WORKER_OPTIONS)
    cluster.create_table("shipments", "SELECT range AS id FROM range(1000)")
    connection = cluster.connect()
    connection.execute(QUERY).fetchall()
    start_time = time.monotonic()

    def sleep_until(seconds):
        time.sleep(max(0, start_time + seconds - time.monotonic()))

    connection.execute("BEGIN; DESCRIBE wh.shipments").fetchall()  # Takes the pin.
    sleep_until(13)
    kill_process(cluster.list_pids("coordinator")[0])
    sleep_until(outage_end_seconds)
    cluster.start_processes()
    assert "user:" in cluster.run_command("pins").stdout
    assert time.monotonic() - start_time < 55
    sleep_until(63)
    assert connection.execute(QUERY).fetchall() == [(499500,)]


def test_pin_survives_an_outage_of_34_seconds(start_cluster):
    check_block_across_outage(start_cluster, outage_end_seconds=47)


def test_pin_survives_an_outage_of_25_seconds_control(start_cluster):
    check_block_across_outage(start_cluster, outage_end_seconds=38)
