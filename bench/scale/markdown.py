"""Formats figures as Markdown tables."""

import math
from collections.abc import Mapping


def format_cell(value: object) -> str:
    """A number gets three significant digits, but keeps all of its integer digits. A tuple is a list of figures."""
    if isinstance(value, tuple):
        return ", ".join(map(format_cell, value))
    if isinstance(value, float):
        if not math.isfinite(value):
            return "none" if math.isnan(value) else "miss"
        return f"{value:,.0f}" if abs(value) >= 100 else f"{round(value, 3):.3g}"
    return f"{value:,}" if isinstance(value, int) else str(value).replace("|", "\\|").replace("\n", " ")


def print_table(title: str, rows: Mapping[str, Mapping[str, object]]) -> None:
    """`rows` has the cells by row and column name. Prints nothing if there is no cell."""
    column_names = list(dict.fromkeys(name for row in rows.values() for name in row))
    if column_names:
        print(f"| {title} | {' | '.join(column_names)} |\n{'|---' * (len(column_names) + 1)}|")
        for row_name, row in rows.items():
            print(f"| {row_name} | {' | '.join(format_cell(row.get(name, '')) for name in column_names)} |")
        print()


def print_columns(title: str, columns: Mapping[str, Mapping[str, object]]) -> None:
    """Like print_table, but `columns` has the cells by column and row name."""
    row_names = dict.fromkeys(name for column in columns.values() for name in column)
    print_table(title, {row: {name: column.get(row, "") for name, column in columns.items()} for row in row_names})
