"""Lets one generated text hold two equivalent queries: the one to test, and its definition in more basic SQL.

The definition avoids constructs that a DuckDB version computes wrongly, so it decides between oracles that disagree.
"""

import re

INNERMOST_PAIR = re.compile("\x01([^\x01-\x03]*)\x02([^\x01-\x03]*)\x03")


def attach_definition(sql, definition):
    """Both arguments can contain further pairs."""
    return f"\x01{sql}\x02{definition}\x03"


def render_variants(text):
    """Returns the SQL to test and its definition."""

    def render_variant(group_reference):
        sql = text
        while "\x01" in sql:
            sql = INNERMOST_PAIR.sub(group_reference, sql)
        return sql

    return render_variant(r"\1"), render_variant(r"\2")
