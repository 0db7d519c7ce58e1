"""Generates random queries with one correct result. Each table reference is randomly remote or local."""

import itertools
import random
from dataclasses import dataclass

from fuzzer.definitions import attach_definition, render_variants
from fuzzer.expressions import (
    COLLATIONS,
    ExpressionGenerator,
    apply_collation,
    inherit_collation,
    normalize_collated_value,
)

MAX_ROW_PAIRS = 1_000_000
MAX_LOCAL_ROW_COUNT = 100_000
MAX_FRAME_ROW_COUNT = 1000  # The definition of a window function lists the frame of each row.
JOIN_TYPES = ["INNER"] * 5 + ["LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"]


@dataclass
class Relation:
    sql: str
    columns: dict  # Name to kind. Names are unique within a query.
    row_count: int  # An estimate, used to bound the cost of joins.


class Query:
    def __init__(self, text, is_ordered=False, view_text="", udf_input_text=""):
        """`view_text` defines the view `scored`. `udf_input_text` selects the rows that the client needs for a UDF."""
        self.sql, self.definition_sql = render_variants(text)
        self.is_ordered = is_ordered
        self.view_sql = render_variants(view_text)[0]
        self.udf_input_sql = render_variants(udf_input_text)[1]

    def render_standalone_sql(self):
        return f"WITH scored AS ({self.view_sql}) {self.sql}" if self.view_sql else self.sql


class QueryGenerator:
    def __init__(self, generator, tables, max_row_pairs=MAX_ROW_PAIRS, udf_probability=0):
        self.max_row_pairs = max_row_pairs
        self.random = generator
        self.tables = tables
        self.expressions = ExpressionGenerator(generator, udf_probability)
        self.name_indexes = itertools.count()
        self.visible_ctes = []

    def generate_query(self):
        """Returns a query that reads at least one remote table."""
        self.name_indexes = itertools.count()
        if self.random.random() < 0.08:
            return self.generate_udf_query()
        relation = self.generate_relation(self.random.choice([0, *[1, 1, 2, 2, 3] * 2]), self.max_row_pairs)
        if "wh." not in relation.sql:
            return self.generate_query()
        if self.random.random() < 0.45:
            return Query(self.generate_aggregate(relation, allows_inexact=True).sql)
        relation = self.generate_projection(relation)
        if self.random.random() < 0.5:
            return Query(self.generate_top_n(relation, self.random.choice([5, 100, None])).sql, is_ordered=True)
        # A separate generator leaves the other queries of a seed unchanged.
        generator = random.Random(relation.sql)
        return Query(self.generate_repeated_keys(generator, relation) if generator.random() < 0.1 else relation.sql)

    def generate_repeated_keys(self, generator, child):
        """Groups by both the position and the alias of a select item. The definition names only the alias."""
        position = attach_definition("1", "member")
        first_key, second_key = generator.sample([position, "member"], 2)
        grouping = generator.choice(["{}, {}", "ROLLUP ({}, {})", "CUBE ({}, {})", "GROUPING SETS (({}), ({}), ())"])
        reader = generator.choice(["member IS NULL", "count(*) + 1", "grouping(member)", "member::VARCHAR = '42'"])
        select_list = f"{generator.choice(list(child.columns))} AS member, {reader} AS reader, count(*) AS row_count"
        return f"SELECT {select_list} FROM ({child.sql}) GROUP BY {grouping.format(first_key, second_key)}"

    def generate_udf_query(self):
        """Calls a Python UDF on the largest table, below filters that the cluster must apply first."""
        table = max(self.tables, key=lambda table: table.row_count)
        items = [("digest", "string"), ("id", "integer"), *self.sample_columns(table.columns, 2)]
        source = self.make_select(items, f"FROM wh.{table.name}", table.row_count)
        digest, row_id, *_ = source.columns
        columns = {name: kind for name, kind in source.columns.items() if name != digest}
        if self.random.random() < 0.3:
            name = self.generate_name()
            predicate = self.random.choice(
                [
                    f"{row_id} + 50 > (SELECT max({row_id}) FROM {name})",
                    f"{digest} IN (SELECT min({digest}) FROM {name} GROUP BY {row_id} % 300)",
                ]
            )
            source.sql = f"WITH {name} AS ({source.sql}) FROM {name} WHERE {predicate}"
        keys = self.generate_relation(self.random.choice([0, 0, 1]), max_row_count=20)
        key, other_key = self.expressions.generate_key_pair(
            self.random.choice([columns, {row_id: "integer"}]), keys.columns
        )
        predicate = self.expressions.generate_predicate(columns)
        clauses = self.random.choice(
            [
                f"JOIN ({keys.sql}) ON {key} = {other_key}",
                f"JOIN ({keys.sql}) ON {key} = {other_key} WHERE {predicate}",
                f"SEMI JOIN ({keys.sql}) ON {key} = {other_key}",
                f"RIGHT JOIN ({keys.sql}) ON {key} = {other_key}",
                f"WHERE {key} IN (SELECT {other_key} FROM ({keys.sql}))",
                f"WHERE EXISTS (FROM ({keys.sql}) WHERE {key} = {other_key})",
                f"WHERE {predicate} AND {row_id} % 50 = 0",
            ]
        )
        group = self.expressions.choose_column(columns)
        scored = f"SELECT {', '.join(columns)}, compute_score({digest}) AS score FROM ({source.sql})"
        view_text = scored if self.random.random() < 0.5 else ""
        reference = attach_definition("scored", f"({scored})") if view_text else f"({scored})"
        select_list, input_list, grouping = self.random.choice(
            [
                ("sum(score) AS total", digest, ""),
                (f"{group}, max(score) AS maximum", f"{group}, {digest}", "GROUP BY ALL"),
                (f"{group}, score", f"{group}, {digest}", ""),
            ]
        )
        return Query(
            f"SELECT {select_list} FROM {reference} {clauses} {grouping}",
            view_text=view_text,
            udf_input_text=f"SELECT {input_list} FROM ({source.sql}) {clauses}",
        )

    def generate_relation(self, depth, max_row_count):
        if depth <= 0:
            relation = self.generate_scan(max_row_count)
            return self.generate_filter(relation) if self.random.random() < 0.25 else relation
        left = self.generate_relation(depth - 1, max_row_count)
        if self.random.random() < 0.4:
            unary_operators = [
                self.generate_collated_grouping,
                self.generate_window_with_argument_order,
                self.generate_filter,
                self.generate_filter,
                self.generate_projection,
                self.generate_aggregate,
                self.generate_aggregate,
                self.generate_top_n,
                self.generate_window,
                self.generate_unnest,
                self.generate_pivot,
                self.generate_distinct_on,
            ]
            return self.random.choice(unary_operators)(left)
        if self.random.random() < 0.1:
            return self.generate_cte(left, depth, max_row_count)
        right = self.generate_relation(
            self.random.randrange(depth), min(max_row_count, self.max_row_pairs // (left.row_count + 1))
        )
        return self.generate_binary_operator(left, right)

    def generate_binary_operator(self, left, right):
        binary_operators = [self.generate_join] * 10 + [self.generate_subquery] * 5 + [self.generate_set_operation] * 2
        binary_operators += [self.generate_lateral_join, self.generate_recursive_cte]
        binary_operators += [self.generate_asof_join, self.generate_asof_join, self.generate_collated_set_operation]
        return self.random.choice(binary_operators)(*self.random.sample([left, right], 2))

    def generate_name(self):
        return f"c{next(self.name_indexes)}"

    def make_select(self, items, clauses, row_count, modifier=""):
        """Gives each (SQL, kind) item a new name."""
        named_items = {self.generate_name(): item for item in items}
        select_list = ", ".join(f"{sql} AS {name}" for name, (sql, _) in named_items.items())
        columns = {name: kind for name, (_, kind) in named_items.items()}
        return Relation(f"SELECT {modifier}{select_list} {clauses}", columns, row_count)

    def sample_columns(self, columns, max_count):
        return self.random.sample(list(columns.items()), self.random.randint(1, min(max_count, len(columns))))

    def generate_scan(self, max_row_count):
        ctes = [cte for cte in self.visible_ctes if cte.row_count <= max_row_count]
        if ctes and self.random.random() < 0.7:
            source = self.random.choice(ctes)
            name = source.sql
        else:
            tables = [table for table in self.tables if table.row_count <= max(max_row_count, 20)]
            (source,) = self.random.choices(tables, [min(table.row_count + 2, 40) for table in tables])
            local_names = ["{}", "{}_file"] if source.row_count <= MAX_LOCAL_ROW_COUNT else []
            name = self.random.choice(["wh.{}", "wh.{}", "wh.{}", *local_names]).format(source.name)
        columns = self.random.sample(list(source.columns.items()), min(4, len(source.columns)))
        return self.make_select(columns, f"FROM {name}", source.row_count)

    def generate_filter(self, child):
        predicate = self.expressions.generate_predicate(child.columns)
        return Relation(f"FROM ({child.sql}) WHERE {predicate}", child.columns, child.row_count)

    def generate_projection(self, child):
        items = [self.expressions.generate_scalar(child.columns) for _ in range(self.random.randint(1, 4))]
        modifier = "DISTINCT " if self.random.random() < 0.2 else ""
        return self.make_select(items, f"FROM ({child.sql})", child.row_count, modifier)

    def generate_aggregate(self, child, allows_inexact=False):
        groups = [
            self.expressions.generate_scalar(child.columns) for _ in range(self.random.choice([0, 1, 1, 2, 2, 3]))
        ]
        aggregates = [self.expressions.generate_aggregate(child.columns) for _ in range(self.random.randint(1, 3))]
        aggregates = [item for item in aggregates if item[1] or allows_inexact] or [("count(*)", "integer")]
        grouping = self.random.choice(["{}"] * 8 + ["ROLLUP ({})", "CUBE ({})"]).format(
            ", ".join(sql for sql, _ in groups)
        )
        clauses = f"FROM ({child.sql})" + (f" GROUP BY {grouping}" if groups else "")
        return self.make_select(groups + aggregates, clauses, child.row_count if groups else 1)

    def generate_collated_grouping(self, child):
        collation = self.random.choice(list(COLLATIONS))
        key = apply_collation(self.expressions.generate_scalar_of_kind(child.columns, ("string",)), collation)
        grouping = self.random.choice(
            [
                *[f"SELECT {key}, count(*) FROM ({child.sql}) GROUP BY {group}" for group in ("ALL", "1", key)],
                f"SELECT DISTINCT {key}, 1 FROM ({child.sql})",
                f"SELECT {key}, count(*) OVER (PARTITION BY {key}) FROM ({child.sql})",
            ]
        )
        items = [(normalize_collated_value("member", collation), "string"), ("member_count", "integer")]
        return self.make_select(items, f"FROM ({grouping}) collated(member, member_count)", child.row_count)

    def generate_order(self, columns):
        names = self.random.sample(list(columns), len(columns))
        if columns[names[0]] == "string" and self.random.random() < 0.4:
            names[:1] = [f"{names[0]} COLLATE {self.random.choice(list(COLLATIONS))}", f"encode({names[0]})"]
        return "ORDER BY " + ", ".join(name + self.random.choice(["", "", " DESC", " NULLS FIRST"]) for name in names)

    def generate_top_n(self, child, limit=25):
        limit_clause = f" LIMIT {limit} OFFSET {self.random.choice([0, 0, 3])}" if limit else ""
        return Relation(f"FROM ({child.sql}) {self.generate_order(child.columns)}{limit_clause}", child.columns, limit)

    def generate_distinct_on(self, child):
        key, order = self.expressions.generate_scalar(child.columns)[0], self.generate_order(child.columns)
        sql = f"SELECT DISTINCT ON ({key}) * FROM ({child.sql}) {order}"
        definition = f"FROM ({child.sql}) QUALIFY row_number() OVER (PARTITION BY {key} {order}) = 1"
        return Relation(attach_definition(sql, definition), child.columns, child.row_count)

    def generate_window(self, child):
        window = self.expressions.generate_window(child.columns)
        if self.random.random() < 0.4:
            return Relation(f"FROM ({child.sql}) QUALIFY {window} <= 3", child.columns, child.row_count)
        return self.make_select([*child.columns.items(), (window, "integer")], f"FROM ({child.sql})", child.row_count)

    def generate_window_with_argument_order(self, child):
        call, kind, order = self.expressions.generate_window_with_argument_order(child.columns)
        if "UNBOUNDED" in call and child.row_count > MAX_FRAME_ROW_COUNT:
            child = self.generate_top_n(child, MAX_FRAME_ROW_COUNT)
        rows = f"(SELECT DISTINCT * FROM ({child.sql}))"
        source = attach_definition(rows, f"(SELECT *, row_number() OVER ({order}) AS position FROM {rows})")
        return self.make_select([*child.columns.items(), (call, kind)], f"FROM {source}", child.row_count)

    def generate_unnest(self, child):
        item = (f"unnest({self.expressions.choose_column(child.columns, ['list']) or '[1, 2]'})", "integer")
        return self.make_select([*child.columns.items(), item], f"FROM ({child.sql})", child.row_count * 2)

    def generate_pivot(self, child):
        group = self.expressions.choose_column(child.columns)
        key = self.expressions.generate_scalar_of_kind(child.columns, ("integer",))
        source = f"(SELECT {group}, {key} AS pivot_key FROM ({child.sql}))"
        clauses = f"FROM (PIVOT {source} ON pivot_key IN (0 AS zeros, 1 AS ones) USING count(*) GROUP BY {group})"
        return self.make_select(
            [(group, child.columns[group]), ("zeros", "integer"), ("ones", "integer")], clauses, child.row_count
        )

    def generate_cte(self, definition, depth, max_row_count):
        name = self.generate_name()
        self.visible_ctes.append(Relation(name, definition.columns, definition.row_count))
        if definition.row_count**2 <= max_row_count and self.random.random() < 0.5:
            readers = [
                self.make_select(self.sample_columns(definition.columns, 4), f"FROM {name}", definition.row_count)
                for _ in range(2)
            ]
            body = self.generate_binary_operator(self.generate_filter(readers[0]), readers[1])
        else:
            body = self.generate_relation(max(1, depth - 1), max_row_count)
        self.visible_ctes.pop()
        mode = self.random.choice(["", "MATERIALIZED "])
        return Relation(f"WITH {name} AS {mode}({definition.sql}) FROM ({body.sql})", body.columns, body.row_count)

    def generate_join(self, left, right):
        join_type = self.random.choice(JOIN_TYPES)
        condition = self.expressions.generate_join_condition(left.columns, right.columns)
        sql = f"FROM ({left.sql}) {join_type} JOIN ({right.sql}) ON {condition}"
        if join_type in ("SEMI", "ANTI"):
            return Relation(sql, left.columns, left.row_count)
        row_count = left.row_count + right.row_count + left.row_count * right.row_count // 10
        return Relation(sql, left.columns | right.columns, row_count)

    def generate_row_membership(self, outer, inner):
        first, second, inner_first, inner_second = (
            self.expressions.generate_scalar_of_kind(side.columns, ("integer",))
            for side in (outer, outer, inner, inner)
        )
        subquery = f"SELECT {inner_first} AS first_field, {inner_second} AS second_field FROM ({inner.sql})"
        candidates = f"FROM ({subquery}) WHERE ({first} = first_field AND {second} = second_field)"
        return attach_definition(
            f"({first}, {second}) NOT IN ({subquery})",
            f"CASE WHEN EXISTS ({candidates}) THEN false WHEN NOT EXISTS ({candidates} IS NULL) THEN true END",
        )

    def generate_subquery(self, outer, inner):
        (outer_key, inner_key), kind = self.expressions.generate_key_pair_with_kind(outer.columns, inner.columns)
        if kind == "time":
            # Both DuckDB versions convert a subquery's column to TIMESTAMPTZ in UTC, unlike a comparison.
            typed_null = f"(SELECT {outer_key} FROM ({outer.sql}) LIMIT 0)"
            inner_key = attach_definition(inner_key, f"coalesce({inner_key}, {typed_null})")
        correlated = (
            f"FROM ({inner.sql}) WHERE {self.expressions.generate_join_condition(outer.columns, inner.columns)}"
        )
        source = correlated if self.random.random() < 0.2 else f"FROM ({inner.sql})"
        predicate = self.random.choice(
            [
                *[f"{outer_key} IN (SELECT {inner_key} {source})"] * 2,
                f"{outer_key} NOT IN (SELECT {inner_key} {source})",
                f"{outer_key} > {self.random.choice(['ANY', 'ALL'])} (SELECT {inner_key} {source})",
                f"{outer_key} >= (SELECT min({inner_key}) {source})",
                f"EXISTS ({correlated})",
                f"NOT EXISTS ({correlated})",
                f"(SELECT count(*) {correlated}) < 3",
                f"(SELECT {attach_definition('regr_count(1, 1)', 'count(*)')} {correlated}) < 3",
                self.generate_row_membership(outer, inner),
            ]
        )
        draw = self.random.random()
        if draw < 0.2:
            items = [*outer.columns.items(), (f"({predicate})", "boolean")]
            return self.make_select(items, f"FROM ({outer.sql})", outer.row_count)
        if draw < 0.4:
            predicate += f" OR {self.expressions.generate_predicate(outer.columns)}"
        return Relation(f"FROM ({outer.sql}) WHERE {predicate}", outer.columns, outer.row_count)

    def generate_set_operation(self, left, right):
        columns = self.sample_columns(left.columns, 3)
        first = self.make_select(columns, f"FROM ({left.sql})", left.row_count + right.row_count)
        second = ", ".join(self.expressions.generate_scalar_of_kind(right.columns, (kind,)) for _, kind in columns)
        operator = self.random.choice(["UNION", "UNION", "EXCEPT", "INTERSECT"]) + self.random.choice(["", " ALL"])
        return Relation(
            f"({first.sql}) {operator} (SELECT {second} FROM ({right.sql}))", first.columns, first.row_count
        )

    def generate_collated_set_operation(self, left, right):
        collation = self.random.choice(list(COLLATIONS))
        first, second = (self.expressions.generate_scalar_of_kind(side.columns, ("string",)) for side in (left, right))
        second = self.random.choice([apply_collation, inherit_collation])(second, collation)
        operator = self.random.choice(["UNION", "EXCEPT", "INTERSECT", "EXCEPT ALL", "INTERSECT ALL"])
        first = apply_collation(first, collation)
        sql = f"SELECT {first} FROM ({left.sql}) {operator} SELECT {second} FROM ({right.sql})"
        item = (normalize_collated_value("member", collation), "string")
        return self.make_select([item], f"FROM ({sql}) collated(member)", left.row_count + right.row_count)

    def generate_lateral_join(self, left, right):
        condition = self.expressions.generate_join_condition(left.columns, right.columns)
        matches = Relation(f"FROM ({right.sql}) WHERE {condition}", right.columns, right.row_count)
        inner = self.generate_top_n(matches, 2) if self.random.random() < 0.5 else self.generate_aggregate(matches)
        sql = f"FROM ({left.sql}) {self.random.choice(['INNER', 'LEFT'])} JOIN LATERAL ({inner.sql}) ON true"
        return Relation(sql, left.columns | inner.columns, left.row_count * (2 + inner.row_count // 10))

    def generate_asof_join(self, left, right):
        """Only the key columns of the right side are output, so that ties between its rows cannot change the result."""
        kinds = [self.random.choice(["integer", "string"]), self.random.choice(["integer", "time"])]
        items = [(self.expressions.generate_scalar_of_kind(left.columns, (kind,)), kind) for kind in kinds]
        left = self.make_select([*items, *left.columns.items()], f"FROM ({left.sql})", left.row_count)
        items = [(self.expressions.generate_scalar_of_kind(right.columns, (kind,)), kind) for kind in kinds]
        items.append(self.expressions.generate_scalar(right.columns))
        right = self.make_select(items, f"FROM ({right.sql})", right.row_count)
        (left_key, left_time, *_), (key, time, _) = left.columns, right.columns
        operator = self.random.choice([">=", "<=", "<", ">"])
        predicate = self.random.choice(
            [
                self.expressions.generate_predicate(left.columns | right.columns),
                self.expressions.generate_comparison(left.columns, right.columns, "<>"),
            ]
        )
        further_predicate = self.random.choice(["", f"AND {predicate}", f"OR {predicate}"])
        has_equality = self.random.random() < 0.85
        equality = f"{left_key} = {key}" if has_equality else "true"
        condition = f"({equality} {further_predicate}) AND {left_time} {operator} {time}"
        join_type = self.random.choice(["INNER", "INNER", "LEFT", "LEFT", "SEMI", "ANTI"])
        keeps_right_rows = not further_predicate and has_equality and join_type in ("INNER", "LEFT")
        keeps_right_rows = keeps_right_rows and self.random.random() < 0.5
        if keeps_right_rows:
            right.sql = f"SELECT DISTINCT {key}, {time} FROM ({right.sql})"
        columns = dict(left.columns)
        definition = f"({left.sql}) {join_type} JOIN ({right.sql}) ON {condition}"
        if join_type in ("INNER", "LEFT"):
            columns[time] = kinds[1]
            if has_equality and not further_predicate.startswith("OR"):
                columns[key] = kinds[0]
            definition = (
                f"(SELECT *, row_number() OVER () AS row_id FROM ({left.sql})) {join_type} JOIN ({right.sql}) "
                f"ON {condition} QUALIFY row_number() OVER "
                f"(PARTITION BY row_id ORDER BY {time} {'DESC' if '>' in operator else 'ASC'}) = 1"
            )
        if keeps_right_rows:
            join_type = {"INNER": "RIGHT", "LEFT": "FULL"}[join_type]
            definition = (
                f"(WITH matches AS (FROM {definition}) FROM matches UNION ALL BY NAME "
                f"FROM ({right.sql}) ANTI JOIN matches USING ({key}, {time}))"
            )
        source = attach_definition(f"({left.sql}) ASOF {join_type} JOIN ({right.sql}) ON {condition}", definition)
        return Relation(f"SELECT {', '.join(columns)} FROM {source}", columns, left.row_count)

    def generate_recursive_cte(self, start, edges):
        name = self.generate_name()
        node, source, target = (
            self.expressions.generate_scalar_of_kind(relation.columns, ("integer",))
            for relation in (start, edges, edges)
        )
        definition = (
            f"SELECT {node}::HUGEINT, 0 FROM ({start.sql}) UNION "
            f"SELECT {target}::HUGEINT, hop_count + 1 FROM {name} JOIN ({edges.sql}) "
            f"ON node = {source} WHERE hop_count < 2"
        )
        clauses = f"FROM (WITH RECURSIVE {name}(node, hop_count) AS ({definition}) FROM {name})"
        return self.make_select(
            [("node", "integer"), ("hop_count", "integer")], clauses, start.row_count + edges.row_count
        )
