"""`token ungrant` fails for a name that the token does not have, unless it repeats the latest removal."""

import json

import pytest


def run_token_command(cluster, *arguments):
    return json.loads(cluster.run_command("token", *arguments).stdout)


@pytest.fixture
def token_id(small_cluster):
    return run_token_command(small_cluster, "create", "analyst", "--tables", "t", "u", "v")["token_id"]


@pytest.mark.parametrize("names", [["wh.t"], ["t,u"], ["t", "other"], ["*"], ["t "]], ids=" ".join)
def test_unknown_name_is_refused(small_cluster, token_id, names):
    result = small_cluster.run_command("token", "ungrant", token_id, *names, check=False)
    assert result.returncode != 0
    assert f'INVALID_ARGUMENT: token_id={token_id} has no grant "{names[-1]}"' in result.stderr
    (record,) = [record for record in run_token_command(small_cluster, "list") if record["token_id"] == token_id]
    assert record["tables"] == ["t", "u", "v"]


def test_repetition_reports_earlier_removal(small_cluster, token_id):
    record = run_token_command(small_cluster, "ungrant", token_id, "T", "t", "u")
    assert record["tables"] == ["v"]
    assert "already_removed_tables" not in record
    run_token_command(small_cluster, "expire", token_id, "--ttl", "1h")
    for names in (["T", "t", "u"], ["t"], ["u"]):
        record = run_token_command(small_cluster, "ungrant", token_id, *names)
        assert (record["tables"], record["already_removed_tables"]) == (["v"], sorted(set(map(str.lower, names))))

    run_token_command(small_cluster, "grant", token_id, "t")
    record = run_token_command(small_cluster, "ungrant", token_id, "t", "u")
    assert (record["tables"], record["already_removed_tables"]) == (["v"], ["u"])
