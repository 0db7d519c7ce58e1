"""Corrects DuckDB 1.4.3's Python module, which binds a Decimal with a positive exponent without that exponent."""

import functools
import sys
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sized, ValuesView
from decimal import Decimal
from types import CodeType, FrameType
from typing import Any

import duckdb

MAX_DECIMAL_WIDTH = 38
FUNCTION_NAMES = ("execute", "executemany", "sql", "query", "from_query")
CALL_NAME = "_splitplan_call"
CALL_CODE = compile(f"{CALL_NAME}()", "<splitplan>", "eval")


def is_object_array(value: Any) -> bool:
    """Returns True for a NumPy array that can hold a Decimal. NumPy is optional."""
    numpy = sys.modules.get("numpy")
    return numpy is not None and isinstance(value, numpy.ndarray) and value.ndim > 0 and value.dtype == object


def expand_exponents(value: Any) -> Any:
    """Returns `value` with Decimal('5E+2') as Decimal('500'), also within containers and iterators."""
    if isinstance(value, Decimal):
        # DuckDB converts a wider value correctly, to DOUBLE.
        return Decimal(format(value, "f")) if 0 < value.adjusted() < MAX_DECIMAL_WIDTH else value
    if isinstance(value, Iterator) and not isinstance(value, Sized):
        return map(expand_exponents, value)
    if isinstance(value, duckdb.Value):
        return duckdb.Value(expand_exponents(value.object), value.type)
    if is_object_array(value):
        return expand_exponents(value.tolist())
    if isinstance(value, list | deque | ValuesView | Iterator):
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


def prepare_call(
    function: Callable[..., Any], arguments: tuple[Any, ...], keywords: dict[str, Any]
) -> tuple[CodeType, dict[str, Any], Mapping[str, Any]]:
    """Returns the arguments of `eval` that call `function` with the variables of the wrapper's caller."""
    call = functools.partial(function, *expand_exponents(arguments), **expand_exponents(keywords))
    caller = sys._getframe(1).f_back or sys._getframe()
    return CALL_CODE, caller.f_globals, CallerVariables(caller, call)


def wrap_function(_splitplan_function: Callable[..., Any]) -> Callable[..., Any]:
    # DuckDB looks data frames up in the innermost frame, or in every frame, so these names must not hide any.
    @functools.wraps(_splitplan_function)
    def call_function(*_splitplan_arguments: Any, **_splitplan_keywords: Any) -> Any:
        return eval(*prepare_call(_splitplan_function, _splitplan_arguments, _splitplan_keywords))

    return call_function


@functools.cache
def correct_decimal_parameters() -> None:
    """Wraps DuckDB's functions and the methods of its connection class, whose instances cannot be subclassed."""
    for owner in (duckdb, duckdb.DuckDBPyConnection):
        for name in FUNCTION_NAMES:
            setattr(owner, name, wrap_function(getattr(owner, name)))
