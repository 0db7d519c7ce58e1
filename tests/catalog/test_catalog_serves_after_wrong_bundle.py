"""The catalog resumes once all three hosts run with their own bundles."""

import shutil

from harness.hosts import NamedDeployment


def restart_host(tmp_path, uses_wrong_bundle):
    with NamedDeployment(tmp_path) as deployment:
        *members, front = deployment.add_hosts(*[["catalog"]] * 3, ["object_store", "coordinator", "worker"])
        deployment.start_hosts(*members, front)
        (tmp_path / "rows.csv").write_text("n\n1\n2\n")
        deployment.run_command("load", "shipments", tmp_path / "rows.csv", "--create")

        deployment.stop_host(members[1])
        if uses_wrong_bundle:
            deployment.start_host(members[1], "--timeout", 15, bundle_name=members[0], check=False)
            deployment.stop_host(members[1])
        deployment.start_host(members[1], "--timeout", 45)
        query = "SELECT sum(n) AS total FROM wh.shipments"
        assert deployment.run_command("sql", "--format", "csv", "-c", query).stdout.split() == ["total", "3"]


def test_catalog_resumes_after_start_with_bundle_of_other_host(tmp_path):
    restart_host(tmp_path, uses_wrong_bundle=True)


def test_catalog_resumes_after_start_with_own_bundle_control(tmp_path):
    restart_host(tmp_path, uses_wrong_bundle=False)


def test_empty_directory_refuses_bundle_of_other_machine(tmp_path):
    with NamedDeployment(tmp_path) as deployment:
        *members, front = deployment.add_hosts(*[["catalog"]] * 3, ["object_store", "coordinator", "worker"])
        deployment.start_hosts(*members, front)
        deployment.stop_host(members[1])
        shutil.rmtree(tmp_path / members[1])
        result = deployment.start_host(members[1], "--timeout", 2, bundle_name=members[0], check=False)
        assert "does not lead to this machine" in result.stderr
        assert not list((tmp_path / members[1]).glob("catalog-*"))
        deployment.start_host(members[1])
