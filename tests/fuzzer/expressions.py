"""Generates random scalar, aggregate and window expressions whose values do not depend on row order."""

NUMERIC_KINDS = ("integer", "decimal", "float")
LITERALS = {
    "integer": ["0", "1", "2", "5", "17", "-2", "100", "2.5", "9223372036854775800"],
    "decimal": ["0", "0.5", "1.25", "7", "30.125"],
    "float": ["0::DOUBLE", "0.75::DOUBLE", "4", "'nan'::DOUBLE", "'inf'::DOUBLE"],
    "string": ["'k1'", "'k3'", "'K2'", "''", "'k25'", "'7'", "'long prefix m'"],
    "time": ["DATE '2026-01-02'", "DATE '2026-02-01'", "TIMESTAMP '2026-01-03 08:00:00'", "DATE '1970-01-01'"],
    "boolean": ["true", "false"],
    "uuid": ["md5('1')::UUID", "md5('3')::UUID"],
    "list": ["[1]", "[2, 2]"],
    "struct": ["{'a': 1, 'b': 'k1'}"],
}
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
    ],
    "decimal": [("({} * 2)", "decimal"), ("TRY_CAST({} AS INTEGER)", "integer"), ("(- {})", "decimal")],
    "float": [("({} * 2)", "float"), ("TRY_CAST({} AS INTEGER)", "integer"), ("(- {})", "float")],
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
        ("date_trunc('month', {})", "time"),
        ("day({})", "integer"),
    ],
    "boolean": [("(NOT {})", "boolean"), ("{}::INTEGER", "integer")],
    "uuid": [("{}::VARCHAR", "string")],
    "list": [("len({})", "integer"), ("list_extract({}, 1)", "integer")],
    "struct": [("struct_extract({}, 'a')", "integer"), ("struct_extract({}, 'b')", "string")],
}
COMPARISONS = ["=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]


class ExpressionGenerator:
    """Each method takes `columns`, a dict from column name to kind."""

    def __init__(self, generator):
        self.random = generator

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
        draw = self.random.random()
        if draw < 0.03:
            return f"({self.generate_predicate(columns)})", "boolean"
        if draw < 0.06:
            return f"(CASE WHEN {self.generate_predicate(columns)} THEN {sql} END)", kind
        return sql, kind

    def generate_scalar_of_kind(self, columns, kinds):
        for _ in range(40):
            sql, kind = self.generate_scalar(columns)
            if kind in kinds:
                return sql
        return f"({LITERALS[kinds[0]][0]})"

    def generate_key_pair(self, left_columns, right_columns):
        for _ in range(10):
            left, kind = self.generate_scalar(left_columns)
            if kind in right_columns.values():
                break
        is_mixed = kind in NUMERIC_KINDS and self.random.random() < 0.2
        right = self.generate_scalar_of_kind(right_columns, NUMERIC_KINDS if is_mixed else (kind,))
        if kind == "string" and self.random.random() < 0.15:
            left = f"({left} COLLATE NOCASE)"
        return left, right

    def generate_comparison(self, left_columns, right_columns, operator=None):
        left, right = self.generate_key_pair(left_columns, right_columns)
        return f"({left} {operator or self.random.choice(COMPARISONS)} {right})"

    def generate_join_condition(self, left_columns, right_columns):
        sides = (left_columns, right_columns)
        equality = self.generate_comparison(*sides, "=")
        return self.random.choice(
            [
                *[equality] * 7,
                *[f"{equality} AND {self.generate_comparison(*sides, '=')}"] * 2,
                f"{equality} AND {self.generate_comparison(*sides)}",
                f"{equality} AND {self.generate_predicate(left_columns | right_columns)}",
                f"{equality} OR {self.generate_comparison(*sides, '=')}",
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
            candidates += [(f"{name}({sql} % 100000)", None) for name in ("avg", "avg", "median", "stddev_pop")]
        elif kind == "float":
            candidates += [(f"sum({sql})", kind), (f"avg({sql})", None)]
        elif kind == "string":
            candidates += [
                (f"md5(string_agg({sql}, ',' ORDER BY {sql} DESC){{}})", kind),
                (f"first({sql} ORDER BY {sql})", kind),
            ]
        elif kind == "boolean":
            candidates += [(f"bool_or({sql})", kind), (f"bool_and({sql})", kind), (f"count_if({sql})", "integer")]
        aggregate, kind = self.random.choice(candidates)
        filter_clause = f" FILTER ({self.generate_predicate(columns)})" if self.random.random() < 0.15 else ""
        return (aggregate.replace("{}", filter_clause) if "{}" in aggregate else aggregate + filter_clause), kind

    def generate_window(self, columns):
        partition = f"PARTITION BY {self.generate_scalar(columns)[0]}" if self.random.random() < 0.8 else ""
        order = f"ORDER BY {self.generate_scalar(columns)[0]} {self.random.choice(['ASC', 'DESC'])}"
        argument = self.generate_scalar_of_kind(columns, ("integer",))
        function = self.random.choice(["rank()", "dense_rank()", "count(*)", f"sum({argument})", f"max({argument})"])
        return f"{function} OVER ({partition} {order if 'rank' in function or self.random.random() < 0.5 else ''})"
