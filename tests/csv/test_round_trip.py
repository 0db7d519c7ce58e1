"""Seeded round trips of CSV text. Python writes the files and computes each value, and Polars reads the segments."""

import csv
import gzip
import io
import itertools
import os
import random
import threading
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal

import polars as pl
import pytest
import pytz

from harness.bucket import Bucket

SEEDS = range(int(os.environ.get("SPLITPLAN_LOAD_SEED_COUNT", "4")))
LOAD_BLOCK_BYTES = 1 << 20
DUCKDB_RANGE_BYTES = 8_000_000
DUCKDB_BUFFER_BYTES = 32_000_000


@pytest.fixture
def table():
    return f"table_{os.urandom(4).hex()}"


@pytest.fixture(scope="module", autouse=True)
def load_identifiers(cluster):
    cluster.load_query("identifiers", "SELECT range AS id FROM range(100000)", "--create")


def read_stored_rows(cluster, table):
    keys = [url.split("/", 3)[3] for url in cluster.run_command("files", table).stdout.split()]
    return pl.concat(pl.read_parquet(io.BytesIO(Bucket(cluster).get_object(key))) for key in keys).sort("id").rows()


def write_rows(path, rows, delimiter=","):
    with path.open("w", newline="") as output:
        csv.writer(output, delimiter=delimiter).writerows(rows)
    return path


def generate_field(generator, delimiter):
    """Returns the text in the file and its value."""
    if generator.random() < 0.3:
        text = generator.choice(["", "a", " b ", "é", '5" pipe'])
        return text, text or None
    text = "".join(generator.choices(["a", "🚚", " ", '"', "\n", "\r\n", "\r", delimiter], k=generator.randint(0, 4)))
    return '"' + text.replace('"', '""') + '"', text


def generate_file(generator, boundaries, delimiter, line_end):
    """Returns the content and its rows. Short rows and blank lines surround each of the byte offsets in boundaries."""
    content = bytearray(f'"first"{delimiter}id{delimiter}last{line_end}'.encode())
    rows = []

    def add_row(first, last):
        content.extend(f"{first[0]}{delimiter}{len(rows)}{delimiter}{last[0]}{line_end}".encode())
        rows.append((first[1], len(rows), last[1]))

    add_row(('"a""b"', 'a"b'), ("c", "c"))  # DuckDB's sniffer must see an escaped quote.
    for boundary in sorted(boundaries):
        while (gap_bytes := boundary - len(content)) > 120:
            padding = "p" * min(gap_bytes - 100, 5000)
            add_row((padding, padding), ("", None))
        while len(content) < boundary + 30:
            add_row(generate_field(generator, delimiter), generate_field(generator, delimiter))
            content.extend(line_end.encode() * generator.choice([0, 0, 1, 3]))
    return bytes(content.rstrip(b"\r\n") if generator.random() < 0.5 else content), rows


def write_content(generator, path, content):
    """Writes content as it is, or as gzip members of random sizes."""
    if generator.random() < 0.5:
        path.write_bytes(content)
        return path
    offsets = [0, *sorted(generator.choices(range(len(content)), k=200)), len(content)]
    path = path.with_suffix(".csv.gz")
    path.write_bytes(b"".join(gzip.compress(content[start:end], 1) for start, end in itertools.pairwise(offsets)))
    return path


def replace_empty_text(rows):
    """`load` keeps a quoted empty field beside unquoted ones. In a query both are NULL, as in DuckDB."""
    return [tuple(None if value == "" else value for value in row) for row in rows]


def query_file(client, source):
    return client.execute(f"SELECT file.* FROM {source} file JOIN wh.identifiers USING (id) ORDER BY id").fetchall()


@pytest.mark.parametrize("seed", SEEDS)
def test_rows_survive_block_range_and_buffer_boundaries(cluster, client, table, tmp_path, seed):
    generator = random.Random(seed)
    delimiter, line_end = generator.choice(",;|\t"), ["\r\n", "\n"][seed % 2]
    boundaries = [
        offset
        for step in (LOAD_BLOCK_BYTES, DUCKDB_RANGE_BYTES)
        for offset in range(step, DUCKDB_BUFFER_BYTES + 1, step)
    ]
    content, rows = generate_file(generator, boundaries, delimiter, line_end)
    path = write_content(generator, tmp_path / "input.csv", content)
    assert cluster.load_files(table, path, "--create", "--threads", 3)["row_count"] == len(rows)
    assert read_stored_rows(cluster, table) == rows
    for _ in range(2):  # The second run can use the file cache.
        assert query_file(client, f"'{path}'") == replace_empty_text(rows)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("delimiter", [",", "||"])
def test_rows_survive_small_buffers(cluster, client, table, tmp_path, seed, delimiter):
    generator = random.Random(seed)
    for index in range(15):
        line_end = generator.choice(["\r\n", "\r\n", "\n", "\r"])
        buffer_bytes = generator.randint(400, 500)
        content, rows = generate_file(generator, range(50, 4000, 50), delimiter, line_end)
        path = write_content(generator, tmp_path / f"input_{index}.csv", content)
        options = f"""delim = '{delimiter}', quote = '"', escape = '"', header = true, auto_detect = false,
            columns = {{first: 'VARCHAR', id: 'BIGINT', last: 'VARCHAR'}}, buffer_size = {buffer_bytes},
            max_line_size = 200"""
        paths = generator.choice([f"'{path}'", f"['{path}']"])
        assert query_file(client, f"read_csv({paths}, {options})") == replace_empty_text(rows)
    cluster.load_files(table, path, "--create", "--delimiter", delimiter)
    assert read_stored_rows(cluster, table) == rows


@pytest.mark.parametrize("name", ["input.csv", "input.csv.gz"])
@pytest.mark.parametrize("arguments", ["'{0}'", "['{0}']", "['{0}'], union_by_name = true", "'{0}', skip = 3000"])
def test_file_of_many_buffers_can_be_scanned_repeatedly(client, plain_duckdb, tmp_path, name, arguments):
    path = tmp_path / name
    plain_duckdb.execute(f"COPY (SELECT range AS id, md5(range::VARCHAR) AS note FROM range(30000)) TO '{path}'")
    source = f"read_csv({arguments.format(path)}, header = true, names = ['id', 'note'], buffer_size = 100000)"
    total_sql = f"SELECT count(*), sum(hash(id, note)) FROM {source}"
    expected_rows = plain_duckdb.execute(total_sql.replace("100000", "32000000")).fetchall()
    client.execute(f"PREPARE first_row AS FROM {source} LIMIT 1; PREPARE totals AS {total_sql}")
    for _ in range(3):
        assert len(client.execute("EXECUTE first_row").fetchall()) == 1
        assert client.execute("EXECUTE totals").fetchall() == expected_rows
    recursive_sql = f"""WITH RECURSIVE steps(step) AS (
        SELECT 0 UNION ALL SELECT step + 1 FROM steps JOIN {source} ON id = 29000 + step WHERE step < 3) FROM steps"""
    assert client.execute(recursive_sql).fetchall() == [(0,), (1,), (2,), (3,)]


def test_large_pipe_can_be_scanned_repeatedly(client, tmp_path):
    path = tmp_path / "input.csv"
    os.mkfifo(path)
    threading.Thread(target=path.write_text, args=("id\n" + "1\n" * 100_000,), daemon=True).start()
    sql = f"""WITH RECURSIVE steps(step) AS (
        SELECT 0 UNION ALL
        SELECT step + 1 FROM steps, (SELECT sum(id) AS total FROM read_csv('{path}', buffer_size = 10000))
        WHERE step < total AND step < 3) FROM steps"""
    assert client.execute(sql).fetchall() == [(0,), (1,), (2,), (3,)]


def spell_decimal(generator, number, decimal_separator, thousands_separator):
    exponent = generator.randint(-12, 12)
    text = generator.choice([f"{number:f}", f"{number:,f}", f"{number.scaleb(-exponent):f}e{exponent:+d}"])
    text = text.translate({ord("."): decimal_separator, ord(","): thousands_separator})
    return generator.choice([text, f" {text} "])


@pytest.mark.parametrize("seed", SEEDS)
def test_numbers_keep_their_values(cluster, table, tmp_path, seed):
    generator = random.Random(seed)
    separators = [(".", ","), (",", "."), (",", " "), (".", "'")][seed % 4]
    shapes = {"BIGINT": (18, 0), "SMALLINT": (4, 0), "DECIMAL(4,2)": (4, 2), "DECIMAL(9,2)": (9, 2)}
    shapes |= {"DECIMAL(18,18)": (18, 18), "DECIMAL(27,6)": (27, 6)}
    rows = [
        (
            index,
            *(
                Decimal(generator.choice([-1, 1]) * generator.randrange(10 ** generator.randint(0, width))).scaleb(
                    -scale
                )
                for width, scale in shapes.values()
            ),
        )
        for index in range(3000)
    ]
    names = [f"value_{index}" for index in range(len(shapes))]
    texts = [(row[0], *(spell_decimal(generator, number, *separators) for number in row[1:])) for row in rows]
    path = write_rows(tmp_path / "input.csv", [("id", *names), *texts], ";")
    options = [f"--column-type={name}={type_name}" for name, type_name in zip(names, shapes, strict=True)]
    options += ["--decimal-separator", separators[0], "--thousands-separator", separators[1]]
    cluster.load_files(table, path, "--create", *options)
    assert read_stored_rows(cluster, table) == rows


@pytest.mark.parametrize("seed", SEEDS)
def test_timestamps_keep_their_instants(cluster, table, tmp_path, seed):
    generator = random.Random(seed)
    text_format = [None, "%d/%m/%Y %H:%M:%S.%f %z", None, "%b %d %Y %I:%M:%S.%f %p %Z"][seed % 4]
    rows, texts = [], []
    for index in range(2000):
        instant = datetime(1990, 1, 1, tzinfo=UTC) + timedelta(microseconds=generator.randrange(10**15))
        if seed % 4 < 2:
            local_time = instant.astimezone(timezone(timedelta(minutes=15 * generator.randint(-48, 56))))
            text = local_time.strftime(text_format) if text_format else local_time.isoformat(generator.choice(" T"))
        else:
            zone = pytz.timezone(generator.choice(["Europe/London", "America/St_Johns", "Asia/Kolkata", "UTC"]))
            local_time = instant.astimezone(zone).replace(tzinfo=None)
            if zone.localize(local_time, is_dst=True) != zone.localize(local_time, is_dst=False):
                continue
            text = local_time.strftime((text_format or "%Y-%m-%d %H:%M:%S.%f %Z").replace("%Z", zone.zone))
        rows.append((index, instant))
        texts.append((index, text))
    path = write_rows(tmp_path / "input.csv", [("id", "value"), *texts])
    options = ["--timestamp-format", text_format] if text_format else []
    cluster.load_files(table, path, "--create", "--column-type", "value=TIMESTAMPTZ", *options)
    assert read_stored_rows(cluster, table) == rows
