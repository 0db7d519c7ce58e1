"""Helpers for the tests of the clients."""

import duckdb
import pytest

from harness import proxy
from harness.cluster import EXTENSION_PATH, connect_plain_duckdb


def connect_endpoint(cluster, endpoint):
    """Returns a connection that attaches the warehouse as wh through endpoint."""
    connection = connect_plain_duckdb(allow_unsigned_extensions=True, threads=2)
    connection.execute(f"LOAD '{EXTENSION_PATH}'")
    connection.execute(f"ATTACH 'splitplan:{endpoint}' AS wh (TOKEN '{cluster.state['token']}')")
    return connection


def check_raw_download_is_refused(connection, recording_proxy, sql):
    """Checks that sql fails before it downloads a row. Returns its rows under the setting that the error names."""
    recording_proxy.reset_counters()
    with pytest.raises(duckdb.Error, match=r"DOWNLOAD_LIMIT_EXCEEDED.*raw rows.*SET splitplan_max_download_bytes"):
        connection.execute(sql).fetchall()
    assert recording_proxy.bytes_downloaded <= 64 << 10
    return connection.execute("SET splitplan_max_download_bytes = 1_000_000_000").execute(sql).fetchall()


class RecordingProxy(proxy.CountingProxy):
    """A started proxy that also keeps the bytes that were uploaded since reset_counters."""

    def __init__(self, endpoint):
        super().__init__(endpoint, record_uploads=True)
        self.__enter__()

    def reset_counters(self):
        super().reset_counters()
        for stream in self.uploaded_streams:
            stream.clear()

    @property
    def uploaded_bytes(self):
        return b"".join(self.uploaded_streams)
