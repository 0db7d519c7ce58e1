"""`load` stores each value exactly or commits nothing. Polars, not DuckDB, reads the stored segments."""

import csv
import io
import os
import random
import shutil
import signal
import struct
import subprocess
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from urllib.parse import quote

import polars as pl
import pytest

from harness.bucket import Bucket
from harness.cluster import BINARY_PATH, wait_until

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures/parquet"
NAN = float("nan")
IDENTIFIERS = ["08450", "+4930123", "0x2A", "0b11", "1_000", "12E3", "-007", "01.10", "123456789" * 5]
UTC_NANOSECONDS = pl.Datetime("ns", "UTC")


@pytest.fixture
def table():
    return f"table_{os.urandom(4).hex()}"


def read_segments(cluster, table):
    keys = [url.split("/", 3)[3] for url in cluster.run_command("files", table).stdout.split()]
    return pl.concat(pl.read_parquet(io.BytesIO(Bucket(cluster).get_object(key))) for key in keys)


def make_comparable(value):
    """Replaces each float with its bits."""
    if isinstance(value, dict):
        return {name: make_comparable(item) for name, item in value.items()}
    if isinstance(value, list):
        return [make_comparable(item) for item in value]
    return struct.pack(">d", value).hex() if isinstance(value, float) else value


def assert_stored_values(cluster, table, expected):
    assert make_comparable(read_segments(cluster, table)["value"].to_list()) == make_comparable(expected)


def assert_load_fails(cluster, table, arguments, *expected_texts):
    files_before = cluster.run_command("files", table, check=False).stdout
    result = cluster.run_command("load", table, *arguments, check=False)
    assert result.returncode == 1
    assert all(text in result.stderr for text in expected_texts), result.stderr
    assert cluster.run_command("files", table, check=False).stdout == files_before


def write_columns(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".parquet":
        pl.DataFrame(columns).write_parquet(path)
    else:
        with path.open("w", newline="") as output:
            csv.writer(output).writerows([columns, *zip(*columns.values(), strict=True)])
    return path


def generate_float(generator):
    number = generator.uniform(-1, 1) * 10.0 ** generator.randint(-320, 308)
    return generator.choice([number, number, 0.0, -0.0, NAN, float("-inf"), 0.1])


def generate_timestamp(generator):
    return datetime(1700, 1, 1) + timedelta(microseconds=generator.randrange(500 * 365 * 86400 * 10**6))


def generate_instant(generator):
    return generate_timestamp(generator).replace(tzinfo=timezone(timedelta(minutes=15 * generator.randint(-48, 56))))


def generate_text(generator):
    return "".join(generator.choices(["a", "é", "🚚", " ", ",", '"', "\n", "\\x41", "#", "'"], k=4)) + "z"


def generate_code(generator):
    return generator.choice(IDENTIFIERS) if generator.random() < 0.02 else str(generator.randint(10000, 99999))


# The Polars type and the generator of each column.
CSV_COLUMNS = {
    "integer": (pl.Int64, lambda generator: generator.randrange(-(2**63), 2**63) >> generator.randrange(64)),
    "double": (pl.Float64, generate_float),
    "amount": (pl.Decimal(38, 6), lambda generator: Decimal(f"{generator.randrange(-(10**30), 10**30)}e-6")),
    "flag": (pl.Boolean, lambda generator: generator.random() < 0.5),
    "day": (pl.Date, lambda generator: date.fromordinal(generator.randint(1, date.max.toordinal()))),
    "clock": (pl.Time, lambda generator: generate_timestamp(generator).time()),
    "local_time": (pl.Datetime("us"), generate_timestamp),
    "instant": (UTC_NANOSECONDS, generate_instant),
    "note": (pl.String, generate_text),
    "code": (pl.String, generate_code),
}
PARQUET_COLUMNS = CSV_COLUMNS | {
    "unsigned": (pl.UInt64, lambda generator: generator.getrandbits(64)),
    "content": (pl.Binary, lambda generator: generator.randbytes(generator.randrange(20))),
    "samples": (pl.List(pl.Float32), lambda generator: generator.choices([0.0, -0.0, NAN, -NAN, 1.5, None], k=2)),
    "event": (
        pl.Struct({"times": pl.List(UTC_NANOSECONDS), "weight": pl.Float64}),
        lambda generator: {"times": [generate_instant(generator).astimezone(UTC)], "weight": generate_float(generator)},
    ),
}


@pytest.mark.parametrize("seed", range(int(os.environ.get("SPLITPLAN_LOAD_SEED_COUNT", "6"))))
def test_random_rows_survive_create_append_replace_and_compaction(cluster, table, tmp_path, seed):
    generator = random.Random(seed)
    extension, definitions = [("csv", CSV_COLUMNS), ("parquet", PARQUET_COLUMNS)][seed % 2]
    expected, paths = [], []
    for file_index, depot in enumerate(["7", generator.choice(IDENTIFIERS), None, "a/b=c %", "", "12"]):
        columns = {"id": pl.Series(range(len(expected), len(expected) + generator.randint(20, 60)))}
        for name, (column_type, generate_value) in definitions.items():
            values = [generate_value(generator) if generator.random() < 0.9 else None for _ in columns["id"]]
            columns[name] = pl.Series(values, dtype=column_type) if extension == "parquet" else values
        if file_index == 1:
            columns["code"][5] = generator.choice(IDENTIFIERS)
        directory = tmp_path / f"depot={'__HIVE_DEFAULT_PARTITION__' if depot is None else quote(depot, safe='')}"
        paths.append(write_columns(directory / f"part.{extension}", **columns))
        lists = [values if isinstance(values, list) else values.to_list() for values in columns.values()]
        expected += [dict(zip(columns, row, strict=True), depot=depot) for row in zip(*lists, strict=True)]

    cluster_by = ",".join([*generator.sample(sorted(set(definitions) - {"double"}), 2), "double"])
    partition_by = generator.choice(["flag", "depot", "sign(double) * 0.0", "to_days((id % 2 * 30)::INTEGER)"])
    cluster.load_files(table, *paths[:3], "--create", "--cluster-by", cluster_by, "--partition-by", partition_by)
    cluster.load_files(table, *paths[3:5])
    cluster.load_files(table, paths[5], "--replace-where", "id % 5 = 0")
    expected = [row for row in expected if row["id"] % 5 != 0 or row["depot"] == "12"]
    for _ in range(2):
        assert make_comparable(read_segments(cluster, table).sort("id").to_dicts()) == make_comparable(expected)
        cluster.run_command("compact", table)


@pytest.mark.parametrize("values", [[-0.0, 0.0], [NAN, -NAN], [[0.0], [-0.0]], [{"a": -0.0}, {"a": 0.0}]], ids=str)
def test_cluster_column_keeps_signs(cluster, table, tmp_path, values):
    path = write_columns(tmp_path / "input.parquet", value=values * 50)
    for _ in range(2):
        cluster.load_files(table, path, "--create", "--cluster-by", "value", "--partition-by", "value")
    cluster.run_command("compact", table)
    stored_values = make_comparable(read_segments(cluster, table)["value"].to_list())
    assert [stored_values.count(value) for value in make_comparable(values)] == [100, 100]


def test_values_after_the_sample_widen_the_types(cluster, table, tmp_path):
    pairs = [("1", text) for text in IDENTIFIERS]
    pairs += [(1, 2.5), (1, 2**70 + 1), (Decimal("0.125"), Decimal("12345678901234567.89"))]
    columns = {f"column_{index}": [first] * 110_000 + [last, first] for index, (first, last) in enumerate(pairs)}
    path = write_columns(
        tmp_path / "input.csv", **columns, at=["2026-03-01"] * 110_001 + ["2026-03-01 00:00:00.000000001"]
    )
    cluster.load_files(table, path, "--create")
    stored = read_segments(cluster, table)
    assert stored.drop("at").to_dict(as_series=False) == columns
    assert stored["at"].dt.nanosecond().sum() == 1


@pytest.mark.parametrize(
    "values", [["31200"] * 11 + ["08450"], ["31200", "K1A 0B1"], [None, 5], ["F", "M"], ["NO"], [True, False]], ids=str
)
def test_type_holds_the_values_of_all_files(cluster, table, tmp_path, values):
    paths = [write_columns(tmp_path / f"{index}.csv", id=[1], value=[value]) for index, value in enumerate(values)]
    cluster.load_files(table, *paths, "--create")
    assert_stored_values(cluster, table, values)


@pytest.mark.parametrize("values", [["08450", "31200", "75410"], ["31200", "75410", "08450"]])
def test_only_identifier_is_not_taken_for_totals_or_units(cluster, table, tmp_path, values):
    cluster.load_files(table, write_columns(tmp_path / "input.csv", value=values), "--create")
    assert_stored_values(cluster, table, values)


def test_named_time_zone_applies_only_to_its_row(cluster, table, tmp_path):
    texts = ["2026-03-01 10:00:00 Europe/Berlin", "2026-03-01 10:00:00", "2026-03-01 10:00:00+03"]
    path = write_columns(tmp_path / "input.csv", value=texts)
    cluster.load_files(table, path, "--create", "--column-type", "value=TIMESTAMPTZ")
    assert_stored_values(cluster, table, [datetime(2026, 3, 1, hour, tzinfo=UTC) for hour in (9, 10, 7)])


def test_null_marker_after_the_sample_is_refused(cluster, table, tmp_path):
    path = write_columns(tmp_path / "input.csv", value=[1] * 110_000 + [2.5, "NA", 1])
    assert_load_fails(cluster, table, [path, "--create"], "input.csv", "column 'value'", "'NA'", "--null-text")


@pytest.mark.parametrize(
    ("type_name", "text", "number"), [("BIGINT", "08450", 8450), ("DOUBLE", "0.1000000000000000001", 0.1)]
)
def test_append_drops_digits_only_if_the_type_is_declared(cluster, table, tmp_path, type_name, text, number):
    cluster.load_files(table, write_columns(tmp_path / "first.csv", value=[number]), "--create")
    path = write_columns(tmp_path / "second.csv", value=[text])
    assert_load_fails(cluster, table, [path], "second.csv", "column 'value'", text, "--column-type")
    cluster.load_files(table, path, "--column-type", f"value={type_name}")
    assert_stored_values(cluster, table, [number, number])


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("int96", [datetime.min, datetime(1969, 12, 31, 23, 59, 59, 1), datetime.max, None]),
        ("decimal_50_2", [Decimal("-2.56"), Decimal(0), Decimal("9" * 36 + ".99"), None]),
        ("decimal_76_38", [Decimal("7.25"), Decimal("-0.125")]),
        ("decimal_45_digits", ["123456789" * 5]),
        (
            "nested",
            [
                {"at": [datetime.max, None], "fees": [{"key": "a", "value": Decimal("0.5")}]},
                {"at": None, "fees": None},
                None,
            ],
        ),
    ],
)
def test_int96_and_wide_decimals(cluster, table, tmp_path, name, expected):
    path = FIXTURE_DIRECTORY / f"{name}.parquet"
    cluster.load_files(table, path, shutil.copy(path, tmp_path), "--create")
    assert_stored_values(cluster, table, expected * 2)


def test_nanoseconds_need_timestamp_ns(cluster, table, tmp_path):
    zoned_path = write_columns(tmp_path / "zoned.parquet", value=pl.Series([-1]).cast(UTC_NANOSECONDS))
    paths = [FIXTURE_DIRECTORY / "int96_nanoseconds.parquet", zoned_path]
    for path in paths:
        assert_load_fails(cluster, table, [path, "--create"], path.name, "column 'value'", "TIMESTAMP_NS")
    cluster.load_files(table, *paths, "--create", "--column-type", "value=TIMESTAMP_NS")
    assert read_segments(cluster, table)["value"].cast(pl.Int64).to_list() == [1_000_000_001, -1]


@pytest.mark.parametrize(
    ("values", "type_name", "expected"),
    [
        (["é\\".encode(), None], "VARCHAR", ["é\\", None]),
        (["\\x41é"], "BLOB", ["\\x41é".encode()]),
        ([b"a", None, b"\xff"], "VARCHAR", None),
        ([["é".encode()]], "VARCHAR[]", None),
        ([-0.0], "DECIMAL(9,2)", None),
        ([[-0.0]], "INTEGER[]", None),
        ([0.1], "FLOAT", None),
        ([{"b": 2}], "STRUCT(a BIGINT)", None),
        (pl.Series([1000]).cast(pl.Datetime("ns")), "TIMESTAMPTZ", [datetime(1970, 1, 1, 0, 0, 0, 1, UTC)]),
        ([datetime(2026, 3, 1, tzinfo=UTC)], "TIMESTAMP_NS", [datetime(2026, 3, 1)]),
        ([datetime(9999, 3, 1)], "TIMESTAMP_NS", None),
        ([{"a": 1, "b": 2}], "STRUCT(a BIGINT)", None),
        (pl.Series([1]).cast(pl.Time), "TIME", None),
        ([time(23, 59, 59, 999999)], "TIME", [time(23, 59, 59, 999999)]),
        (pl.Series([[1]]).cast(pl.List(UTC_NANOSECONDS)), "TIMESTAMPTZ[]", None),
    ],
)
def test_parquet_value_of_another_type(cluster, table, tmp_path, values, type_name, expected):
    arguments = [
        write_columns(tmp_path / "input.parquet", value=values),
        "--create",
        f"--column-type=value={type_name}",
    ]
    if expected is None:
        assert_load_fails(cluster, table, arguments, "input.parquet", "column 'value'")
    else:
        cluster.load_files(table, *arguments)
        assert_stored_values(cluster, table, expected)


@pytest.mark.parametrize("extension", ["csv", "parquet"])
def test_hive_directories_written_by_duckdb(cluster, table, plain_duckdb, tmp_path, extension):
    rows = plain_duckdb.sql("""
        FROM (VALUES (7, 2026, '01', DATE '2026-01-05', TIMESTAMP '2026-01-05 10:30:00', 'a b'),
                     (8, NULL, '10', NULL, NULL, NULL)) source(file_index, year, month, day, shift, region)""")
    partition_by = "PARTITION_BY (year, month, day, shift, region)"
    plain_duckdb.execute(f"COPY rows TO '{tmp_path}' (FORMAT {extension}, {partition_by})")
    cluster.load_files(table, tmp_path / f"**/*.{extension}", "--create")
    assert read_segments(cluster, table).select(rows.columns).rows() == rows.fetchall()


def test_hive_column_is_ignored_only_on_request(cluster, table, tmp_path):
    path = write_columns(tmp_path / "run=5/value=9/part.csv", value=[1])
    cluster.load_files(table, path, "--create", "--no-hive-partitioning")
    assert_load_fails(cluster, table, [path], "part.csv", "column 'run'", "--no-hive-partitioning")
    cluster.run_command("table", "add-column", table, "run", "INTEGER")
    cluster.load_files(table, path, "--replace-where", "true")
    assert read_segments(cluster, table).rows() == [(1, 5)]


@pytest.mark.parametrize("directory", ["region=NULL", "region=a/region=b"])
def test_ambiguous_hive_directory_is_refused(cluster, table, tmp_path, directory):
    path = write_columns(tmp_path / directory / "part.csv", id=[1])
    assert_load_fails(cluster, table, [path, "--create"], "part.csv", "column 'region'")


def test_batch_id_covers_hive_directories(cluster, table, tmp_path):
    paths = [write_columns(tmp_path / f"day={day}/part.csv", id=[1]) for day in (1, 2)]
    cluster.load_files(table, paths[0], "--create", "--batch-id", table)
    assert_load_fails(cluster, table, [paths[1], "--batch-id", table], "BATCH_ID_REUSED")


def overwrite_with_same_size_and_time(path):
    status = path.stat()
    path.write_bytes(path.read_bytes().replace(b"1", b"2"))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def replace_file(path):
    write_columns(path.with_name("new.csv"), id=[1]).replace(path)


@pytest.mark.parametrize("change_file", [overwrite_with_same_size_and_time, replace_file, Path.unlink])
def test_file_that_changes_during_the_load_commits_nothing(cluster, table, tmp_path, change_file):
    path = write_columns(tmp_path / "input.csv", id=range(300))
    command = [BINARY_PATH, "load", table, path, "--create", "--partition-by", "id", "--temp-dir", tmp_path]
    with subprocess.Popen(command, env=cluster.get_environment(), stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: list(tmp_path.glob("splitplan-*/*.parquet")))
        process.send_signal(signal.SIGSTOP)
        change_file(path)
        process.send_signal(signal.SIGCONT)
        assert f"file '{path}' changed during the load" in process.stderr.read()
    assert "TABLE_NOT_FOUND" in cluster.run_command("files", table, check=False).stderr


@pytest.mark.parametrize(
    "column_type",
    [pl.Duration("ms"), pl.List(pl.Duration("ns")), pl.Struct({"transit": pl.Duration("us")}), pl.Int128],
    ids=str,
)
def test_type_that_only_arrow_metadata_describes_is_refused(cluster, table, tmp_path, column_type):
    path = write_columns(tmp_path / "input.parquet", id=[1], value=pl.Series([None], dtype=column_type))
    assert_load_fails(cluster, table, [path, "--create"], "UNSUPPORTED", "input.parquet", "column 'value'")
