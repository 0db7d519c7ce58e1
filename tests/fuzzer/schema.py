"""Generates random tables with skewed values. Columns of one kind draw from one domain, so that joins match."""

from dataclasses import dataclass

# Per kind: SQL expressions that map the skewed integer `v` to a value.
VALUE_EXPRESSIONS = {
    "integer": [
        "(v - 3)::INTEGER",
        "(v - 3)::BIGINT",
        "v::UINTEGER",
        "v::SMALLINT",
        "(v % 250 - 125)::TINYINT",
        "(v * 3)::HUGEINT",
        "if(v % 11 = 5, 18446744073709551615 - v, v)::UBIGINT",
        "if(v % 7 = 3, 9223372036854775807 - v, if(v % 7 = 4, v - 9223372036854775807, v))::BIGINT",
        "(v * v * 101)::BIGINT",
    ],
    "decimal": [
        "(v / 4)::DECIMAL(9, 2)",
        "(v / 8 - 1)::DECIMAL(18, 3)",
        "(v / 2)::DECIMAL(25, 1)",
        "(v % 90)::DECIMAL(4, 1)",
    ],
    # Multiples of 1/4, whose sums do not depend on the summation order.
    "float": [
        "(v / 4)::DOUBLE",
        "(v / 2 - 2)::FLOAT",
        "coalesce(['-0.0', '0.0', 'nan', 'inf', '-inf'][v]::DOUBLE, v / 4)",
    ],
    "string": [
        "'k' || v",
        "if(v % 2 = 0, 'K', 'k') || (v // 2)",
        "v::VARCHAR",
        "coalesce(['', ' ', 'É', 'é', 'it''s'][v], 'k' || v)",
        "if(v % 3 = 0, 'k' || v, repeat('long prefix ', 7) || v)",
        "['e', 'E', 'é', 'É', 'z', 'ä', 'a', 'Z', 'k'][v % 9 + 1] || (v // 9)",
    ],
    "time": [
        "DATE '2026-01-01' + v::INTEGER",
        "TIMESTAMP '2026-01-01' + to_hours(v * 8)",
        "(TIMESTAMP '2026-01-01' + to_hours(v * 12))::TIMESTAMPTZ",
        "(TIMESTAMP '1965-07-01 12:00:00' + to_days(v * 1531 % 36500 - 23000))::TIMESTAMPTZ",
        "TIMESTAMP '1965-07-01' + to_hours(v * 36745 % 876000 - 552000)",
        "TIMESTAMP '2026-03-08' + to_minutes(v * 30)",  # Daylight saving time starts in North America.
        "coalesce(['infinity', '-infinity', '1969-12-31 23:00:00'][v]::TIMESTAMP, TIMESTAMP '2026-01-01' + to_days(v))",
        "coalesce(['infinity', '-infinity', '1969-12-31'][v]::DATE, DATE '2026-01-01' + v::INTEGER)",
    ],
    "boolean": ["v % 2 = 0"],
    "uuid": ["md5(v::VARCHAR)::UUID"],
    "list": ["[v, nullif(v % 3, 1), 2][:v % 4]"],
    "struct": ["{'a': nullif(v % 5, 2), 'b': 'k' || v}"],
}
KIND_WEIGHTS = {
    "integer": 6,
    "decimal": 2,
    "float": 2,
    "string": 4,
    "time": 3,
    "boolean": 1,
    "uuid": 1,
    "list": 1,
    "struct": 1,
}


@dataclass
class Table:
    name: str
    select_list: str
    columns: dict  # Name to kind.
    row_count: int
    load_arguments: list
    layer_count: int

    def render_sql(self, begin_id, end_id):
        """`digest` is incompressible, so that a download of needless rows exceeds the bound."""
        source = f"range({begin_id}, {end_id}) source(i)"
        return f"SELECT {self.select_list}, i AS id, md5(i::VARCHAR) AS digest FROM {source}"


def generate_column(generator, kind):
    salt = generator.randrange(1 << 30)
    cardinality = generator.choice([2, 8, 40, 300, 300, 5000])
    skewed_integer = (
        f"floor(pow(hash(i, {salt}) % 100000 / 100000, {generator.choice([1, 2])}) * {cardinality})::BIGINT"
    )
    expression = generator.choice(VALUE_EXPRESSIONS[kind])
    value = f"list_transform([{skewed_integer}], lambda v: {expression})[1]"
    null_percent = generator.choice([0, 0, 0, 0, 0, 2, 2, 2, 30, 30, 100])
    return f"CASE WHEN hash(i * 31 + {salt}) % 100 >= {null_percent} THEN {value} END"


def generate_table(generator, name, row_count):
    kinds = [
        "integer",
        "string",
        *generator.choices(list(KIND_WEIGHTS), KIND_WEIGHTS.values(), k=generator.randint(2, 7)),
    ]
    columns = {f"{kind}_{index}": kind for index, kind in enumerate(kinds)}
    select_list = ", ".join(f"{generate_column(generator, kind)} AS {column}" for column, kind in columns.items())
    columns["id"] = "integer"
    load_arguments = []
    if generator.random() < 0.7:
        scalar_columns = [column for column, kind in columns.items() if kind not in ("list", "struct")]
        load_arguments += ["--cluster-by", ",".join(generator.sample(scalar_columns[:4], generator.randint(1, 2)))]
    if generator.random() < 0.6:
        load_arguments += [
            "--partition-by",
            generator.choice(["id % 3", f"id // {row_count // 5 + 1}", "integer_0 > 5"]),
        ]
    return Table(name, select_list, columns, row_count, load_arguments, generator.randint(1, 3))


def generate_tables(generator, large_row_count=None):
    row_counts = [
        generator.choice([0, 1, 3]),
        20,
        150,
        150,
        generator.choice([700, 3000]),
        large_row_count or generator.choice([9000, 40000]),
    ]
    return [generate_table(generator, f"t{index}", row_count) for index, row_count in enumerate(row_counts)]
