"""Generates joins of the largest remote table with a large local one on `id`, which a coordinator can partition."""

from fuzzer.queries import Query
from fuzzer.star_queries import AGGREGATES_BY_KIND, StarQueryGenerator

JOIN_TYPES = ["INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"]


class UploadJoinGenerator(StarQueryGenerator):
    def generate_query(self):
        *_, local, remote = sorted(self.tables, key=lambda table: table.row_count)
        remote_columns = {f"f.{name}": kind for name, kind in remote.columns.items()}
        local_columns = {f"d.{name}": kind for name, kind in local.columns.items()}
        # The keys have duplicates and NULLs, and extend beyond the remote ids.
        stride = self.random.choice([1, 4, 3 * remote.row_count // local.row_count])
        key = f"nullif(id // 2 * {stride} - 20, 0)::{self.random.choice(['INTEGER', 'BIGINT', 'HUGEINT'])}"
        conditions = [f"f.id {self.random.choice(['=', '=', '=', 'IS NOT DISTINCT FROM'])} d.join_key"]
        if self.random.random() < 0.5:
            left, right = (self.apply_template(side, {"integer": ["{}"]}) for side in (remote_columns, local_columns))
            conditions.append(f"{left} {self.random.choice(['=', '<', '<>'])} {right}")
        sides = [f"wh.{remote.name} f", f"(SELECT *, {key} AS join_key FROM {local.name}) d"]
        columns = [remote_columns, local_columns]
        if self.random.random() < 0.3:
            sides, columns = sides[::-1], columns[::-1]
        join_type = self.random.choice(JOIN_TYPES)
        output_columns = columns[0] if join_type in ("SEMI", "ANTI") else columns[0] | columns[1]
        items = [self.apply_template(output_columns, AGGREGATES_BY_KIND) for _ in range(3)]
        select_list = ", ".join(f"{item} AS c{index}" for index, item in enumerate(items))
        source = f"{sides[0]} {join_type} JOIN {sides[1]} ON {' AND '.join(conditions)}"
        return Query(f"SELECT {select_list}, count(*) AS row_count FROM {source}")
