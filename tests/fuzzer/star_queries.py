"""Generates aggregates of the largest remote table, joined with dimensions: the shape that the run kernels execute."""

from fuzzer.queries import Query, QueryGenerator

AGGREGATES_BY_KIND = {
    "integer": ["count({})", "count(DISTINCT {})", "count(DISTINCT {})", "median({})", "sum({})", "min({})", "max({})"],
    # The interpolation is exact, because DuckDB 1.4.3 and 2.0.1 round an inexact one differently.
    "decimal": ["sum({})", "max({})", "quantile_disc({}, 0.8)", "quantile_cont({} % 100000 * 1.00, [0.25, 0.5])"],
    "time": ["count({})", "min({})", "quantile_disc({}, -0.3)"],
}
# Every row is in these samples.
SAMPLES = ["100% (bernoulli)", "100% (system, 7)", "10000000 ROWS"]
KEYS_BY_KIND = {
    "integer": ["{}"],
    "string": ["{}", "upper({})"],
    "boolean": ["{}"],
    "time": ["year({})", "{}::DATE", "month({})"],
}


class StarQueryGenerator(QueryGenerator):
    def generate_query(self):
        *dimensions, facts = sorted(self.tables, key=lambda table: table.row_count)
        columns = {f"f.{name}": kind for name, kind in facts.columns.items()}
        foreign_keys = [name for name, kind in columns.items() if kind == "integer" and name != "f.id"]
        source, items = f"wh.{facts.name} f", []
        if self.random.random() < 0.15:
            source += f" TABLESAMPLE {self.random.choice(SAMPLES)}"
        if self.random.random() < 0.1:
            items.append("approx_quantile(f.id, 0.5) BETWEEN min(f.id) AND max(f.id)")
        for index, table in enumerate(self.random.sample(dimensions, self.random.choice([0, 1, 1, 2]))):
            schema, join_type = self.random.choice(["", "wh."]), self.random.choice(["INNER", "LEFT"])
            key = self.random.choice(foreign_keys)
            source += f" {join_type} JOIN {schema}{table.name} d{index} ON {key} = d{index}.id"
            dimension_columns = {f"d{index}.{name}": kind for name, kind in table.columns.items()}
            if self.random.random() < 0.25:
                items += [self.apply_template(dimension_columns, KEYS_BY_KIND), f"count(DISTINCT {key})"]
            columns |= dimension_columns
        items += [self.apply_template(columns, KEYS_BY_KIND) for _ in range(self.random.choice([0, 1, 1, 2]))]
        for _ in range(self.random.randint(1, 3)):
            aggregate = self.apply_template(columns, AGGREGATES_BY_KIND)
            items.append(aggregate + self.random.choice(["", "", f" FILTER ({self.generate_comparison(columns)})"]))
        select_list = ", ".join(f"{item} AS c{index}" for index, item in enumerate(items))
        condition = self.random.choice(["true", "true", self.generate_comparison(columns)])
        return Query(f"SELECT {select_list}, count(*) AS row_count FROM {source} WHERE {condition} GROUP BY ALL")

    def apply_template(self, columns, templates_by_kind):
        name = self.random.choice([name for name, kind in columns.items() if kind in templates_by_kind])
        return self.random.choice(templates_by_kind[columns[name]]).format(name)

    def generate_comparison(self, columns):
        operand = self.apply_template(columns, {"integer": ["{}"], "decimal": ["{}"], "time": ["year({}) - 2020"]})
        return f"{operand} {self.random.choice(['<', '>=', '<>'])} {self.random.choice([0, 3, 6, 40])}"
