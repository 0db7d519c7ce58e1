"""A compressed JSON file must be refused as an uncompressed one is, and not be read as CSV (D2, L3)."""

import gzip

import pytest

from harness.tables import generate_table_name

CONTENTS = [
    b'{"id":1,"agent":"Mozilla (X11; Linux)"}\n{"id":2,"agent":"Mozilla (Mac; Intel)"}\n',
    b'{"id":1}\n{"id":2}\n',
]


def check_refusal(cluster, path):
    result = cluster.run_command("load", generate_table_name(), path, "--create", check=False)
    assert result.returncode == 1, result.stdout
    assert "JSON" in result.stderr


@pytest.mark.parametrize("content", CONTENTS, ids=["semicolon", "one_key"])
def test_compressed_file(small_cluster, tmp_path, content):
    (path := tmp_path / "events.jsonl.gz").write_bytes(gzip.compress(content))
    check_refusal(small_cluster, path)


@pytest.mark.parametrize("content", CONTENTS, ids=["semicolon", "one_key"])
def test_uncompressed_file_control(small_cluster, tmp_path, content):
    (path := tmp_path / "events.jsonl").write_bytes(content)
    check_refusal(small_cluster, path)
