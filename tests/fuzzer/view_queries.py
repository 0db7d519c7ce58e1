"""Generates materialized views of one fact table, and queries that they answer or nearly answer.

Expressions name the fact table `f`, the local table `p` and the remote dimension `d`.
"""

from dataclasses import dataclass, field

TIME_COLUMNS = {"f.sold_at": "TIMESTAMP", "f.paid_at": "TIMESTAMPTZ", "f.due_on": "DATE"}
GRAINS = ["hour", "day", "week", "month", "quarter", "year"]
BUCKET_WIDTHS = ["90 MINUTE", "6 HOUR", "1 DAY", "7 HOUR", "36 HOUR", "3 DAY", "14 DAY", "2 MONTH", "6 MONTH"]
PREDICATES = {
    "f.store": ["{} < 7", "{} IN (1, 2, 3)", "{} IS NULL", "{} % 2 = 0", "{} IN (1, 2, 3, 4, 5, 6, 8, 9)"],
    "f.status": [
        *("{} = 'sold'", "{} <> 'lost'", "{} IN ('sold', 'Sold')", "{} LIKE 's%'"),
        *(
            f"{{}} COLLATE NOCASE {test}"
            for test in ("= 'SOLD'", "IN ('SOLD', '')", "LIKE 'S_l%'", "BETWEEN 'M' AND 'T'")
        ),
    ],
    "f.hours": ["{} > 2", "{} >= 3", "{} = 4", "{} BETWEEN 1 AND 4", "{} IS NOT NULL", "{} > 1.5"],
    "f.is_paid": ["{}", "{} = true", "NOT {}", "{} IS DISTINCT FROM false"],
    "lower(f.status)": ["{} = 'sold'"],
    "coalesce(f.hours, 0)": ["{} < 3"],
    # The two intervals are equal, but their sums with a date are not.
    **{f"(f.due_on + INTERVAL {interval} < DATE '2026-03-02')": ["{}", "NOT {}"] for interval in ("30 DAY", "1 MONTH")},
}
MEASURES = ["f.quantity", "f.amount", "f.ratio", "f.large", "f.wide", "f.amount * f.quantity", "coalesce(f.amount, 1)"]
FACTORS = ["p.rate", "p.weight", "p.units", "3", "0.25", "p.huge", "p.extreme"]
ROW_COLUMNS = ["f.store", "f.status", "f.hours", "f.quantity", "f.amount", "f.ratio", *TIME_COLUMNS]
ORDERS = ["f.amount DESC, f.id", "f.amount, f.id", "f.amount DESC NULLS FIRST, f.id", "f.id DESC", "f.ratio, f.id DESC"]


def render_fact_rows(seed, ids_sql, first_day, day_count, has_infinite_instants=True):
    """A few times are infinite or before 1970, and many are bounds of days. Sums of `large` are exact as floats."""

    def draw(salt, count, null_period=13):
        value = f"(hash(concat(id, ':{seed}:{salt}')) % {count})::BIGINT"
        return f"CASE WHEN hash(concat(id, '/{seed}/{salt}')) % {null_period} > 0 THEN {value} END"

    def draw_time(salt, is_finite=False):
        offset = f"to_hours({first_day * 24} + 6 * {draw(salt, day_count * 4, 40)})"
        jitter = f"to_microseconds([0, 0, -1, 1, 5400000000][1 + {draw(salt + 1, 5, 1000)}])"
        return f"""CASE {draw(salt + 2, 400)} + {2 * is_finite} WHEN 0 THEN 'infinity' WHEN 1 THEN '-infinity'
            WHEN 2 THEN '1969-12-31 23:00' ELSE TIMESTAMP '2025-12-10' + {offset} + {jitter} END"""

    return f"""SELECT id, {draw(1, 12)}::INTEGER AS store, ['sold', 'Sold', 'lost', ''][1 + {draw(2, 4)}] AS status,
        {draw(3, 6)}::SMALLINT AS hours, {draw(4, 2)} = 1 AS is_paid, ({draw(5, 200)} - 40)::INTEGER AS quantity,
        ({draw(6, 30000)} / 100 - 20)::DECIMAL(9, 2) AS amount, {draw(7, 4000)} / 8 - 50 AS ratio,
        {draw(8, 1000)} * {2**53} AS large, ({draw(9, 1000)} / 8)::DECIMAL(30, 4) AS wide,
        {draw_time(10)} AS sold_at, timezone('UTC', {draw_time(20, not has_infinite_instants)}) AS paid_at,
        ({draw_time(30)})::DATE AS due_on
        FROM ({ids_sql}) ids(id)"""


def render_local_rows(seed):
    """Keys repeat, and some are NULL or have no match. Products with `huge` overflow, and `extreme` is not finite."""
    return f"""SELECT nullif((hash(i + {seed} * 100) % 16)::INTEGER, 3) AS store, 'region ' || i % 3 AS region,
        nullif(i % 6, 5) AS max_hours, nullif(i / 8, 1)::DECIMAL(6, 3) AS rate, nullif(i / 4 - 1, 2) AS weight,
        i % 5 - 1 AS units, (i * 100000000)::INTEGER AS huge, ['inf', 'nan', '2'][1 + i % 3]::DOUBLE AS extreme,
        DATE '2025-12-20' + (i * 5)::INTEGER AS day, i AS row_index FROM range(14) numbers(i)"""


DIMENSION_SQL = (
    "SELECT (i % 11)::INTEGER AS store, i % 4 AS size, (i / 2)::DECIMAL(4, 1) AS fee FROM range(15) numbers(i)"
)


@dataclass
class View:
    kind: str
    keys: list[str]
    predicates: list[str]
    time_column: str | None = None
    grain: str | None = None
    values: list[str] = field(default_factory=list)  # The arguments of an aggregate view, or else columns.
    order: str = ""
    row_limit: int = 0
    functions: tuple[str, ...] = ("avg", "min", "max")
    bucket_width: str = ""  # If set, the time key is a time_bucket instead of `grain`.
    sql: str = ""


class ViewGenerator:
    def __init__(self, generator):
        self.random = generator
        self.choose = generator.choice
        self.predicates = dict(PREDICATES)

    def draw_flag(self, probability):
        return self.random.random() < probability

    def draw_subset(self, items, max_count):
        return self.random.sample(list(items), self.random.randint(0, min(max_count, len(items))))

    def generate_predicate(self, key):
        return self.choose(self.predicates[key]).format(key)

    def generate_hourly_view(self, time_column):
        view = View("aggregate", ["f.store"], [], time_column, "hour", self.random.sample(MEASURES, 3))
        view.functions = ("avg",)
        view.sql = self.render_view(view)
        return view

    def generate_view(self, similar_view=None):
        """A view that differs from `similar_view` only in its grain can supply the edges of its time ranges."""
        if similar_view:
            view = View(**{**vars(similar_view), "grain": self.choose(GRAINS)})
        else:
            keys = ["f.store"] * self.draw_flag(0.9) + self.draw_subset(list(self.predicates)[1:], 2)
            predicates = [self.generate_predicate(self.choose(list(self.predicates)))] * self.draw_flag(0.3)
            predicates += ["f.sold_at >= TIMESTAMP '2025-12-17 06:00'"] * self.draw_flag(0.1)
            view = View(self.choose(["aggregate"] * 4 + ["projection", "top rows"]), keys, predicates)
            if self.draw_flag(0.7):
                view.time_column, view.grain = self.choose(list(TIME_COLUMNS)), self.choose([*GRAINS, "day", "month"])
            view.values = self.random.sample(MEASURES if view.kind == "aggregate" else ROW_COLUMNS, 3)
            if view.time_column == "f.sold_at" and view.kind != "projection" and self.draw_flag(0.25):
                view.grain, view.bucket_width = "hour", self.choose(BUCKET_WIDTHS[:3])
            view.functions = self.choose([view.functions, ("avg",)])  # A correction can subtract from the second.
            view.order, view.row_limit = self.choose(ORDERS), self.choose([1, 3, 10])
            if view.kind == "projection":
                view.predicates.append(self.generate_predicate(self.choose(["f.status", "f.hours"])))
            view.predicates = [predicate for predicate in view.predicates if "COLLATE" not in predicate]
        view.sql = self.render_view(view)
        return view

    def render_view(self, view):
        period = f"time_bucket(INTERVAL {view.bucket_width}" if view.bucket_width else f"date_trunc('{view.grain}'"
        keys = view.keys + [f"{period}, {view.time_column})"] * bool(view.time_column)
        source = f"FROM facts f {'WHERE ' * bool(view.predicates)}{' AND '.join(view.predicates)}"
        if view.kind == "aggregate":
            calls = [f"{name}({value})" for value in view.values for name in view.functions]
            calls += ["count(*) FILTER (f.quantity > 50)", f"avg({view.values[0]}) FILTER (f.quantity > 50)"]
            calls += [f"max({view.time_column or 'f.status'})"] * ("max" in view.functions)
            return f"SELECT {', '.join(keys + calls)} {source} GROUP BY ALL"
        if view.kind == "top rows":
            partitions = f"PARTITION BY {', '.join(keys)}" if keys else ""
            source += f" QUALIFY row_number() OVER ({partitions} ORDER BY {view.order}) <= {view.row_limit}"
        return f"SELECT {', '.join(['f.id', *keys, *view.values])} {source}"

    def choose_key(self, view):
        return self.choose(view.keys if view.keys and self.draw_flag(0.97) else list(self.predicates))

    def generate_time_predicate(self, column):
        def draw_bound(months):
            day = self.choose(["01", "01", "05", "12", "17", "28"])
            time = self.choose(["", "", "", " 06:00", " 07:30", " 23:59:59.999999"])
            type_name = self.choose(list(TIME_COLUMNS.values())) if self.draw_flag(0.3) else TIME_COLUMNS[column]
            return f"{type_name} '{self.choose(months)}-{day}{time}'"

        lower, upper = draw_bound(["2025-12", "2026-01"]), draw_bound(["2026-02", "2026-03", "2026-04"])
        operand = self.choose([column] * 6 + [f"{column}::DATE", f"{column}::TIMESTAMP"])
        after, before = f"{operand} {self.choose(['>', '>='])} {lower}", f"{operand} {self.choose(['<', '<='])} {upper}"
        rare = [f"NOT ({after} AND {before})", f"{operand} <> {lower}", f"({after} OR {column} IS NULL)"]
        rare += [
            f"year({column}) = 2026",
            f"month({column}) IN (1, 3)",
            f"{operand} = {lower}",
            f"{column} IS NOT NULL",
        ]
        return self.choose([after, after, before, f"{after} AND {before}", self.choose(rare)])

    def generate_time_key(self, view):
        grain = self.choose(GRAINS[GRAINS.index(view.grain) :] if self.draw_flag(0.9) else GRAINS)
        column = view.time_column
        rare = [f"{column}::DATE", f"strftime({column}, '%Y-%m')", f"dayname({column})", f"isoyear({column})"]
        bucket = f"time_bucket(INTERVAL {self.choose(BUCKET_WIDTHS)}, {column})"
        keys = [f"date_trunc('{grain}', {column})", f"{grain}({column})", self.choose(rare), bucket]
        return self.choose(keys) + "::VARCHAR"

    def generate_condition(self, view, has_local):
        if has_local and self.draw_flag(0.4):
            return "f.hours > p.max_hours" if "f.hours" in view.keys else "p.units > 0"
        if view.time_column and self.draw_flag(0.1):
            return self.generate_time_predicate(view.time_column)
        return self.generate_predicate(self.choose_key(view)) if self.draw_flag(0.8) else "f.quantity > 50"

    def generate_call(self, view, has_local):
        numbers = [value for value in view.values if value in MEASURES]
        numbers += [key for key in view.keys if "hours" in key or "store" in key]
        value = self.choose(numbers if numbers and self.draw_flag(0.98) else MEASURES)
        key, condition = self.choose_key(view), self.generate_condition(view, has_local)
        factor = self.choose(FACTORS[: 5 + 2 * self.draw_flag(0.3)] if has_local else FACTORS[3:5])
        rare = [f"avg({value} * {factor})", f"sum({value} / 4)", f"count({value} * {factor})", f"sum({factor})"]
        rare += [f"sum(CASE WHEN {condition} THEN {value} ELSE 0 END)", f"count_if({condition})", f"max({key})"]
        rare += [f"sum({value}::DOUBLE)", f"sum({value}::DECIMAL(12, 1))", f"count({key})", "median(f.store)"]
        rare += [f"max({view.time_column or 'f.status'})", "sum(DISTINCT f.store)", "bit_xor(f.store)"]
        if "f.status" in view.keys:
            rare += ["count(DISTINCT f.status COLLATE NOCASE)", "count(nullif(f.status COLLATE NOCASE, 'SOLD'))"]
        replaced = f"{self.choose(['sum', 'avg', 'count'])}(coalesce({value}, {self.choose(['0', '0', '2', '-1.25'])}))"
        rare += [replaced, replaced, "count(f.id)", "count(f.id)", f"count({self.choose(ROW_COLUMNS)})"]
        common = ["count(*)", f"{self.choose(['sum', 'avg', 'count', 'min', 'max'])}({value})"]
        call = self.choose(
            [*common * 2, f"sum({value} * {factor})", f"count(DISTINCT {key})", *self.draw_subset(rare, 4)]
        )
        call += f" FILTER ({condition})" * self.draw_flag(0.25)
        return call + "::VARCHAR" * call.startswith(f"max({view.time_column}")

    def generate_facts(self, view):
        predicates = [predicate for predicate in view.predicates if self.draw_flag(0.95)]
        predicates += [self.generate_predicate(self.choose_key(view))] * self.draw_flag(0.3)
        if view.time_column and self.draw_flag(0.6):
            predicates.append(self.generate_time_predicate(view.time_column))
        return f"(FROM {{facts}} WHERE {' AND '.join(predicates) or 'true'}) f"

    def generate_join_condition(self, view):
        extras = ["f.hours <= p.max_hours"] * ("f.hours" in view.keys)
        extras += [f"{view.time_column}::DATE {self.choose(['=', '>'])} p.day"] * (view.grain in ("hour", "day"))
        comparisons = self.random.choices([">=", ">=", "<", "<", ">", "<="], k=2 * (view.grain in ("hour", "day")))
        extras += [f"{view.time_column} {sign} p.day + {20 * index}" for index, sign in enumerate(comparisons)]
        extras = [extra for extra in extras if "None" not in extra and self.draw_flag(0.25)]
        return " AND ".join([f"f.store {self.choose(['='] * 5 + ['IS NOT DISTINCT FROM'])} p.store", *extras])

    def generate_source(self, view):
        """Returns a FROM clause, and whether it has the columns of `p`."""
        facts, condition = self.generate_facts(view), self.generate_join_condition(view)
        if "f.store" not in view.keys or self.draw_flag(0.15):
            return facts, False
        if self.draw_flag(0.2):
            membership = f"f.store {self.choose(['IN', 'NOT IN'])} (SELECT store FROM plan WHERE units > 0)"
            join = f"{self.choose(['SEMI', 'ANTI'])} JOIN plan p ON {condition}"
            return f"{facts} {self.choose([join, f'WHERE {membership}'])}", False
        source = f"{facts} {self.choose(['INNER'] * 3 + ['LEFT', 'RIGHT', 'FULL'])} JOIN plan p ON {condition}"
        if self.draw_flag(0.2):
            source += f" {self.choose(['INNER', 'LEFT', 'RIGHT'])} JOIN wh.stores d ON d.store = f.store"
        return source + f" WHERE {self.generate_condition(view, True)}" * self.draw_flag(0.15), True

    def generate_existence_test(self, view):
        facts, condition = self.generate_facts(view), self.generate_join_condition(view)
        test = self.choose(
            [f"EXISTS (SELECT 1 FROM {facts} WHERE {condition})", f"p.store IN (SELECT store FROM {facts})"]
        )
        return self.choose(
            ["SELECT row_index, {} AS test FROM plan p", "SELECT row_index FROM plan p WHERE {}"]
        ).format("NOT " * self.draw_flag(0.5) + test)

    def generate_row_query(self, view):
        source, has_local = self.generate_source(view)
        # Rows that tie differ only in columns that are not selected.
        columns = ["f.id", *(f"{value}::VARCHAR" for value in self.draw_subset(view.values, 3))]
        sql = f"SELECT {render_outputs(columns)} FROM {source}"
        if view.kind == "projection" and self.draw_flag(0.7):
            return sql
        order = view.order if self.draw_flag(0.9) else self.choose(ORDERS)
        key = self.choose([self.choose_key(view), *["p.region"] * has_local])
        row_limit = self.random.randint(1, view.row_limit) + self.draw_flag(0.1)
        if self.draw_flag(0.3):
            return f"{sql} QUALIFY row_number() OVER (PARTITION BY {key} ORDER BY {order}) <= {row_limit}"
        return (
            f"{sql} ORDER BY {f'{key}, ' * self.draw_flag(0.2)}{order} LIMIT {row_limit} OFFSET {self.draw_flag(0.1):d}"
        )

    def generate_query(self, view):
        """Returns SQL with the placeholder {facts} for the fact table and its alias."""
        if view.kind == "top rows" or (view.kind == "projection" and self.draw_flag(0.6)):
            return self.generate_row_query(view)
        if self.draw_flag(0.1):
            return self.generate_existence_test(view)
        source, has_local = self.generate_source(view)
        keys = [self.choose_key(view), *["p.region"] * has_local, *["d.size"] * ("wh.stores" in source)]
        keys = self.draw_subset(keys + ([self.generate_time_key(view)] if view.time_column else []), 3)
        if keys and self.draw_flag(0.08):
            return f"SELECT DISTINCT {render_outputs(keys)} FROM {source}"
        calls = [self.generate_call(view, has_local) for _ in range(self.random.randint(1, 3))]
        calls += ["sum(d.fee)"] * ("wh.stores" in source)
        if "f.status" in view.keys and self.draw_flag(0.2):
            calls.append("lower(min(f.status COLLATE NOCASE) FILTER (f.status <> ''))")
        groups = ", ".join(keys) or "()"
        groups += ", f.status COLLATE NOCASE" * ("f.status" in view.keys and self.draw_flag(0.1))
        if keys and self.draw_flag(0.1):
            groups = f"ROLLUP ({groups})"
            calls.append(f"grouping({keys[0]})")
        return f"SELECT {render_outputs(keys + calls)} FROM {source} GROUP BY {groups}"


def render_outputs(expressions):
    return ", ".join(f"{expression} AS c{index}" for index, expression in enumerate(expressions))
