"""`splitplan sql -c` must read the same CSV files with and without the optional prefix `wh.`."""

import pytest

FILE_CONTENTS = {
    "utf16": "route_id,day\n1,2026-03-14\n2,2026-03-15\n".encode("utf-16"),
    "mixed_line_endings": b"route_id,day\r\n1,2026-03-14\n2,2026-03-15\r\n",
    "month_names": b"route_id,day\n1,14 Mar 2026\n2,15 Mar 2026\n",
}


@pytest.fixture(scope="module", autouse=True)
def create_routes(small_cluster):
    small_cluster.create_table("routes", "SELECT i AS route_id FROM range(10) t(i)")


def check_script(cluster, file_kind, table_name):
    path = cluster.directory / f"{file_kind}.csv"
    path.write_bytes(FILE_CONTENTS[file_kind])
    script = f"SELECT max(day::DATE) AS last_day FROM '{path}' JOIN {table_name} USING (route_id)"
    if file_kind == "month_names":
        script = (
            f"CREATE TABLE plan AS SELECT route_id, day::DATE AS day FROM '{path}'; "
            f"SELECT max(day) AS last_day FROM plan JOIN {table_name} USING (route_id)"
        )
    result = cluster.run_command("sql", "--format", "csv", "-c", script)
    assert result.stdout.split() == ["last_day", "2026-03-15"]


@pytest.mark.parametrize("file_kind", FILE_CONTENTS)
def test_script_without_prefix(small_cluster, file_kind):
    check_script(small_cluster, file_kind, "routes")


@pytest.mark.parametrize("file_kind", FILE_CONTENTS)
def test_script_with_prefix_control(small_cluster, file_kind):
    check_script(small_cluster, file_kind, "wh.routes")


@pytest.mark.parametrize("tables", ["'{}' JOIN routes", "routes JOIN '{}'"], ids=["file_first", "table_first"])
def test_date_cast_in_statement_that_attaches(small_cluster, tmp_path, tables):
    path = tmp_path / "plan.csv"
    path.write_bytes(FILE_CONTENTS["month_names"])
    script = f"SELECT max(day::DATE) AS last_day FROM {tables.format(path)} USING (route_id)"
    result = small_cluster.run_command("sql", "--format", "csv", "-c", script)
    assert result.stdout.split() == ["last_day", "2026-03-15"]
