"""A binding to the C API of libduckdb, for DuckDB versions other than the installed Python package's."""

import ctypes
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from ctypes import POINTER, byref, c_char_p, c_int, c_uint64, c_void_p
from dataclasses import dataclass
from pathlib import Path

import duckdb

from engines.duckdb_engine import Connection

Result = c_uint64 * 6  # The C struct duckdb_result.

SIGNATURES = {
    "duckdb_open": (c_int, [c_char_p, POINTER(c_void_p)]),
    "duckdb_close": (None, [POINTER(c_void_p)]),
    "duckdb_connect": (c_int, [c_void_p, POINTER(c_void_p)]),
    "duckdb_disconnect": (None, [POINTER(c_void_p)]),
    "duckdb_interrupt": (None, [c_void_p]),
    "duckdb_query": (c_int, [c_void_p, c_char_p, POINTER(Result)]),
    "duckdb_result_error": (c_char_p, [POINTER(Result)]),
    "duckdb_row_count": (c_uint64, [POINTER(Result)]),
    "duckdb_column_count": (c_uint64, [POINTER(Result)]),
    "duckdb_value_varchar": (c_void_p, [POINTER(Result), c_uint64, c_uint64]),
    "duckdb_destroy_result": (None, [POINTER(Result)]),
    "duckdb_free": (None, [c_void_p]),
}


@dataclass(frozen=True)
class TextRows:
    """The rows of a result as text, with NULL as the empty string."""

    rows: list[tuple[str, ...]]

    def fetchall(self) -> list[tuple[str, ...]]:
        return self.rows


class LibraryConnection:
    def __init__(self, library: ctypes.CDLL, handle: c_void_p) -> None:
        self._library = library
        self._handle = handle

    def execute(self, statement: str) -> TextRows:
        library, result = self._library, Result()
        try:
            if library.duckdb_query(self._handle, statement.encode(), result):
                raise duckdb.Error(library.duckdb_result_error(result).decode(errors="replace"))
            rows, columns = range(library.duckdb_row_count(result)), range(library.duckdb_column_count(result))
            return TextRows([tuple(self._read_value(result, column, row) for column in columns) for row in rows])
        finally:
            library.duckdb_destroy_result(result)

    def interrupt(self) -> None:
        self._library.duckdb_interrupt(self._handle)

    def _read_value(self, result: "ctypes.Array[c_uint64]", column: int, row: int) -> str:
        pointer = self._library.duckdb_value_varchar(result, column, row)
        text = ctypes.string_at(pointer).decode() if pointer else ""
        self._library.duckdb_free(pointer)
        return text


def load_library(path: Path) -> ctypes.CDLL:
    library = ctypes.CDLL(str(path.resolve()), os.RTLD_DEEPBIND)  # The Python package has the same symbols.
    for name, (result_type, argument_types) in SIGNATURES.items():
        function = getattr(library, name)
        function.restype, function.argtypes = result_type, argument_types
    return library


@contextmanager
def open_connections(library_path: Path | None, count: int) -> Iterator[Sequence[Connection]]:
    """Yield `count` connections to one new in-memory database. Without `library_path`, use the Python package."""
    if library_path is None:
        with duckdb.connect() as package_database:
            yield [package_database.cursor().execute("SET enable_progress_bar = false") for _ in range(count)]
        return
    library = load_library(library_path)
    database, handles = c_void_p(), [c_void_p() for _ in range(count)]
    try:
        if library.duckdb_open(None, byref(database)):
            raise duckdb.Error("cannot open an in-memory database")
        if any(library.duckdb_connect(database, byref(handle)) for handle in handles):
            raise duckdb.Error("cannot connect to the database")
        yield [LibraryConnection(library, handle) for handle in handles]
    finally:
        for handle in handles:
            library.duckdb_disconnect(byref(handle))
        library.duckdb_close(byref(database))
