"""Generates random scalar, aggregate and window expressions whose values do not depend on row order."""

from fuzzer.definitions import attach_definition

NUMERIC_KINDS = ("integer", "decimal", "float")
LITERALS = {
    "integer": ["0", "1", "2", "5", "17", "-2", "100", "2.5", "9223372036854775800"],
    "decimal": ["0", "0.5", "1.25", "7", "30.125"],
    "float": ["0::DOUBLE", "0.75::DOUBLE", "4", "'nan'::DOUBLE", "'inf'::DOUBLE"],
    "string": ["'k1'", "'k3'", "'K2'", "''", "'k25'", "'7'", "'long prefix m'", "'É0'"],
    "time": [
        "DATE '2026-01-02'",
        "DATE '2026-02-01'",
        "TIMESTAMP '2026-01-03 08:00:00'",
        "DATE '1970-01-01'",
        "DATE '2026-01-01'",
        "TIMESTAMPTZ '2026-01-05 00:00:00'",
        "TIMESTAMPTZ '1965-07-01 12:00:00'",
    ],
    "boolean": ["true", "false"],
    "uuid": ["md5('1')::UUID", "md5('3')::UUID"],
    "list": ["[1]", "[2, 2]"],
    "struct": ["{'a': 1, 'b': 'k1'}"],
}
# DuckDB 2.0.1 also prints the seconds of a UTC offset.
TIMESTAMPTZ_TEXT = attach_definition(
    "{0}::TIMESTAMPTZ::VARCHAR", r"regexp_replace({0}::TIMESTAMPTZ::VARCHAR, '([+-]\d\d:\d\d):\d\d$', '\1')"
)
# Per argument kind: (template, result kind).
FUNCTIONS = {
    "integer": [
        ("({} % 7)", "integer"),
        ("({} // 2)", "integer"),
        ("({} % 1000 + 1)", "integer"),
        ("{}::VARCHAR", "string"),
        ("TRY_CAST({} AS TINYINT)", "integer"),
        ("coalesce({}, 1)", "integer"),
        ("nullif({}, 2)", "integer"),
        ("({}::HUGEINT - 3)", "integer"),
        ("(7 - {}::HUGEINT)", "integer"),
        ("least({}, 17)", "integer"),
    ],
    **{
        kind: [
            *[(template, kind) for template in ("({} * 2)", "(- {})", "floor({})", "round({})", "abs({})")],
            *[("TRY_CAST({} AS INTEGER)", "integer")] * 2,
        ]
        for kind in ("decimal", "float")
    },
    "string": [
        ("lower({})", "string"),
        ("length({})", "integer"),
        ("TRY_CAST({} AS INTEGER)", "integer"),
        ("coalesce({}, 'k1')", "string"),
        ("left({}, 2)", "string"),
        ("concat({}, '1')", "string"),
    ],
    "time": [
        ("{}::DATE", "time"),
        ("{}::TIMESTAMP", "time"),
        ("{}::TIMESTAMPTZ", "time"),
        ("({} + INTERVAL 1 DAY)", "time"),
        ("day({})", "integer"),
        ("hour({})", "integer"),
        ("(year({}) - 2025)", "integer"),
        ("month({})", "integer"),
        ("({} - INTERVAL 1 MONTH)", "time"),
        (TIMESTAMPTZ_TEXT, "string"),
    ],
    "boolean": [("(NOT {})", "boolean"), ("{}::INTEGER", "integer")],
    "uuid": [("{}::VARCHAR", "string")],
    "list": [("len({})", "integer"), ("list_extract({}, 1)", "integer")],
    "struct": [("struct_extract({}, 'a')", "integer"), ("struct_extract({}, 'b')", "string")],
}
COMPARISONS = ["=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
# The rules of the last four before 1970 differ between releases of the time zone database.
TIME_ZONES = [
    "UTC",
    "America/New_York",
    "Asia/Kolkata",
    "Australia/Lord_Howe",
    "America/Tijuana",
    "Europe/Amsterdam",
    "Europe/Lisbon",
    "Asia/Manila",
]
FRAME_BOUNDS = [
    "UNBOUNDED PRECEDING",
    "3 PRECEDING",
    "1 PRECEDING",
    "CURRENT ROW",
    "1 FOLLOWING",
    "3 FOLLOWING",
    "UNBOUNDED FOLLOWING",
]
BUCKET_WIDTHS = ["15 MINUTE", "5 HOUR", "1 DAY", "2 WEEK", "3 MONTH"]
PAIR_AGGREGATES = [
    "corr",
    "covar_pop",
    "covar_samp",
    "regr_slope",
    "regr_intercept",
    "regr_r2",
    "regr_avgx",
    "regr_sxy",
]
DATE_PARTS = ["year", "quarter", "month", "month", "week", "day", "day", "hour"]
REGEX_ATOMS = ["k", "k", "K", "1", "2", "é", ".", ".*", ".+", r"\d", r"\d+", "[0-3]?", "[^k]", "(k1|e)", "long prefix "]
# Per collation: a template that maps the strings that it treats as equal to one string.
COLLATIONS = {
    "NOCASE": "lower({})",
    "NOACCENT": "strip_accents({})",
    "NOCASE.NOACCENT": "lower(strip_accents({}))",
    "de": "{}",
    "sv": "{}",
}


def apply_collation(sql, collation):
    """For use in equality comparisons only: the definition lacks the order of an ICU collation."""
    return attach_definition(f"({sql} COLLATE {collation})", COLLATIONS[collation].format(sql))


def apply_ordered_collation(left, right, collation):
    """Returns the operands of any comparison under `collation`."""
    template = f"icu_sort_key({{}}, '{collation}')" if COLLATIONS[collation] == "{}" else COLLATIONS[collation]
    collated_left = attach_definition(f"({left} COLLATE {collation})", template.format(left))
    return collated_left, attach_definition(right, template.format(right))


def inherit_collation(sql, collation):
    """Returns the operand without COLLATE that is compared with a result of `apply_collation`."""
    return attach_definition(sql, COLLATIONS[collation].format(sql))


def normalize_collated_value(sql, collation):
    """Returns a string without a collation that is the same for any member of a group of equal strings."""
    return f"decode(encode({COLLATIONS[collation].format(sql)}))"


class ExpressionGenerator:
    """Each method takes `columns`, a dict from column name to kind."""

    def __init__(self, generator, udf_probability=0):
        """`udf_probability` is the share of the integer and string scalars that pass through the UDF copy_text."""
        self.random = generator
        self.udf_probability = udf_probability

    def choose_column(self, columns, kinds=None):
        names = [name for name, kind in columns.items() if kinds is None or kind in kinds]
        return self.random.choice(names) if names else None

    def generate_scalar(self, columns):
        """Returns the SQL and its kind."""
        sql = self.choose_column(columns)
        kind = columns[sql]
        while self.random.random() < 0.25:
            template, kind = self.random.choice(FUNCTIONS[kind])
            sql = template.format(sql)
        if self.udf_probability and kind in ("integer", "string") and self.random.random() < self.udf_probability:
            sql = f"copy_text({sql}::VARCHAR)" + ("::HUGEINT" if kind == "integer" else "")
        if kind == "time" and self.random.random() < 0.15:
            time_zone = self.random.choice(TIME_ZONES)
            type_name = self.random.choice(["TIMESTAMP", "TIMESTAMPTZ"])
            sql = f"timezone('{time_zone}', {sql}::{type_name})"
        if kind == "time" and self.random.random() < 0.3:
            sql = self.generate_date_trunc(sql)
        if kind == "time" and self.random.random() < 0.08:
            sql = f"time_bucket(INTERVAL {self.random.choice(BUCKET_WIDTHS)}, {sql})"
        if kind in ("integer", "string") and self.random.random() < 0.02:
            sql, kind = self.generate_union_cast(sql, kind)
        draw = self.random.random()
        if draw < 0.03:
            return f"({self.generate_predicate(columns)})", "boolean"
        if draw < 0.06:
            return f"(CASE WHEN {self.generate_predicate(columns)} THEN {sql} END)", kind
        return sql, kind

    def generate_date_trunc(self, sql):
        call = f"date_trunc('{self.random.choice(DATE_PARTS)}', {sql})"
        return attach_definition(call, f"([{call}][1])")  # The list hides the call from the optimizer's rules.

    def generate_union_cast(self, sql, kind):
        """The cast of the member fails on some rows."""
        member_type = "VARCHAR" if kind == "string" else "HUGEINT"
        source = f"union_value(a := {sql}::{member_type})::UNION(a {member_type}, b BOOLEAN)"
        cast = f"TRY_CAST({source} AS UNION(b VARCHAR, a TINYINT, c DATE))"
        return attach_definition(f"union_extract({cast}, 'a')", f"TRY_CAST({sql}::{member_type} AS TINYINT)"), "integer"

    def generate_string_predicate(self, sql):
        if self.random.random() < 0.4:
            first, second = self.random.choices(LITERALS["string"], k=2)
            tests = [f"{operator} {first}" for operator in ["=", *COMPARISONS]]
            test = self.random.choice([*tests, f"IN ({first}, {second})", f"BETWEEN {first} AND {second}"])
            return f"({sql} COLLATE {self.random.choice(list(COLLATIONS))} {test})"
        atoms = self.random.choices(REGEX_ATOMS, k=self.random.randint(1, 3))
        pattern = self.random.choice(["", "", "", "^", "(?i)"]) + "".join(atoms) + self.random.choice(["", ".*", "$"])
        return self.random.choice(
            [
                *[f"({sql} {operator} '{pattern}')" for operator in ("SIMILAR TO", "NOT SIMILAR TO")],
                attach_definition(f"({sql} ~ '{pattern}')", f"regexp_full_match({sql}, '{pattern}')"),
                f"regexp_full_match({sql}, '{pattern}')",
                f"regexp_full_match({sql}, '{pattern}', 'i')",
                f"regexp_matches({sql}, '{pattern}')",
                f"(regexp_extract({sql}, '{pattern}') >= 'k')",
                f"(regexp_replace({sql}, '{pattern}', '') = '')",
            ]
        )

    def generate_scalar_of_kind(self, columns, kinds):
        for _ in range(40):
            sql, kind = self.generate_scalar(columns)
            if kind in kinds:
                return sql
        return f"({LITERALS[kinds[0]][0]})"

    def generate_key_pair(self, left_columns, right_columns):
        return self.generate_key_pair_with_kind(left_columns, right_columns)[0]

    def generate_key_pair_with_kind(self, left_columns, right_columns):
        for _ in range(10):
            left, kind = self.generate_scalar(left_columns)
            if kind in right_columns.values():
                break
        is_mixed = kind in NUMERIC_KINDS and self.random.random() < 0.2
        right = self.generate_scalar_of_kind(right_columns, NUMERIC_KINDS if is_mixed else (kind,))
        if kind == "string" and self.random.random() < 0.25:
            return apply_ordered_collation(left, right, self.random.choice(list(COLLATIONS))), kind
        return (left, right), kind

    def generate_comparison(self, left_columns, right_columns, operator=None):
        left, right = self.generate_key_pair(left_columns, right_columns)
        return f"({left} {operator or self.random.choice(COMPARISONS)} {right})"

    def generate_interval_condition(self, point_columns, bound_columns):
        point, kind = self.generate_scalar(point_columns)
        lower, upper = (self.generate_scalar_of_kind(bound_columns, (kind,)) for _ in range(2))
        return self.random.choice(
            [f"({point} BETWEEN {lower} AND {upper})", f"({point} >= {lower} AND {point} < {upper})"]
        )

    def generate_join_condition(self, left_columns, right_columns):
        sides = (left_columns, right_columns)
        interval = self.generate_interval_condition(*self.random.sample(sides, 2))
        equality = self.generate_comparison(*sides, "=")
        return self.random.choice(
            [
                *[equality] * 7,
                *[f"{equality} AND {self.generate_comparison(*sides, '=')}"] * 2,
                f"{equality} AND {self.generate_comparison(*sides)}",
                f"{equality} AND {self.generate_predicate(left_columns | right_columns)}",
                f"{equality} AND {self.generate_predicate(self.random.choice(sides))}",
                f"{equality} AND {interval}",
                " AND ".join(self.generate_comparison(*sides) for _ in range(self.random.randint(2, 3))),
                interval,
                f"{equality} OR {self.generate_comparison(*sides, '=')}",
                f"({equality} OR {self.generate_comparison(*sides, '=')}) AND {self.generate_comparison(*sides)}",
                self.generate_comparison(*sides, "IS NOT DISTINCT FROM"),
                f"{self.generate_comparison(*sides, '>=')} AND {self.generate_comparison(*sides, '<')}",
            ]
        )

    def generate_predicate(self, columns):
        draw = self.random.random()
        if draw < 0.25:
            operator = self.random.choice(["AND", "OR", "OR NOT"])
            return f"({self.generate_predicate(columns)} {operator} {self.generate_predicate(columns)})"
        if draw < 0.35:
            return self.generate_comparison(columns, columns)
        sql, kind = self.generate_scalar(columns)
        if kind == "string" and self.random.random() < 0.5:
            return self.generate_string_predicate(sql)
        first, second = self.random.choices(LITERALS[kind], k=2)
        return "({} {})".format(
            sql,
            self.random.choice(
                [
                    *[f"{operator} {first}" for operator in COMPARISONS],
                    "IS NULL",
                    "IS NOT NULL",
                    f"BETWEEN {first} AND {second}",
                    f"IN ({', '.join(LITERALS[kind])})",
                    f"IN ({first}, NULL)",
                    f"NOT IN ({first}, {second})",
                    *(["LIKE 'k1%'", "ILIKE '%K%'"] if kind == "string" else []),
                ]
            ),
        )

    def generate_aggregate(self, columns):
        """Returns the SQL and its kind. The kind is None if the value must not be summed or compared further."""
        sql, kind = self.generate_scalar(columns)
        candidates = [("count(*)", "integer")] * 2 + [
            (f"count({sql})", "integer"),
            (f"count(DISTINCT {sql})", "integer"),
        ]
        candidates += [(f"min({sql})", kind), (f"max({sql})", kind)]
        if kind in ("integer", "decimal"):
            candidates += [(f"sum({sql})", kind)] * 3 + [
                (f"sum(DISTINCT {sql})", kind),
                (f"quantile_disc({sql}, 0.3)", kind),
            ]
            candidates += [(f"{name}({sql} % 100000)", None) for name in ("avg", "avg", "stddev_pop")]
            pair = f"{sql} % 1000, {self.generate_scalar_of_kind(columns, ('integer',))} % 1000"
            name = self.random.choice(PAIR_AGGREGATES)
            candidates += [(f"{name}({pair})", None)] * 2
            # The versions round a decimal midpoint differently, so it gets another digit.
            candidates += [(f"median({sql} % 100000{' * 1.0' if kind == 'decimal' else ''})", None)]
        elif kind == "float":
            candidates += [(f"sum({sql})", kind), (f"avg({sql})", None)]
        elif kind == "string":
            candidates += [
                (f"md5(string_agg({sql}, ',' ORDER BY {sql} DESC){{}})", kind),
                (f"first({sql} ORDER BY {sql})", kind),
                *[(f"count(DISTINCT {apply_collation(sql, self.random.choice(list(COLLATIONS)))})", "integer")] * 2,
            ]
        elif kind == "boolean":
            candidates += [(f"bool_or({sql})", kind), (f"bool_and({sql})", kind), (f"count_if({sql})", "integer")]
        aggregate, kind = self.random.choice(candidates)
        filter_clause = f" FILTER ({self.generate_predicate(columns)})" if self.random.random() < 0.15 else ""
        return (aggregate.replace("{}", filter_clause) if "{}" in aggregate else aggregate + filter_clause), kind

    def generate_window(self, columns):
        if self.random.random() < 0.15:
            return self.generate_window_with_corrected_keys(columns)
        partition = f"PARTITION BY {self.generate_scalar(columns)[0]}" if self.random.random() < 0.8 else ""
        order = f"ORDER BY {self.generate_scalar(columns)[0]} {self.random.choice(['ASC', 'DESC'])}"
        argument = self.generate_scalar_of_kind(columns, ("integer",))
        function = self.random.choice(["rank()", "dense_rank()", "count(*)", f"sum({argument})", f"max({argument})"])
        return f"{function} OVER ({partition} {order if 'rank' in function or self.random.random() < 0.5 else ''})"

    def generate_window_with_corrected_keys(self, columns):
        """Returns windows with a repeated partition key, or with a RANGE offset of 0."""
        key, other_key = (self.generate_scalar_of_kind(columns, ("integer",)) for _ in range(2))
        repeated_key = attach_definition(f"{key}, {key}", key)
        start, end = (attach_definition(f"0 {direction}", "CURRENT ROW") for direction in ("FOLLOWING", "PRECEDING"))
        order = f"ORDER BY ({key})::DOUBLE RANGE BETWEEN"
        return self.random.choice(
            [
                f"(count(*) OVER (PARTITION BY {repeated_key}) - count(*) OVER (PARTITION BY {key}, {other_key}))",
                f"count(*) OVER ({order} 3 PRECEDING AND {end})",
                f"count(*) OVER ({order} {start} AND UNBOUNDED FOLLOWING)",
            ]
        )

    def generate_window_with_argument_order(self, columns):
        """Returns the SQL, its kind and its argument order. Both orders are total if the input rows are distinct.

        The definition reads the column `position`, which must be the row number in the argument order.
        """
        argument, kind = self.generate_scalar(columns)
        window_keys = self.random.sample(list(columns), len(columns))
        argument_keys = self.random.choice([window_keys, self.random.sample(window_keys, len(columns))])
        order = "ORDER BY " + ", ".join(key + self.random.choice(["", "", " DESC"]) for key in argument_keys)
        partition = f"PARTITION BY {self.choose_column(columns)}" if self.random.random() < 0.5 else ""
        begin, end = sorted(self.random.sample(FRAME_BOUNDS, 2), key=FRAME_BOUNDS.index)
        window = f"OVER ({partition} ORDER BY {', '.join(window_keys)} ROWS BETWEEN {begin} AND {end})"
        frame = f"list_sort(list({{'p': position, 'v': {argument}}}) {window})"
        before, after = (f"list_filter({frame}, lambda entry: entry.p {operator} position)" for operator in "<>")
        call, definition, kind = self.random.choice(
            [
                (f"{name}({argument}{offset} {order})", f"struct_extract({entry}, 'v')", kind)
                for name, offset, entry in [
                    *[("lead", offset, f"{after}[{index}]") for offset, index in (("", 1), (", 2", 2))],
                    *[("lag", offset, f"{before}[{index}]") for offset, index in (("", -1), (", 2", -2))],
                    *[(name, "", f"{frame}[1]") for name in ("first", "first_value")],
                    ("last_value", "", f"{frame}[-1]"),
                    ("nth_value", ", 2", f"{frame}[2]"),
                ]
            ]
            + [(f"{name}({order})", f"(coalesce(len({before}), 0) + 1)", "integer") for name in ("row_number", "rank")]
        )
        return attach_definition(f"{call} {window}", definition), kind, order
