"""Replays a recorded query with altered fields, as a faulty client could send it."""

import hashlib
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from harness.bucket import Bucket
from harness.cluster import connect_warehouse, list_open_paths, run_cluster, wait_until
from harness.grpc_client import call_method, encode_field, encode_fields
from harness.proxy import CountingProxy
from harness.recorded_traffic import (
    REQUEST_START,
    REQUEST_UPLOAD,
    START_PLAN,
    UPLOAD_BATCHES,
    UPLOAD_DIGEST,
    decode_traffic,
    parse_fields,
)

# Field numbers of proto/query.proto and proto/plan.proto.
START_SESSION, START_QUERY_ID, START_SETTINGS, START_UPLOADS, START_INCLUDED_DIGESTS = 1, 2, 5, 6, 7
SESSION_PROTOCOL_VERSION, SESSION_DUCKDB_VERSION = 1, 2
DECLARED_DIGEST, DECLARED_ROW_COUNT, DECLARED_BYTE_COUNT, DECLARED_BATCH_COUNT = 2, 3, 4, 5
RESPONSE_MISSING_UPLOADS, RESPONSE_RESULT = 1, 3

QUERY = "SELECT count(*) FROM wh.routes JOIN local_routes USING (name) WHERE url_decode(note) <> 'private-literal'"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--workers", 1, "--worker-threads", 2) as running_cluster:
        load_routes(running_cluster)
        yield running_cluster


def load_routes(cluster):
    cluster.load_query("routes", "SELECT 'private-' || range AS name, 'note' AS note FROM range(5000)", "--create")


def run_query(client):
    client.execute("CREATE OR REPLACE TABLE local_routes AS SELECT 'private-' || range AS name FROM range(20)")
    assert client.execute(QUERY).fetchall() == [(20,)]


class RecordedQuery:
    def __init__(self, cluster):
        self.cluster = cluster
        with CountingProxy(cluster.endpoint, record_uploads=True) as proxy:
            with connect_warehouse(proxy.endpoint, cluster.token) as client:
                run_query(client)
            traffic = decode_traffic(proxy)
        starts = [parse_fields(start) for message in traffic.messages for start in parse_fields(message)[REQUEST_START]]
        (self.start,) = [start for start in starts if start[START_PLAN]]
        ((self.batch,),) = traffic.uploads.values()
        (self.plan,) = traffic.plans

    def replay_call(self, replaced_fields=None, batch=None, declared_fields=b"", token=""):
        """Sends `batch` as the upload, or only declares the recorded one. A repeated scalar field overrides."""
        content = batch or self.batch
        digest = hashlib.sha256(content).digest()
        upload = self.start[START_UPLOADS][0] + encode_field(DECLARED_DIGEST, digest)
        upload += encode_field(DECLARED_BYTE_COUNT, len(content)) + declared_fields
        start = self.start | {
            START_QUERY_ID: [os.urandom(8).hex().encode()],
            START_UPLOADS: [upload],
            START_INCLUDED_DIGESTS: [digest] if batch else [],
        }
        requests = [encode_field(REQUEST_START, encode_fields(start | (replaced_fields or {})))]
        if batch:
            chunk = encode_field(UPLOAD_DIGEST, digest) + encode_field(UPLOAD_BATCHES, batch)
            requests.append(encode_field(REQUEST_UPLOAD, chunk))
        return call_method(self.cluster, "QueryService/Execute", *requests, token=token)


@pytest.fixture(scope="module")
def query(cluster):
    return RecordedQuery(cluster)


def has_field(result, field_number):
    return any(response[field_number] for response in result.responses)


def test_plan_cannot_read_a_table_without_a_grant(cluster, query):
    assert not query.replay_call(batch=query.batch, token=cluster.create_token("alice", "--tables", "routes")).error
    options = {"batch": query.batch, "token": cluster.create_token("bob", "--tables", "others")}
    assert "PERMISSION_DENIED" in query.replay_call(**options).error
    renamed_plan = query.plan.replace(b"routes", b"others")
    assert "SCHEMA_CHANGED" in query.replay_call({START_PLAN: [renamed_plan]}, **options).error


def test_digest_does_not_give_access_to_the_upload_of_another_user(cluster, query):
    assert has_field(query.replay_call(), RESPONSE_RESULT)
    result = query.replay_call(token=cluster.create_token("carol"))
    assert has_field(result, RESPONSE_MISSING_UPLOADS)
    assert not has_field(result, RESPONSE_RESULT)
    no_batches = encode_field(DECLARED_BATCH_COUNT, 0) + encode_field(DECLARED_BYTE_COUNT, 0)
    assert "INVALID_BATCH" in query.replay_call(declared_fields=no_batches, token=cluster.create_token("carol")).error


@pytest.mark.parametrize("function_name", [b"getenv", b"current_setting", b"read_text", b"duckdb_secrets"])
def test_plan_cannot_call_a_function_outside_the_allow_list(query, function_name):
    def call_function(name):
        return query.replay_call({START_PLAN: [query.plan.replace(b"\x0aurl_decode", bytes([len(name)]) + name)]})

    assert not call_function(b"upper").error
    assert "INVALID_PLAN" in call_function(function_name).error


def test_plan_cannot_enable_external_access(query):
    setting = encode_field(1, b"enable_external_access") + encode_field(2, b"true")
    assert "INVALID_PLAN" in query.replay_call({START_SETTINGS: [setting]}).error


@pytest.mark.parametrize("version", [(SESSION_PROTOCOL_VERSION, 999), (SESSION_DUCKDB_VERSION, b"v0.1.0")])
def test_other_client_version_is_refused(cluster, query, version):
    session = query.start[START_SESSION][0] + encode_field(*version)
    assert "VERSION_MISMATCH" in query.replay_call({START_SESSION: [session]}).error
    assert "VERSION_MISMATCH" in call_method(cluster, "QueryService/DescribeDatabase", encode_field(1, session)).error


@pytest.mark.parametrize(("field_number", "limit"), [(DECLARED_BYTE_COUNT, 4 << 30), (DECLARED_BATCH_COUNT, 1_000_000)])
def test_oversized_upload_is_refused_before_it_is_requested(cluster, query, field_number, limit):
    token = cluster.create_token("dave")
    accepted = query.replay_call(declared_fields=encode_field(field_number, limit), token=token)
    refused = query.replay_call(declared_fields=encode_field(field_number, limit + 1), token=token)
    assert has_field(accepted, RESPONSE_MISSING_UPLOADS)
    assert "LIMIT_EXCEEDED" in refused.error
    assert not refused.responses


def has_spill_file(cluster):
    """Spill files are unlinked, so only the coordinator's file descriptors show them."""
    return any(path.name.endswith("(deleted)") for path in list_open_paths(cluster.get_pid("coordinator-0")))


def test_upload_expires_and_full_upload_storage_is_retryable(tmp_path):
    settings = {"upload_memory_bytes": 1, "upload_disk_bytes": 100_000, "upload_ttl_seconds": 1}
    (tmp_path / "settings.json").write_text(json.dumps({"coordinator": settings}))
    with run_cluster(tmp_path / "cluster", "--workers", 1, "--settings", tmp_path / "settings.json") as cluster:
        load_routes(cluster)
        with cluster.connect_client(threads=2) as client:
            client.execute("CREATE TABLE names AS SELECT md5(range::VARCHAR) AS name FROM range(1000000)")
            client.execute("SET splitplan_large_upload_bytes = 1_000_000_000")
            with pytest.raises(duckdb.Error, match=r"OVERLOADED \(retryable\).*upload_disk_bytes"):
                client.execute("SELECT count(*) FROM wh.routes JOIN names USING (name)").fetchall()
        query = RecordedQuery(cluster)
        wait_until(lambda: not has_spill_file(cluster))
        assert has_field(query.replay_call(), RESPONSE_MISSING_UPLOADS)


def send_malformed_requests(query):
    generator = random.Random(1)
    assert "LIMIT_EXCEEDED" in query.replay_call({START_PLAN: [query.plan + bytes(16 << 20)]}).error
    assert "INVALID_ARGUMENT" in call_method(query.cluster, "QueryService/Execute", b"\xff" * 100).error
    for _ in range(15):
        plan, batch = (
            content[: generator.randrange(len(content) - 20)] + generator.randbytes(8)
            for content in (query.plan, query.batch)
        )
        assert "INVALID_PLAN" in query.replay_call({START_PLAN: [plan]}).error
        assert "INVALID_BATCH" in query.replay_call(batch=batch).error
    # The first stream of a batch holds its row count.
    assert "INVALID_BATCH" in query.replay_call(batch=b"\x01\xff" + b"\x01\x01" * 8).error


def test_malformed_requests_disturb_no_other_query_and_are_not_logged(cluster, query, client):
    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_malformed_requests, query)
        while not sender.done():
            run_query(client)
        sender.result()
    run_query(client)
    logs = b"".join(path.read_bytes() for path in (cluster.data_directory / "logs").iterdir())
    assert b"INVALID_BATCH" in logs
    assert b"private-" not in logs


def test_malformed_manifest_fails_only_the_queries_of_its_table(cluster, client):
    bucket = Bucket(cluster)
    earlier_keys = set(bucket.list_keys(".manifest"))
    cluster.load_query("damaged", "SELECT 1 AS n", "--create")
    (key,) = set(bucket.list_keys(".manifest")) - earlier_keys
    cluster.load_query("latest", "SELECT 1 AS n", "--create")
    content = bucket.get_object(key)
    bucket.put_object(key, content[::-1])
    cluster.kill_process("coordinator-0")  # Empties the metadata cache.
    cluster.start_processes()
    with pytest.raises(duckdb.Error, match="CORRUPT_OBJECT"):
        client.execute("FROM wh.damaged").fetchall()
    run_query(client)
    bucket.put_object(key, content)
    assert client.execute("FROM wh.damaged").fetchall() == [(1,)]
