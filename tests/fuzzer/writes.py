"""Generates scripts of writes whose effect is deterministic, for comparison with plain DuckDB."""

import random
from collections.abc import Iterator

TABLE_NAMES = ("left_rows", "right_rows")
LAYOUTS = ((), ("SET SORTED BY (tag, id)",), ("SET PARTITIONED BY (id % 3)", "SET SORTED BY (amount)"))


class WriteGenerator:
    """Each table has the columns id, tag and amount, with NULLs and repeated values in all of them."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)

    def create_tables(self) -> Iterator[str]:
        for name in TABLE_NAMES:
            yield f"CREATE OR REPLACE TABLE wh.{name} (id BIGINT, tag VARCHAR, amount DECIMAL(12, 2))"
            yield from (f"ALTER TABLE wh.{name} {clause}" for clause in self.random.choice(LAYOUTS))
            yield f"INSERT INTO wh.{name} FROM {self.make_local_rows()}"

    def make_local_rows(self) -> str:
        salt, row_count = self.random.randrange(1000), self.random.choice([0, 1, 30, 300, 3000])
        return (
            f"(SELECT nullif(hash(range, {salt}) % 200, 0)::BIGINT AS id, 'tag ' || nullif(hash({salt}, range) "
            f"% 6, 0) AS tag, "
            f"(nullif(hash(range + {salt}) % 50, 0) / 4)::DECIMAL(12, 2) AS amount FROM range({row_count}))"
        )

    def make_rows(self) -> str:
        if self.random.random() < 0.5:
            return self.make_local_rows()
        return f"(FROM wh.{self.random.choice(TABLE_NAMES)} t WHERE {self.make_comparison()} ORDER BY ALL LIMIT 500)"

    def make_unique_rows(self) -> str:
        """No row of a table joins two of these, so an update has one possible result."""
        return f"(SELECT id, max(tag) AS tag, min(amount) AS amount FROM {self.make_rows()} GROUP BY id)"

    def make_comparison(self) -> str:
        low = self.random.randrange(200)
        return self.random.choice(
            [
                f"t.id = {low}",
                f"t.id BETWEEN {low} AND {low + 40}",
                f"t.id % 7 = {low % 7}",
                f"t.id IN ({', '.join(str(low + step) for step in range(0, 60, 5))})",
                f"t.tag = 'tag {low % 6}'",
                f"t.tag IS DISTINCT FROM 'tag {low % 6}'",
                f"t.amount > {low % 13}",
                "t.amount IS NULL",
            ]
        )

    def make_predicate(self) -> str:
        return self.random.choice(
            [
                self.make_comparison(),
                f"{self.make_comparison()} {self.random.choice(['AND', 'OR'])} {self.make_comparison()}",
                f"t.id {self.random.choice(['IN', 'NOT IN'])} (SELECT id FROM {self.make_rows()})",
                f"{self.random.choice(['', 'NOT'])} EXISTS (FROM {self.make_rows()} o WHERE o.id = t.id AND "
                f"o.amount < t.amount)",
                f"t.amount >= (SELECT max(amount) FROM {self.make_rows()} o WHERE o.tag = t.tag)",
            ]
        )

    def make_assignments(self, source: str) -> str:
        choices = [
            f"id = {source}.id + 1",
            f"tag = upper({source}.tag)",
            f"amount = t.amount + coalesce({source}.id, 1)",
        ]
        return ", ".join(self.random.sample(choices, self.random.randint(1, 3)))

    def make_merge_actions(self) -> str:
        actions = [
            f"WHEN MATCHED AND {self.make_comparison()} THEN DELETE",
            "WHEN MATCHED AND s.amount < t.amount THEN DO NOTHING",
            f"WHEN MATCHED THEN UPDATE SET {self.make_assignments('s')}",
            "WHEN NOT MATCHED AND s.tag > 'tag 3' THEN INSERT (id) VALUES (s.id)",
            "WHEN NOT MATCHED THEN INSERT",
            f"WHEN NOT MATCHED BY SOURCE AND {self.make_comparison()} THEN DELETE",
            f"WHEN NOT MATCHED BY SOURCE AND {self.make_comparison()} THEN UPDATE SET {self.make_assignments('t')}",
        ]
        return " ".join(actions[index] for index in sorted(self.random.sample(range(7), self.random.randint(1, 4))))

    def make_write(self) -> str:
        table = f"wh.{self.random.choice(TABLE_NAMES)}"
        return self.random.choice(
            [
                f"INSERT INTO {table} FROM {self.make_rows()}",
                f"INSERT INTO {table} BY NAME SELECT s.tag, o.id FROM {self.make_rows()} s LEFT JOIN "
                f"{self.make_unique_rows()} o USING (id)",
                f"DELETE FROM {table} t WHERE {self.make_predicate()}",
                f"DELETE FROM {table} t USING {self.make_rows()} s WHERE s.id = t.id AND s.tag <> t.tag",
                f"UPDATE {table} t SET {self.make_assignments('t')} WHERE {self.make_predicate()}",
                f"UPDATE {table} t SET {self.make_assignments('s')} FROM {self.make_unique_rows()} s WHERE s.id = t.id",
                f"MERGE INTO {table} t USING {self.make_unique_rows()} s ON t.id = s.id {self.make_merge_actions()}",
            ]
        )

    def make_transaction(self) -> list[str]:
        if self.random.random() < 0.6:
            return [self.make_write()]
        writes = [self.make_write() for _ in range(self.random.randint(1, 4))]
        return ["BEGIN", *writes, self.random.choice(["COMMIT", "COMMIT", "ROLLBACK"])]
