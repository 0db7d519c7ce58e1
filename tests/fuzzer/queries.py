"""Generates random queries with one correct result. Each table reference is randomly remote or local."""

import itertools
from dataclasses import dataclass

from fuzzer.expressions import ExpressionGenerator

MAX_ROW_PAIRS = 1_000_000
JOIN_TYPES = ["INNER"] * 5 + ["LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"]


@dataclass
class Relation:
    sql: str
    columns: dict  # Name to kind. Names are unique within a query.
    row_count: int  # An estimate, used to bound the cost of joins.


class QueryGenerator:
    def __init__(self, generator, tables):
        self.random = generator
        self.tables = tables
        self.expressions = ExpressionGenerator(generator)
        self.name_indexes = itertools.count()
        self.visible_ctes = []

    def generate_query(self):
        """Returns SQL that reads at least one remote table, and whether its row order is defined."""
        self.name_indexes = itertools.count()
        relation = self.generate_relation(self.random.choice([1, 1, 2, 2, 3]))
        if "wh." not in relation.sql:
            return self.generate_query()
        if self.random.random() < 0.45:
            return self.generate_aggregate(relation, allows_inexact=True).sql, False
        relation = self.generate_projection(relation)
        if self.random.random() < 0.5:
            return self.generate_top_n(relation, self.random.choice([5, 100, None])).sql, True
        return relation.sql, False

    def generate_relation(self, depth, max_row_count=MAX_ROW_PAIRS):
        if depth <= 0:
            relation = self.generate_scan(max_row_count)
            return self.generate_filter(relation) if self.random.random() < 0.25 else relation
        left = self.generate_relation(depth - 1, max_row_count)
        if self.random.random() < 0.3:
            unary_operators = [
                self.generate_filter,
                self.generate_projection,
                self.generate_aggregate,
                self.generate_aggregate,
                self.generate_top_n,
                self.generate_window,
                self.generate_unnest,
                self.generate_pivot,
            ]
            return self.random.choice(unary_operators)(left)
        if self.random.random() < 0.1:
            return self.generate_cte(left, depth, max_row_count)
        right = self.generate_relation(
            self.random.randrange(depth), min(max_row_count, MAX_ROW_PAIRS // (left.row_count + 1))
        )
        binary_operators = [self.generate_join] * 10 + [self.generate_subquery] * 5 + [self.generate_set_operation] * 2
        binary_operators += [self.generate_lateral_join, self.generate_asof_join, self.generate_recursive_cte]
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
            name = self.random.choice(["wh.{}", "wh.{}", "wh.{}", "{}", "{}_file"]).format(source.name)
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

    def generate_order(self, columns):
        names = self.random.sample(list(columns), len(columns))
        return "ORDER BY " + ", ".join(name + self.random.choice(["", "", " DESC", " NULLS FIRST"]) for name in names)

    def generate_top_n(self, child, limit=25):
        limit_clause = f" LIMIT {limit} OFFSET {self.random.choice([0, 0, 3])}" if limit else ""
        return Relation(f"FROM ({child.sql}) {self.generate_order(child.columns)}{limit_clause}", child.columns, limit)

    def generate_window(self, child):
        window = self.expressions.generate_window(child.columns)
        if self.random.random() < 0.4:
            return Relation(f"FROM ({child.sql}) QUALIFY {window} <= 3", child.columns, child.row_count)
        return self.make_select([*child.columns.items(), (window, "integer")], f"FROM ({child.sql})", child.row_count)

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

    def generate_subquery(self, outer, inner):
        outer_key, inner_key = self.expressions.generate_key_pair(outer.columns, inner.columns)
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

    def generate_lateral_join(self, left, right):
        condition = self.expressions.generate_join_condition(left.columns, right.columns)
        matches = Relation(f"FROM ({right.sql}) WHERE {condition}", right.columns, right.row_count)
        inner = self.generate_top_n(matches, 2) if self.random.random() < 0.5 else self.generate_aggregate(matches)
        sql = f"FROM ({left.sql}) {self.random.choice(['INNER', 'LEFT'])} JOIN LATERAL ({inner.sql}) ON true"
        return Relation(sql, left.columns | inner.columns, left.row_count * (2 + inner.row_count // 10))

    def generate_asof_join(self, left, right):
        """The right side has only its key columns, so that ties between its rows cannot change the result."""
        kinds = [self.random.choice(["integer", "string"]), self.random.choice(["integer", "time"])]
        left_keys = [self.expressions.generate_scalar_of_kind(left.columns, (kind,)) for kind in kinds]
        items = [(self.expressions.generate_scalar_of_kind(right.columns, (kind,)), kind) for kind in kinds]
        right = self.make_select(items, f"FROM ({right.sql})", right.row_count)
        key, time = right.columns
        condition = f"{left_keys[0]} = {key} AND {left_keys[1]} {self.random.choice(['>=', '<', '>'])} {time}"
        # DuckDB 1.4.3 matches a NULL left operand; StagedResultsTest.AsofJoinNeverMatchesNull covers that case.
        left_sql = f"FROM ({left.sql}) WHERE ({left_keys[1]}) IS NOT NULL"
        sql = f"FROM ({left_sql}) ASOF {self.random.choice(['', 'LEFT'])} JOIN ({right.sql}) ON {condition}"
        return Relation(sql, left.columns | right.columns, left.row_count)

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
