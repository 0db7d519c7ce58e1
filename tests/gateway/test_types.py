"""Values keep their exact meaning in both formats and both directions."""

from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from math import inf
from uuid import UUID

import pytest

IDENTIFIER = UUID("f81d4fae-7dec-11d0-a765-00a0c91e6bf6")
VALUES = [
    ("true", True),
    ("(-128)::TINYINT", -128),
    ("65535::USMALLINT", 65535),
    ("4294967295::UINTEGER", 4294967295),
    ("(-9223372036854775808)::BIGINT", -(2**63)),
    (f"{2**64 - 1}::UBIGINT", Decimal(2**64 - 1)),
    (f"'{-(2**127)}'::HUGEINT", Decimal(-(2**127))),
    ("'-0.05'::DECIMAL(2, 2)", Decimal("-0.05")),
    ("0::DECIMAL(9, 3)", Decimal("0.000")),
    ("10000::DECIMAL(9, 1)", Decimal("10000.0")),
    ("'1234567890123456789012345678.0123456789'::DECIMAL(38, 10)", Decimal("1234567890123456789012345678.0123456789")),
    ("0.5::FLOAT", 0.5),
    ("0.1::DOUBLE + 0.2", 0.1 + 0.2),
    ("'-inf'::DOUBLE", -inf),
    ("5e-324", 5e-324),
    ("'naïve ''\\ 名'", "naïve '\\ 名"),
    ("''", ""),
    ("NULL::DATE", None),
    ("'b'::ENUM('a', 'b')", "b"),
    (r"'\x00\x5C\xFF'::BLOB", b"\x00\\\xff"),
    ("DATE '0001-01-01'", date(1, 1, 1)),
    ("TIME '23:59:59.000001'", time(23, 59, 59, 1)),
    ("TIMETZ '01:02:03-05:30'", time(1, 2, 3, tzinfo=timezone(-timedelta(hours=5, minutes=30)))),
    ("TIMESTAMP '1969-12-31 23:59:59.999999'", datetime(1969, 12, 31, 23, 59, 59, 999999)),
    ("TIMESTAMP_S '2026-01-02 03:04:05'", datetime(2026, 1, 2, 3, 4, 5)),
    ("TIMESTAMP_NS '2026-01-02 03:04:05.000006'", datetime(2026, 1, 2, 3, 4, 5, 6)),
    ("TIMESTAMPTZ '2026-07-01 12:00:00.5+02'", datetime(2026, 7, 1, 10, 0, 0, 500000, UTC)),
    ("TIMESTAMPTZ '1850-01-01 00:00:00+00'", datetime(1850, 1, 1, tzinfo=UTC)),
    ("INTERVAL '-3 days 04:05:00.25'", timedelta(days=-3, hours=4, minutes=5, seconds=0.25)),
    (f"'{IDENTIFIER}'::UUID", IDENTIFIER),
    ("[1, NULL, 3]", [1, None, 3]),
    ("['', 'NULL', 'a \"b\", {c}\\']", ["", "NULL", 'a "b", {c}\\']),
    ("[1.25, 300.00]::DECIMAL(5, 2)[2]", [Decimal("1.25"), Decimal("300.00")]),
    ("[DATE '2026-01-01']", [date(2026, 1, 1)]),
]
NESTED_VALUES = [
    ("[]::INTEGER[]", []),
    ("[[1], [2, 3]]", [[1], [2, 3]]),
    ("{'a': [1], 'b': 'x'}", {"a": [1], "b": "x"}),
]


@pytest.mark.parametrize("time_zone", ["UTC", "Asia/Kolkata"])
@pytest.mark.parametrize("binary", [False, True])
def test_results_are_exact(connection, binary, time_zone):
    connection.execute(f"SET TIME ZONE '{time_zone}'")
    for sql, expected in VALUES + NESTED_VALUES:
        rows = connection.execute(f"SELECT {sql} FROM range(2)", binary=binary).fetchall()
        assert rows == [(expected,)] * 2, sql
        assert type(rows[0][0]) is type(expected)
        assert not isinstance(expected, Decimal) or str(rows[0][0]) == str(expected)


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_parameters_are_exact(connection, placeholder):
    for sql, value in VALUES:
        if placeholder == "%b" or not isinstance(value, list):  # psycopg gives a list of strings in text no type.
            row = connection.execute(f"SELECT {placeholder} IS NOT DISTINCT FROM ({sql})", [value]).fetchone()
            assert row == (True,), sql


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize(
    ("text", "expected"),
    [("5E+2", "500"), ("-1.50", "-1.50"), ("1E-38", "1E-38"), ("0E-3", "0.000"), ("1." + "0" * 50, "1." + "0" * 37)],
)
def test_decimal_parameter_keeps_its_scale(connection, placeholder, text, expected):
    assert str(connection.execute(f"SELECT {placeholder}", [Decimal(text)]).fetchone()[0]) == expected


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("INTERVAL '14 months 1 day'", "1 year 2 mons 1 day"),
        ("INTERVAL '-14 months 3 days -00:00:10'", "-1 years -2 mons +3 days -00:00:10"),
        ("INTERVAL 0 DAY", "00:00:00"),
        ("TIMESTAMP '0044-03-15 (BC) 12:00:00'", "0044-03-15 12:00:00 BC"),
        ("'-infinity'::DATE", "-infinity"),
        ("'nan'::DOUBLE", "NaN"),
        ("1e15", "1e+15"),
        ("100000.0::DOUBLE", "100000"),
    ],
)
def test_text_has_postgresql_format(connection, sql, expected):
    assert connection.execute(f"SELECT {sql}").pgresult.get_value(0, 0).decode() == expected


def test_description_has_precision_and_scale(connection):
    (column,) = connection.execute("SELECT charge_usd FROM shipments LIMIT 0").description
    assert (column.name, column.precision, column.scale) == ("charge_usd", 10, 2)


def test_nanoseconds_are_not_dropped(connection, psycopg):
    with pytest.raises(psycopg.errors.DatetimeFieldOverflow):
        connection.execute("SELECT TIMESTAMP_NS '2026-01-02 03:04:05.000000006'")


def test_text_without_type_takes_type_of_its_context(connection):
    sql = "SELECT count(*) FROM shipments WHERE "
    assert connection.execute(sql + "shipment_id < %s", ["10"]).fetchone() == (10,)
    assert connection.execute(sql + "shipped_at < %s", ["2026-10-01 00:10:00+02"]).fetchone() == (10,)
    assert connection.execute(sql + "shipment_id < %s", ["1.4"]).fetchone() == (2,)
    assert connection.execute(sql + "charge_usd > %s", ["99.715"]).fetchone() == (20,)
    assert connection.execute(sql + "charge_usd * %s > 199.42 AND tracking_code > %s", ["2", "007"]).fetchone() == (20,)
    assert connection.execute(
        sql + "shipment_id < 10 AND shipment_id = ANY(%s) AND %s", ["{5,50}", "t"]
    ).fetchone() == (1,)
    assert connection.execute(sql + "tracking_code = ANY(%s)", [["code-1", "code-7", "a'b"]]).fetchone() == (2,)
    assert connection.execute(sql + "shipment_id = ANY(%s)", ["{1,2,3}"]).fetchone() == (3,)
    assert connection.execute(sql + "shipment_id <> ALL(%s)", [[]]).fetchone() == (200000,)


def test_text_is_not_rounded_where_duckdb_infers_no_type(connection):
    sql = "SELECT count(*) FROM shipments WHERE %(charge)s IS NULL OR charge_usd = %(charge)s"
    assert connection.execute(sql, {"charge": "99.715"}).fetchone() == (0,)
    assert connection.execute(sql, {"charge": "99.72"}).fetchone() == (20,)
    assert connection.execute("VALUES (1), (%s)", ["2.125"]).fetchall() == [(1,), (Decimal("2.125"),)]
    sql = "SELECT count(*) FROM shipments WHERE " + "%s IS NULL OR " * 9 + "charge_usd = %s"
    assert connection.execute(sql, ["99.715"] * 10).fetchone() == (0,)


def test_array_that_no_decimal_holds_is_refused(connection, psycopg):
    with pytest.raises(psycopg.DataError, match="no DECIMAL"):
        connection.execute("SELECT %s", [[Decimal("1E+30"), Decimal("1E-20")]])


@pytest.mark.parametrize(
    "text", ["'; DROP TABLE t; --", "2026-10-01 00:10:00+02", "{a, b}", "1.50", r"\x41", "pg_catalog.x"]
)
def test_text_parameter_stays_text(connection, text):
    assert connection.execute("SELECT %s, %s || ''", [text, text]).fetchone() == (text, text)


@pytest.mark.parametrize("copy_format", ["text", "binary"])
def test_copy_to_stdout_is_exact(connection, copy_format):
    sql = f"COPY (SELECT 1.5, e'a\\tb\\n' || chr(92), NULL::INTEGER FROM range(3)) TO STDOUT (FORMAT {copy_format})"
    with connection.cursor().copy(sql) as copy:
        copy.set_types(["numeric", "text", "int4"])
        assert list(copy.rows()) == [(Decimal("1.5"), "a\tb\n\\", None)] * 3
