"""Generates the shapes that the coordinator rewrites to avoid a join's pairs or a scan's rows."""

from fuzzer.expressions import LITERALS
from fuzzer.queries import Query, QueryGenerator


class JoinQueryGenerator(QueryGenerator):
    def generate_query(self):
        *_, small, large = sorted(self.tables, key=lambda table: table.row_count)
        shapes = [
            self.join_on_prefix,
            self.join_shared_cte,
            self.join_nearest_row,
            self.join_on_text,
            self.filter_by_key_pairs,
        ]
        return Query(self.random.choice(shapes)(small, large))

    def choose_column(self, table, *kinds):
        return self.random.choice([name for name, kind in table.columns.items() if kind in kinds] or ["id"])

    def select_few_rows(self, table):
        return f"(FROM {self.random.choice(['', '', 'wh.'])}{table.name} WHERE id < 30)"

    def join_on_prefix(self, small, large):
        text, pattern = f"b.{self.choose_column(large, 'string')}::VARCHAR", f"a.{self.choose_column(small, 'string')}"
        suffix = self.random.choice(["", "%", "_", "%1", "_%"])
        template = self.random.choice(["{} LIKE {}", "starts_with({}, {})", "{} COLLATE NOCASE LIKE {}"])
        condition = template.format(text, f"left({pattern}::VARCHAR, 2) || '{suffix}'")
        join_type = self.random.choice(["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
        return f"""SELECT a.id, count(*) AS n FROM {self.select_few_rows(small)} a
                   {join_type} JOIN wh.{large.name} b ON {condition} GROUP BY ALL"""

    def join_shared_cte(self, small, large):
        first, second = (self.random.choice(["INNER", "INNER", "LEFT", "RIGHT", "FULL"]) for _ in range(2))
        condition = self.random.choice(["c.k = b.k", "c.k IS NOT DISTINCT FROM b.k", "c.k = b.m", "c.k = b.k"])
        return f"""WITH counts AS (SELECT {self.choose_column(large, "integer")} AS k, id % 3 AS m, count(*) AS n
                                   FROM wh.{large.name} GROUP BY ALL)
                   SELECT count(*) AS n, sum(b.n) AS x, sum(c.n) AS y FROM {self.select_few_rows(small)} a
                   {first} JOIN counts b ON b.k = a.{self.choose_column(small, "integer")}
                   {second} JOIN counts c ON {condition} AND c.m = b.m - 1"""

    def join_nearest_row(self, small, large):
        kind = self.random.choice(sorted({*small.columns.values()} & {*large.columns.values()} & {"integer", "string"}))
        value, bound = self.choose_column(large, kind), self.choose_column(small, kind)
        key = self.random.choice(["", "b.id % 5 = a.id % 7 AND"])
        subquery = f"""(SELECT b.{value} AS v FROM wh.{large.name} b
                        WHERE {key} b.{value} {self.random.choice(["<", "<=", ">", ">="])} a.{bound}
                        ORDER BY b.{value} {self.random.choice(["ASC", "DESC"])} LIMIT 1)"""
        template = self.random.choice(["SELECT a.id, {1} AS v FROM {0} a", "SELECT a.id, v FROM {0} a, LATERAL {1}"])
        return template.format(self.select_few_rows(small), subquery)

    def join_on_text(self, small, large):
        text = self.random.choice([f"a.{self.choose_column(small, 'string')}", "repeat('0', a.id % 2) || (a.id - 3)"])
        join_type = self.random.choice(["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
        return f"""SELECT a.id, count(*) AS n FROM {self.select_few_rows(small)} a {join_type} JOIN wh.{large.name} b
                   ON b.{self.choose_column(large, "integer")}::VARCHAR = {text} GROUP BY ALL"""

    def filter_by_key_pairs(self, _, large):
        names = [self.choose_column(large, "integer", "string") for _ in range(2)]
        operands = [
            " AND ".join(f"{name} = {self.random.choice(LITERALS[large.columns[name]])}" for name in names)
            + f" AND id % 11 <> {index}"
            for index in range(10)
        ]
        operands += self.random.choice([[], [], ["id = 5"]])
        return f"SELECT count(*) AS n, sum(id) AS total FROM wh.{large.name} WHERE {' OR '.join(operands)}"
