"""Corrects DuckDB 1.4.3's Python module, which binds a Decimal with a positive exponent without that exponent."""

import functools
import sys
from collections.abc import Callable, Iterator, Mapping
from decimal import Decimal
from types import FrameType
from typing import Any

import duckdb

MAX_DECIMAL_WIDTH = 38
METHOD_NAMES = ("execute", "executemany", "sql", "query", "from_query")
CALL_NAME = "_splitplan_call"
CALL_CODE = compile(f"{CALL_NAME}()", "<splitplan>", "eval")


def expand_exponents(value: Any) -> Any:
    """Returns `value` with Decimal('5E+2') as Decimal('500'), also within lists, tuples and dictionaries."""
    if isinstance(value, Decimal):
        # DuckDB converts a wider value correctly, to DOUBLE.
        return Decimal(format(value, "f")) if 0 < value.adjusted() < MAX_DECIMAL_WIDTH else value
    if isinstance(value, list):
        return [expand_exponents(item) for item in value]
    if isinstance(value, tuple):
        return tuple(expand_exponents(item) for item in value)
    if isinstance(value, dict):
        return {expand_exponents(key): expand_exponents(item) for key, item in value.items()}
    return value


class CallerVariables(Mapping[str, Any]):
    """The local variables of `frame`, and `call`. It is lazy, because reading `f_locals` keeps their values alive."""

    def __init__(self, frame: FrameType, call: Callable[[], Any]) -> None:
        self.frame = frame
        self.call = call

    def __getitem__(self, name: str) -> Any:
        return self.call if name == CALL_NAME else self.frame.f_locals[name]

    def __iter__(self) -> Iterator[str]:
        return iter(list(self.frame.f_locals))

    def __len__(self) -> int:
        return len(self.frame.f_locals)


def wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(*arguments: Any, **keywords: Any) -> Any:
        call = functools.partial(method, *expand_exponents(arguments), **expand_exponents(keywords))
        caller = sys._getframe().f_back
        # DuckDB looks data frames up in the variables of the innermost frame, which must be those of the caller.
        return eval(CALL_CODE, caller.f_globals, CallerVariables(caller, call)) if caller else call()

    return call_method


@functools.cache
def correct_decimal_parameters() -> None:
    """Wraps the methods of DuckDB's connection class, because its instances and cursors cannot be subclassed."""
    for name in METHOD_NAMES:
        setattr(duckdb.DuckDBPyConnection, name, wrap_method(getattr(duckdb.DuckDBPyConnection, name)))
