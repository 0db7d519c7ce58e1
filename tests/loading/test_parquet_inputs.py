"""Parquet files that DuckDB's reader or casts would alter are loaded exactly, or refused."""

import json
import random
import shutil
import struct
import uuid
import zlib
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path

import polars as pl
import pytest

from harness.parquet_editing import BINARY, I32, LIST, STRUCT, EditableParquetFile
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


SPARK_DIRECTORY = Path(__file__).parents[1] / "fixtures/spark"
LEGACY_CALENDAR = {"org.apache.spark.version": "3.5.1", "org.apache.spark.legacyDateTime": ""}


@pytest.fixture
def path(tmp_path):
    return tmp_path / "input.parquet"


def load_values(cluster, path, *options, expression="value"):
    table_name = generate_table_name()
    cluster.load_files(table_name, path, "--create", *options)
    with cluster.connect_client() as client:
        client.execute("SET TimeZone = 'UTC'")
        return [row[0] for row in client.sql(f"SELECT {expression} FROM wh.{table_name} ORDER BY id").fetchall()]


def write_values(path, values, value_type=None, **options):
    pl.DataFrame({"id": range(len(values)), "value": pl.Series(values, dtype=value_type)}).write_parquet(
        path, **options
    )
    return path


def assert_load_fails(cluster, path, *expected_texts, options=()):
    table_name = generate_table_name()
    result = cluster.run_command("load", table_name, path, "--create", *options, check=False)
    assert result.returncode == 1
    assert all(text in result.stderr for text in (str(path), "column 'value", *expected_texts)), result.stderr
    assert "TABLE_NOT_FOUND" in cluster.run_command("files", table_name, check=False).stderr


@pytest.mark.parametrize(
    ("float_type", "type_name", "digit_count"), [(pl.Float32, "FLOAT", 6), (pl.Float64, "DOUBLE", 15)]
)
def test_random_numbers_convert_between_float_and_decimal(cluster, path, float_type, type_name, digit_count):
    generator = random.Random(1)
    limit = 10**digit_count
    numbers = [Decimal(generator.randrange(-limit, limit)).scaleb(-generator.randint(0, 18)) for _ in range(5000)]
    floats = pl.Series([float(number) for number in numbers], dtype=float_type)
    assert load_values(cluster, write_values(path, floats), "--column-type=value=DECIMAL(38,18)") == numbers
    write_values(path, numbers, pl.Decimal(38, 18))
    assert load_values(cluster, path, f"--column-type=value={type_name}") == floats.to_list()


@pytest.mark.parametrize(
    ("source_sql", "type_name", "expected"),
    [
        ("(2::HUGEINT << 59)::DOUBLE", "DECIMAL(38,2)", Decimal(2**60)),
        ("[[4.35::DOUBLE, NULL], NULL]", "DECIMAL(38,18)[][]", [[Decimal("4.35"), None], None]),
        ("{b: 5.94::DECIMAL(38,18), a: 1234.5::FLOAT}", "STRUCT(A DECIMAL(18,6), b DOUBLE)", {"A": 1234.5, "b": 5.94}),
        ("MAP {4.35::DOUBLE: 5.94::DECIMAL(38,18)}", "MAP(DECIMAL(38,18), DOUBLE)", {Decimal("4.35"): 5.94}),
        ("0.1::DOUBLE + 0.2::DOUBLE", "DECIMAL(18,16)", None),
        ("'nan'::DOUBLE", "DECIMAL(18,2)", None),
        ("[5e-324::DOUBLE]", "DECIMAL(38,37)[]", None),
        ("[0.123456789012345678]", "DOUBLE[]", None),
        ("285433.04", "FLOAT", None),
    ],
)
def test_number_in_column_of_another_type(cluster, plain_duckdb, path, source_sql, type_name, expected):
    plain_duckdb.execute(f"COPY (FROM (VALUES (0, {source_sql}), (1, NULL)) t(id, value)) TO '{path}'")
    option = f"--column-type=value={type_name}"
    if expected is None:
        assert_load_fails(cluster, path, "exactly", options=[option])
    else:
        assert load_values(cluster, path, option) == [expected, None]


def encode_variant(document, keys):
    """Uses the widest ids, counts and offsets. Adds new keys to the list keys."""
    if isinstance(document, dict | list):
        is_object = isinstance(document, dict)
        names = sorted(document) if is_object else []
        keys.extend(name for name in names if name not in keys)
        items = [encode_variant(item, keys) for item in ([document[name] for name in names] if is_object else document)]
        offsets = [sum(map(len, items[:index])) for index in range(len(items) + 1)]
        numbers = [len(items), *map(keys.index, names), *offsets]
        return bytes([0x7E if is_object else 0x1F]) + struct.pack(f"<{len(numbers)}I", *numbers) + b"".join(items)
    if isinstance(document, Decimal):
        scale = -document.as_tuple().exponent
        return bytes([10 << 2, scale]) + int(f"{document:f}".replace(".", "")).to_bytes(16, "little", signed=True)
    if isinstance(document, str):
        return struct.pack("<BI", 16 << 2, len(document.encode())) + document.encode()
    if document is None or isinstance(document, bool):
        return bytes([[None, True, False].index(document) << 2])
    return struct.pack("<Bq", 6 << 2, document)


def build_variant(document):
    keys = []
    value = encode_variant(document, keys)
    names = [key.encode() for key in keys]
    offsets = [sum(map(len, names[:index])) for index in range(len(names) + 1)]
    return {
        "metadata": struct.pack(f"<BH{len(offsets)}H", 0x41, len(names), *offsets) + b"".join(names),
        "value": value,
    }


def write_variants(path, values, group_name="value"):
    file = EditableParquetFile(write_values(path, values))
    file.get_element(group_name)[10] = (STRUCT, {16: (STRUCT, {})})
    return file.write_file()


def generate_document(generator, depth=0):
    kind = generator.randrange(6 if depth < 3 else 4)
    if kind < 4:
        return [
            generator.choice([None, True, False]),
            generator.randrange(-(2**63), 2**63),
            Decimal(
                f"{generator.randrange(-(10**38), 10**38) >> generator.randrange(128)}e-{generator.randint(0, 38)}"
            ),
            "".join(generator.choices(["1", ".", "é", '"', "\\", "\0", "\n"], k=5)),
        ][kind]
    items = [generate_document(generator, depth + 1) for _ in range(generator.randrange(6))]
    return items if kind == 4 else {f"{index}{generator.choice('aAé') * 60}": item for index, item in enumerate(items)}


def test_random_variants_become_the_same_json(cluster, path):
    generator = random.Random(1)
    documents = [generate_document(generator) for _ in range(2500)]
    *texts, last_text = load_values(cluster, write_variants(path, [*map(build_variant, documents), None]))
    assert [json.loads(text, parse_float=Decimal) for text in texts] == documents
    assert last_text is None


def test_partly_shredded_variants_in_a_list(cluster, path):
    fields = {
        "absent": {"value": None, "typed_value": None},
        "other": {"value": build_variant("text")["value"], "typed_value": None},
        "prices": {
            "typed_value": [{"value": None, "typed_value": Decimal("-0.50")}, {"value": b"\0", "typed_value": None}]
        },
    }
    write_variants(path, [[build_variant({"rest": 1}) | {"typed_value": fields}]], "element")
    assert load_values(cluster, path) == [['{"other":"text","prices":[-0.50,null],"rest":1}']]


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"value": struct.pack("<Bi", 11 << 2, 1)}, "JSON lacks"),
        ({"value": struct.pack("<Bd", 7 << 2, float("nan"))}, "JSON lacks"),
        ({"value": None, "typed_value": date(2026, 3, 1)}, "JSON lacks"),
        ({"value": None, "typed_value": {"a": {"typed_value": 1}, "A": {"typed_value": 2}}}, "only in case"),
        ({"value": b"\x05\xff"}, "malformed"),
        ({"value": build_variant(["text"])["value"][:-1]}, "malformed"),
        ({"value": build_variant({"unknown_key": 1})["value"]}, "malformed"),
        ({"metadata": b"\x01\xff"}, "malformed"),
    ],
)
def test_variant_without_equal_json_is_refused(cluster, path, fields, expected_text):
    assert_load_fails(cluster, write_variants(path, [build_variant(1) | fields]), expected_text)


def count_julian_days(day):
    """Returns the days from 1970-01-01 to the Julian date with the year, month and day of the tuple day."""
    year, month, day_of_month = day
    day_of_year = date(4 if year % 4 == 0 else 1, month, day_of_month).timetuple().tm_yday
    return (year - 1) * 365 + (year - 1) // 4 + day_of_year - 719165


@pytest.mark.parametrize("metadata", [LEGACY_CALENDAR, {"org.apache.spark.version": "2.4.8"}])
def test_every_legacy_date_is_rebased(cluster, path, metadata):
    days = [date.fromordinal(ordinal) for ordinal in range(1, date(1582, 10, 5).toordinal())]
    stored_days = [count_julian_days((day.year, day.month, day.day)) for day in days] + [-141427, 0, None]
    write_values(path, pl.Series(stored_days).cast(pl.Date), metadata=metadata)
    assert load_values(cluster, path) == [*days, date(1582, 10, 15), date(1970, 1, 1), None]


def test_legacy_timestamps_are_rebased_only_in_utc(cluster, path):
    microseconds = count_julian_days((1500, 3, 1)) * 86400 * 10**6 + 1
    values = pl.Series([[microseconds, None]]).cast(pl.List(pl.Datetime("us", "UTC")))
    write_values(path, values, metadata=LEGACY_CALENDAR | {"org.apache.spark.timeZone": "UTC"})
    assert load_values(cluster, path) == [[datetime(1500, 3, 1, 0, 0, 0, 1, UTC), None]]
    metadata = LEGACY_CALENDAR | {"org.apache.spark.timeZone": "Europe/Berlin"}
    assert_load_fails(cluster, write_values(path, values, metadata=metadata), "before 1900")
    instants = [datetime(1900, 1, 1, tzinfo=UTC), None]
    assert load_values(cluster, write_values(path, instants, metadata=metadata)) == instants
    local_times = [datetime.combine(date.min, time()) + timedelta(hours=1)]  # Spark never rebases TIMESTAMP_NTZ.
    assert load_values(cluster, write_values(path, local_times, metadata=metadata)) == local_times


def test_julian_leap_day_is_refused(cluster, path):
    write_values(path, pl.Series([count_julian_days((1500, 2, 29))]).cast(pl.Date), metadata=LEGACY_CALENDAR)
    assert_load_fails(cluster, path, "Gregorian")


@pytest.mark.parametrize(
    ("values", "spark_type"),
    [([1], "interval day to second"), ([[1]], {"type": "array", "elementType": "interval year to month"})],
)
def test_spark_interval_is_refused(cluster, path, values, spark_type):
    def write_file(value_type):
        field = {"name": "value", "type": value_type, "metadata": {"type": "interval"}}
        schema = json.dumps({"type": "struct", "fields": [{"name": "id", "type": "long"}, field]})
        return write_values(path, values, metadata={"org.apache.spark.sql.parquet.row.metadata": schema})

    assert_load_fails(cluster, write_file(spark_type), "UNSUPPORTED", "interval")
    assert load_values(cluster, write_file("long")) == values


def test_pandas_period_is_refused(cluster, path):
    write_values(path, pl.Series([674]).ext.to(pl.Extension("pandas.period", pl.Int64, '{"freq": "M"}')))
    assert_load_fails(cluster, path, "UNSUPPORTED", "period")


def test_dictionary_and_data_pages_are_verified(cluster, path):
    values = [str(index % 7) for index in range(5000)]

    def write_checksums(damaged_page_index):
        """Returns the number of pages."""
        pages = []

        def add_checksum(header, content):
            checksum = zlib.crc32(content) ^ (len(pages) == damaged_page_index)
            header[4] = (I32, struct.unpack("<i", struct.pack("<I", checksum))[0])
            pages.append(content)
            return content

        file = EditableParquetFile(write_values(path, values, row_group_size=2500, data_page_size=8000))
        file.transform_pages(add_checksum)
        file.write_file()
        return len(pages)

    page_count = write_checksums(None)
    assert page_count > 6
    assert load_values(cluster, path) == values
    for index in range(page_count):
        write_checksums(index)
        result = cluster.run_command("load", generate_table_name(), path, "--create", check=False)
        assert all(text in result.stderr for text in (str(path), "column '", "checksum")), result.stderr


def test_hadoop_lz4_frames_in_hive_directory(cluster, tmp_path):
    def encode_literals(content):
        """Returns an LZ4 block without matches, after its size."""
        count, remainder = divmod(len(content) - 15, 255)
        block = (bytes([len(content) << 4]) if count < 0 else b"\xf0" + b"\xff" * count + bytes([remainder])) + content
        return struct.pack(">I", len(block)) + block

    def compress_page(_header, content):
        frames = [content[offset : offset + 1000] for offset in range(0, len(content), 1000)]
        return b"".join(
            struct.pack(">I", len(frame))
            + b"".join(encode_literals(part) for part in (frame[:600], frame[600:]) if part)
            for frame in frames
        )

    values = [None if index % 5 == 0 else f"stop {index % 300}" for index in range(5000)]
    path = tmp_path / "region=north/input.parquet"
    path.parent.mkdir()
    for compression in ("uncompressed", "lz4"):  # The latter has no frames, as in early releases of Arrow.
        file = EditableParquetFile(write_values(path, values, compression=compression, row_group_size=2500))
        if compression == "uncompressed":
            file.transform_pages(compress_page)
        for column in file.columns:
            column[4] = (I32, 5)
        assert load_values(cluster, file.write_file(), expression="(region, value)") == [("north", v) for v in values]
    assert_load_fails(cluster, path, "exactly", options=["--column-type=value=INTEGER"])


def test_unsupported_encoding_is_named(cluster, path):
    file = EditableParquetFile(write_values(path, [1]))
    file.columns[1][2] = (LIST, (I32, [9]))
    assert_load_fails(cluster, file.write_file(), "UNSUPPORTED", "BYTE_STREAM_SPLIT")


def test_int96_beyond_the_range_of_timestamp_is_refused(cluster, path):
    file = EditableParquetFile(write_values(path, [b"12345678"], compression="uncompressed"))
    file.get_element("value")[1] = file.columns[1][1] = (I32, 3)  # The length and the bytes become one INT96.
    assert_load_fails(cluster, file.write_file(), "range of TIMESTAMP")


def test_delta_encoded_decimals_and_uuids(cluster, path):
    shutil.copy(SPARK_DIRECTORY / "amounts_v2.parquet", path)
    assert load_values(cluster, path, expression="(amount, typeof(amount))") == [
        (Decimal("1.25") * index, "DECIMAL(38,2)") for index in range(100)
    ]
    file = EditableParquetFile(path)
    element = file.get_element("amount")
    del element[6]
    element[10] = (STRUCT, {14: (STRUCT, {})})
    expected = [uuid.UUID(int=125 * index) for index in range(100)]
    assert load_values(cluster, file.write_file(), expression="amount") == expected


@pytest.mark.parametrize(
    ("group_name", "is_annotated", "expected"),
    [
        ("list", True, [[7, None], [], None]),
        ("bag", True, [[7, None], [], None]),
        ("array", True, [[{"element": 7}, {"element": None}], [], None]),
        ("value_tuple", True, [[{"element": 7}, {"element": None}], [], None]),
        ("stops", False, [{"stops": [{"element": 7}, {"element": None}]}, {"stops": []}, None]),
    ],
)
def test_repeated_group_of_one_field(cluster, path, group_name, is_annotated, expected):
    file = EditableParquetFile(write_values(path, [[7, None], [], None]))
    file.get_element("list")[4] = (BINARY, group_name.encode())
    if not is_annotated:
        del file.get_element("value")[6], file.get_element("value")[10]
    assert load_values(cluster, file.write_file()) == expected


@pytest.mark.parametrize(
    ("list_depth", "struct_depth", "is_accepted"), [(16, 48, True), (17, 0, False), (0, 65, False)]
)
def test_nesting_limit(cluster, plain_duckdb, path, list_depth, struct_depth, is_accepted):
    value_sql = "{a: " * struct_depth + "[" * list_depth + "7" + "]" * list_depth + "}" * struct_depth
    plain_duckdb.execute(f"COPY (SELECT 0 AS id, {value_sql} AS value) TO '{path}'")
    if is_accepted:
        assert load_values(cluster, path) == list(plain_duckdb.sql(f"SELECT {value_sql}").fetchone())
    else:
        assert_load_fails(cluster, path, "LIMIT_EXCEEDED")


@pytest.mark.parametrize(
    ("name", "expected_name"), [("dates_legacy", "dates_corrected"), ("list_legacy", "list_standard")]
)
def test_legacy_spark_file_equals_its_standard_form(cluster, client, name, expected_name):
    cluster.load_files(name, SPARK_DIRECTORY / f"{name}.parquet", "--create")
    expected_rows = client.sql(f"FROM '{SPARK_DIRECTORY / expected_name}.parquet' ORDER BY ALL").fetchall()
    assert client.sql(f"FROM wh.{name} ORDER BY ALL").fetchall() == expected_rows


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("variant_fraction", {"price": 19.95, "quantity": 3}),
        ("variant_20_keys", {f"field_name_{index:02}": index for index in range(20)}),
    ],
)
def test_spark_variant_is_loaded(cluster, client, name, expected):
    cluster.load_files(name, SPARK_DIRECTORY / f"{name}.parquet", "--create")
    assert json.loads(client.sql(f"FROM wh.{name}").fetchone()[0]) == expected
