"""Corrects DuckDB 1.4.3's Python module, which converts Decimal('5E+2') to 5. The extension runs this file.

The module reads every Decimal through `as_tuple`, and has no other hook. It takes a positive exponent for a scale, and
keeps only 8 bits of an exponent.
"""

import ctypes
import dis
import functools
import gc
import sys
from collections.abc import Callable
from decimal import Decimal, DecimalTuple
from types import FrameType
from typing import Any

MAX_DECIMAL_WIDTH = 38
NATIVE_FRAME_COUNT = 64
PROCESS_SYMBOLS = ctypes.PyDLL(None)


class SymbolInformation(ctypes.Structure):
    """The `Dl_info` of `dladdr`."""

    _fields_ = (("file_name", ctypes.c_char_p), ("other_fields", ctypes.c_void_p * 3))


@functools.cache
def is_duckdb_address(address: int) -> bool:
    """`dladdr` scans a library's symbols, and Python never unloads a module, so each answer is kept."""
    symbol = SymbolInformation()
    is_known = PROCESS_SYMBOLS.dladdr(ctypes.c_void_p(address), ctypes.byref(symbol)) != 0
    return is_known and b"/_duckdb." in symbol.file_name


def is_duckdb_on_stack() -> bool:
    """Returns True if one of the innermost native frames belongs to DuckDB's module."""
    addresses = (ctypes.c_void_p * NATIVE_FRAME_COUNT)()
    return any(map(is_duckdb_address, addresses[: PROCESS_SYMBOLS.backtrace(addresses, NATIVE_FRAME_COUNT)]))


def is_reading_as_tuple(frame: FrameType | None) -> bool:
    """Returns True if the current instruction of `frame` reads the attribute. DuckDB's own threads have no frame."""
    if frame is None or "as_tuple" not in frame.f_code.co_names:
        return False
    instructions = dis.get_instructions(frame.f_code)
    return any(item.offset == frame.f_lasti and item.argval == "as_tuple" for item in instructions)


def remove_exponent(sign: int, digits: tuple[int, ...], exponent: int) -> DecimalTuple:
    """Returns the same number without its exponent, or with so many digits that DuckDB converts it to DOUBLE."""
    if abs(exponent) > MAX_DECIMAL_WIDTH:
        return DecimalTuple(sign, (0,) * MAX_DECIMAL_WIDTH + digits, exponent)
    return DecimalTuple(sign, digits + (0,) * exponent, 0)


class SplitplanAsTuple:
    """Replaces `Decimal.as_tuple`. Every caller other than DuckDB's module gets the original method."""

    def __init__(self, method: Any) -> None:
        self.method = method

    def __get__(self, value: Decimal | None, owner: type | None = None) -> Callable[..., DecimalTuple]:
        if value is not None:
            sign, digits, exponent = self.method(value)
            is_misread = isinstance(exponent, int) and not -MAX_DECIMAL_WIDTH <= exponent <= 0
            # A UDF has DuckDB on its stack too.
            if is_misread and is_duckdb_on_stack() and not is_reading_as_tuple(sys._getframe().f_back):
                return lambda: remove_exponent(sign, digits, exponent)
        method: Callable[..., DecimalTuple] = self.method.__get__(value, owner)
        return method


def correct_decimal_conversion() -> None:
    (attributes,) = gc.get_referents(vars(Decimal))  # The type is immutable through setattr.
    if type(attributes["as_tuple"]).__name__ != SplitplanAsTuple.__name__:
        attributes["as_tuple"] = SplitplanAsTuple(attributes["as_tuple"])
        PROCESS_SYMBOLS["PyType_Modified"](ctypes.py_object(Decimal))


correct_decimal_conversion()
