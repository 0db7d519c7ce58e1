"""Locations of the native files. In a checkout, `native` is a symbolic link to the build directory."""

from pathlib import Path

NATIVE_DIRECTORY = Path(__file__).parent / "native"
BINARY_PATH = NATIVE_DIRECTORY / "bin" / "splitplan"
EXTENSION_PATH = NATIVE_DIRECTORY / "lib" / "splitplan.duckdb_extension"
