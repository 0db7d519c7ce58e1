"""The packaged tree runs the main job after a move, without the build environment."""

import json
import shutil
import subprocess
import sys
from functools import partial

import duckdb
import psutil
import pytest

from harness.cluster import REPOSITORY_ROOT, quote_literal

SYSTEM_DIRECTORIES = ("/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/")
PYTHON_PACKAGES = (
    "python=3.12",
    f"python-duckdb={duckdb.__version__}",
    "pip",
    "pytz",
    "pandas=2",
    "polars",
    "pyarrow=24",  # Its protobuf has the same unique symbols as the bundled one, and another layout.
    "matplotlib-base",
)
C_API_CLIENT_PATH = REPOSITORY_ROOT / "tests" / "harness" / "c_api_client.py"
DATA_FRAME_PROGRAM = """
import splitplan
connection = splitplan.connect()
import pandas, polars, pyarrow
data = {"id": [1, 2, 2, None], "region": ["north", "south", None, "west"]}
table = pyarrow.table(data)
for routes in (pandas.DataFrame(data), polars.DataFrame(data), polars.LazyFrame(data), table, table.to_reader()):
    sql = "SELECT region, count(*) FROM wh.sales JOIN routes USING (id) GROUP BY ALL ORDER BY ALL"
    print(connection.execute(sql).pl().rows())
"""
LOAD_PROGRAM = """
import duckdb, sys
for statement in sys.argv[1:]:
    connection = duckdb.connect(config={"allow_unsigned_extensions": True, "extension_directory": "extensions"})
    try:
        print(*connection.execute(f"{statement}; ATTACH 'splitplan:' AS wh; SELECT count(*) FROM wh.sales").fetchone())
    except duckdb.Error as error:
        print(error)
"""


def test_extension_installed_from_a_relative_path_loads_no_library_of_the_current_directory(tmp_path):
    subprocess.run([REPOSITORY_ROOT / "scripts" / "package.sh", tmp_path], check=True)
    statement = "INSTALL 'lib/splitplan.duckdb_extension'; LOAD splitplan"
    output = subprocess.check_output([sys.executable, "-c", LOAD_PROGRAM, statement], cwd=tmp_path, text=True)
    assert "repeat FORCE INSTALL with its absolute path" in output


def test_package_is_relocatable(tmp_path):
    subprocess.run([REPOSITORY_ROOT / "scripts" / "package.sh", tmp_path / "original"], check=True)
    prefix = (tmp_path / "original").rename(tmp_path / "moved")
    environment = {"HOME": str(tmp_path)}

    def run_command(*arguments):
        command = [prefix / "bin" / "splitplan", *arguments]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    run_command("cluster", "up", "--data-dir", "cluster", "--workers", "1")
    try:
        record = json.loads((tmp_path / "cluster" / "cluster.json").read_text())
        environment |= {"SPLITPLAN_ENDPOINT": record["endpoint"], "SPLITPLAN_TOKEN": record["token"]}
        (tmp_path / "remote.csv").write_text("id,amount\n1,10\n2,20\n3,30\n")
        (tmp_path / "local.csv").write_text("id\n1\n3\n")
        run_command("load", "sales", "remote.csv", "--create")
        sql = "SELECT sum(amount) AS total FROM wh.sales JOIN 'local.csv' USING (id)"
        assert run_command("sql", "--format", "csv", "-c", sql).split() == ["total", "40"]

        processes = [psutil.Process(process["pid"]) for process in record["processes"]]
        libraries = {region.path for process in processes for region in process.memory_maps() if ".so" in region.path}
        assert {path for path in libraries if not path.startswith((str(prefix), *SYSTEM_DIRECTORIES))} == set()
    finally:
        run_command("cluster", "down", "--data-dir", "cluster")


@pytest.fixture(scope="module")
def wheel_prefix(tmp_path_factory):
    """A Python environment with the checkout installed. pyarrow needs another gRPC than the build environment has."""
    directory = tmp_path_factory.mktemp("wheel")
    run_program = partial(subprocess.run, cwd=directory, check=True)
    prefix = directory / "environment"
    conda_path = next(filter(None, map(shutil.which, ("micromamba", "mamba", "conda"))))
    run_program([conda_path, "create", "--yes", "--quiet", "--prefix", prefix, "-c", "conda-forge", *PYTHON_PACKAGES])
    run_program([prefix / "bin" / "python", "-m", "pip", "install", "--no-index", REPOSITORY_ROOT])
    return prefix


@pytest.fixture
def run_client(cluster, tmp_path):
    environment = {**cluster.get_environment(), "PYTHONPATH": ""}
    return lambda *command: subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)


@pytest.fixture(scope="module")
def load_sales(cluster):
    cluster.load_query("sales", "SELECT range % 10 AS id FROM range(1000)", "--create")


def test_wheel_runs_the_example(wheel_prefix, run_client, tmp_path):
    for _ in range(2):
        run_client(wheel_prefix / "bin" / "python", REPOSITORY_ROOT / "examples" / "revenue_by_region.py")
    assert (tmp_path / "revenue_by_region.png").read_bytes().startswith(b"\x89PNG")
    sql = "SELECT count(*) AS row_count FROM wh.example_shipments"
    output = run_client(wheel_prefix / "bin" / "splitplan", "sql", "--format", "csv", "-c", sql)
    assert output.split() == ["row_count", "1000000"]


@pytest.mark.usefixtures("load_sales")
@pytest.mark.parametrize("first_modules", ["splitplan", "ssl, pyarrow.dataset, polars, pandas"])
def test_wheel_joins_data_frames_in_any_import_order(wheel_prefix, run_client, first_modules):
    output = run_client(wheel_prefix / "bin" / "python", "-c", f"import {first_modules}" + DATA_FRAME_PROGRAM)
    assert output.splitlines() == [str([("north", 100), ("south", 100), (None, 100)])] * 5


@pytest.mark.usefixtures("load_sales")
def test_extension_loads_after_system_libraries(wheel_prefix, run_client, tmp_path):
    """The host is the system's Python with the system's OpenSSL, and DuckDB's own build with the system's libstdc++."""
    archive_name = run_client("npm", "pack", "--silent", f"@duckdb/node-bindings-linux-x64@{duckdb.__version__}-r.3")
    run_client("tar", "-xzf", archive_name.strip(), "--strip-components=1", "package/libduckdb.so")
    # With another soname, the extension loads its own copy of DuckDB, as it does next to DuckDB's Python module.
    run_client("patchelf", "--set-soname", "host.so", "--output", "host.so", "libduckdb.so")
    (extension_path,) = wheel_prefix.glob(
        "lib/python3.12/site-packages/splitplan/native/lib/splitplan.duckdb_extension"
    )
    (tmp_path / "local.csv").write_text("id\n1\n3\n")
    statements = (
        f"LOAD {quote_literal(extension_path)}; ATTACH 'splitplan:' AS wh; SELECT 1",
        "SELECT ('x' || id)::INTEGER FROM wh.sales",
        "CREATE OR REPLACE TABLE matches AS FROM wh.sales JOIN 'local.csv' USING (id)",
    )
    for library_path in ("./host.so", "./libduckdb.so"):
        output = run_client("/usr/bin/python3", "-I", C_API_CLIENT_PATH, library_path, "local.duckdb", *statements)
        assert output.split() == ["1", "error", "200"]
        assert not (tmp_path / "local.duckdb.wal").exists()


@pytest.mark.usefixtures("load_sales")
def test_extension_loads_after_install_and_from_several_paths(wheel_prefix, run_client, tmp_path):
    (library_directory,) = wheel_prefix.glob("lib/python3.12/site-packages/splitplan/native/lib")
    copied_directory = tmp_path / ("long" * 40) / "lib"
    shutil.copytree(library_directory, copied_directory)
    original_path, copied_path = (path / "splitplan.duckdb_extension" for path in (library_directory, copied_directory))

    def run_statements(*statements):
        return run_client(wheel_prefix / "bin" / "python", "-c", LOAD_PROGRAM, *statements).splitlines()

    assert run_statements(f"INSTALL {quote_literal(copied_path)}; LOAD splitplan") == ["1000"]
    assert run_statements("LOAD splitplan", f"LOAD {quote_literal(original_path)}") == ["1000", "1000"]
    shutil.rmtree(copied_directory)
    assert "FORCE INSTALL" in run_statements("LOAD splitplan")[0]
