"""Runs PySpark's `udf` and scalar `pandas_udf` for a worker. `io.willow.function.Protocol` defines the messages.

A row function needs neither pandas nor pyarrow, which would double the memory of this process.
"""

from __future__ import annotations

import array
import builtins
import calendar
import contextlib
import datetime
import decimal
import errno
import faulthandler
import hashlib
import itertools
import os
import pickle
import re
import signal
import struct
import sys
import time
import traceback
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

PREPARE, DEFINE, DESCRIBE, CALL, CLOSE = range(1, 6)
SUCCESS, FAILURE, REFUSAL = range(0x57490000, 0x57490003)
ROW, ARROW_ROW, SCALAR_PANDAS = 100, 101, 200
END, NULL, PRESENT = range(3)
OUT_OF_MEMORY_STATUS = 3

# A slow function returns the rows that it has, so that its task can reach a safe point.
MAX_BATCH_SECONDS = 0.1

INTEGER_BITS = {"TINYINT": 8, "SMALLINT": 16, "INTEGER": 32, "BIGINT": 64}
ARRAY_CODES = {
    "BOOLEAN": "B",
    "TINYINT": "i",
    "SMALLINT": "i",
    "INTEGER": "i",
    "DATE": "i",
    "INTERVAL_YEAR_MONTH": "i",
    "BIGINT": "q",
    "TIMESTAMP": "q",
    "TIMESTAMP_NTZ": "q",
    "INTERVAL_DAY_TIME": "q",
    "FLOAT": "f",
    "DOUBLE": "d",
}
EPOCH = datetime.datetime(1970, 1, 1)
EPOCH_ORDINAL = EPOCH.toordinal()
MICROSECOND = datetime.timedelta(microseconds=1)
DECIMALS = decimal.Context(prec=100, rounding=decimal.ROUND_HALF_UP)
ESCAPED_BYTE = re.compile(rb"\x01(.)", re.DOTALL)

Converter = Callable[[Any], Any]
# Pickled values by their module or class and their name.
Variables = dict[tuple[Any, str], bytes]


class Refusal(Exception):
    """A function cannot be used. Unlike a failure of the user's code, it needs no stack."""


class SqlType(NamedTuple):
    kind: str
    precision: int
    scale: int
    names: tuple[str, ...]
    children: tuple[SqlType, ...]

    def get_array_code(self) -> str | None:
        return "q" if self.kind == "DECIMAL" and self.precision <= 18 else ARRAY_CODES.get(self.kind)

    def get_width(self) -> int:
        """Returns the bytes of a value, or 0 if they vary."""
        code = self.get_array_code()
        return struct.calcsize(code) if code else 16 if self.kind == "DECIMAL" else 0


class Column(NamedTuple):
    """The parts of an encoded column. `values` are the offsets of a type without a fixed width."""

    type: SqlType
    row_count: int
    nulls: bytes
    values: memoryview
    data: memoryview


class Batch(NamedTuple):
    """The arguments of a call. `max_bytes` bounds the reply, which may have only the first rows."""

    columns: list[Column]
    row_count: int
    max_bytes: int


class Reader:
    def __init__(self, payload: bytes) -> None:
        self.view = memoryview(payload)
        self.position = 0

    def read_bytes(self, length: int, alignment: int = 1) -> memoryview:
        start = self.position
        self.position += length + -length % alignment
        return self.view[start : start + length]

    def read_integer(self, length: int = 4) -> int:
        return int.from_bytes(self.read_bytes(length), "little", signed=True)

    def read_string(self) -> str:
        return str(self.read_bytes(self.read_integer()), "utf-8")

    def read_type(self) -> SqlType:
        kind, precision, scale = self.read_string(), self.read_integer(), self.read_integer()
        fields = [(self.read_string(), self.read_type()) for _ in range(self.read_integer())]
        return SqlType(kind, precision, scale, tuple(name for name, _ in fields), tuple(type for _, type in fields))

    def read_column(self, type: SqlType) -> Column:
        row_count = self.read_integer(8)
        nulls = bytes(self.read_bytes(row_count, 8))
        width = type.get_width()
        values = self.read_bytes(width * row_count if width else 4 * (row_count + 1), 8)
        return Column(type, row_count, nulls, values, self.read_bytes(0 if width else values.cast("i")[-1], 8))


# Decoding. A raw value is a number, or the bytes of a string or of a nested value.


def create_decoder(type: SqlType) -> Converter | None:
    """Returns the function from a raw value to PySpark's, or None if they are the same."""
    match type.kind:
        case "BOOLEAN":
            return bool
        case "VARCHAR":
            return lambda raw: raw.decode("utf-8", "replace")
        case "DECIMAL":
            return lambda raw: decimal.Decimal(raw).scaleb(-type.scale, DECIMALS)
        case "DATE":
            return lambda raw: datetime.date.fromordinal(raw + EPOCH_ORDINAL)
        case "TIMESTAMP":
            return lambda raw: datetime.datetime.fromtimestamp(raw // 10**6).replace(microsecond=raw % 10**6)
        case "TIMESTAMP_NTZ":
            return lambda raw: EPOCH + raw * MICROSECOND
        case "INTERVAL_DAY_TIME":
            return lambda raw: raw * MICROSECOND
        case "ARRAY" | "MAP" | "STRUCT":
            read_elements = create_sequence_reader(type)
            return lambda raw: read_elements(raw, 0)[0]
    return None


def flip_negative(bits: int, width: int) -> int:
    """Maps IEEE 754 bits to a signed integer of the same order, and back."""
    return bits ^ ((1 << (8 * width - 1)) - 1) if bits < 0 else bits


def create_element_reader(type: SqlType) -> Callable[[bytes, int], tuple[Any, int]]:
    """Returns a function that reads a non-null element of `NestedEncoding`, and returns it with its end."""
    if type.children:
        return create_sequence_reader(type)
    decode = create_decoder(type) or (lambda raw: raw)
    width = type.get_width()
    bias = 1 << (8 * width - 1) if width > 1 else 0
    float_code = "<" + ARRAY_CODES[type.kind] if type.kind in ("FLOAT", "DOUBLE") else None

    def read_string(data: bytes, start: int) -> tuple[Any, int]:
        end = data.index(END, start)
        raw = data[start:end]
        return decode(ESCAPED_BYTE.sub(lambda match: bytes([match[1][0] - 1]), raw) if 1 in raw else raw), end + 1

    def read_number(data: bytes, start: int) -> tuple[Any, int]:
        raw = int.from_bytes(data[start : start + width], "big") - bias
        if float_code:
            raw = struct.unpack(float_code, flip_negative(raw, width).to_bytes(width, "little", signed=True))[0]
        return decode(raw), start + width

    return read_number if width else read_string


def create_sequence_reader(type: SqlType) -> Callable[[bytes, int], tuple[Any, int]]:
    readers = [create_element_reader(child) for child in type.children]
    finish: Converter = list
    if type.kind == "MAP":
        finish = lambda elements: dict(zip(elements[::2], elements[1::2]))  # noqa: E731
    elif type.kind == "STRUCT":
        from pyspark.sql import Row

        row_class = Row(*type.names)
        finish = lambda elements: row_class(*elements)  # noqa: E731

    def read_elements(data: bytes, position: int) -> tuple[Any, int]:
        elements: list[Any] = []
        while position < len(data) and data[position] != END:
            if data[position] == NULL:
                element, position = None, position + 1
            else:
                element, position = readers[len(elements) % len(readers)](data, position + 1)
            elements.append(element)
        return finish(elements), position + 1

    return read_elements


def decode_column(column: Column, decode: Converter | None) -> list[Any]:
    values: list[Any]
    if code := column.type.get_array_code():
        values = column.values.cast(code).tolist()
    elif column.type.kind == "DECIMAL":
        values = [low + (high << 64) for low, high in struct.iter_unpack("<Qq", column.values)]
    else:
        data: bytes | str = bytes(column.data)
        if column.type.kind == "VARCHAR" and isinstance(data, bytes) and data.isascii():
            data, decode = data.decode("ascii"), None
        offsets = column.values.cast("i").tolist()
        values = [data[start:end] for start, end in zip(offsets, offsets[1:])]
    if 1 in column.nulls:
        return [None if is_null else decode(raw) if decode else raw for raw, is_null in zip(values, column.nulls)]
    return list(map(decode, values)) if decode else values


# Encoding.


def format_java_string(value: Any) -> str:
    """Returns what Spark makes of a value that a function of type STRING returns."""
    if isinstance(value, str):
        return value
    if value is None or isinstance(value, bool):
        return "null" if value is None else str(value).lower()
    if isinstance(value, float):
        if value == 0 or 1e-3 <= abs(value) < 1e7:
            return repr(value)
        if value - value != 0:
            return "NaN" if value != value else "Infinity" if value > 0 else "-Infinity"
        digits, exponent = format(decimal.Decimal(repr(value)).normalize(), "E").split("E")
        return f"{digits if '.' in digits else digits + '.0'}E{int(exponent)}"
    if isinstance(value, int | decimal.Decimal):
        return str(value)
    if isinstance(value, list):
        return "[" + ", ".join(map(format_java_string, value)) + "]"
    raise TypeError(f"a function of type STRING returned the {value.__class__.__name__} {value!r:.100}")


def to_timestamp(value: datetime.datetime) -> int:
    if value.tzinfo:
        seconds = calendar.timegm(value.utctimetuple())
    elif datetime.MINYEAR < value.year < datetime.MAXYEAR:
        # Unlike mktime, this tells the two instants of a repeated local time apart by `fold`.
        seconds = datetime.datetime(*value.timetuple()[:6], fold=value.fold).timestamp()
    else:
        seconds = time.mktime(value.timetuple())
    return int(seconds) * 10**6 + value.microsecond


def create_encoder(type: SqlType, is_lenient: bool) -> Converter:
    """Returns the function from a non-null result to its raw value.

    As in Spark, a value of another type is NULL if `is_lenient`, and is otherwise converted or an error.
    """

    def reject(value: Any) -> None:
        if not is_lenient:
            raise TypeError(f"a function of type {type.kind} returned the {value.__class__.__name__} {value!r:.100}")

    def encode_integer(value: Any) -> int | None:
        if not is_lenient and isinstance(value, float | bool | decimal.Decimal) and value == int(value):
            value = int(value)
        if not isinstance(value, int) or isinstance(value, bool):
            return reject(value)
        if -limit <= value < limit:
            return value
        return (value + limit) % (2 * limit) - limit if is_lenient and -(2**63) <= value < 2**63 else reject(value)

    def encode_float(value: Any) -> float | None:
        if isinstance(value, float) or (not is_lenient and isinstance(value, int | decimal.Decimal)):
            return float(value)
        return reject(value)

    def encode_decimal(value: Any) -> int | None:
        if not isinstance(value, decimal.Decimal) and (is_lenient or not isinstance(value, int)):
            return reject(value)
        unscaled = int(decimal.Decimal(value).scaleb(type.scale, DECIMALS).to_integral_value(context=DECIMALS))
        if abs(unscaled) >= 10**type.precision:
            raise OverflowError(f"the result {value} overflows DECIMAL({type.precision},{type.scale})")
        return unscaled

    def encode_string(value: Any) -> bytes:
        # Without Arrow, Spark converts the value in Java.
        text = format_java_string(value) if is_lenient or isinstance(value, bool) else str(value)
        return text.encode("utf-8", "replace")

    def encode_binary(value: Any) -> bytes | None:
        if isinstance(value, str):
            return value.encode()
        return bytes(value) if isinstance(value, bytes | bytearray) else reject(value)

    def encode_nested(value: Any) -> bytes | None:
        if type.kind == "STRUCT":
            elements = list_fields(type, value)
        elif type.kind == "MAP":
            if not isinstance(value, dict):
                return reject(value)
            elements = list(itertools.chain.from_iterable(value.items()))
        elif isinstance(value, list | tuple | array.array):
            elements = list(value)
        else:
            return reject(value)
        parts = [write(element) for write, element in zip(itertools.cycle(writers), elements)]
        if type.kind == "MAP" and (b"\x01" in parts[::2] or len(set(parts[::2])) < len(value)):
            raise ValueError(f"a returned map has a null or repeated key: {value!r:.100}")
        return b"".join(parts)

    limit = 1 << (INTEGER_BITS.get(type.kind, 32) - 1)
    writers = [create_element_writer(child, is_lenient) for child in type.children]
    encoders: dict[str, Converter] = {
        "BOOLEAN": lambda value: value if isinstance(value, bool) else reject(value),
        "FLOAT": encode_float,
        "DOUBLE": encode_float,
        "DECIMAL": encode_decimal,
        "VARCHAR": encode_string,
        "BINARY": encode_binary,
        "DATE": lambda value: value.toordinal() - EPOCH_ORDINAL,
        "TIMESTAMP": to_timestamp,
        "TIMESTAMP_NTZ": lambda value: calendar.timegm(value.timetuple()) * 10**6 + value.microsecond,
        "INTERVAL_DAY_TIME": lambda value: value // MICROSECOND,
        "VOID": lambda value: None,
    }
    encode = encode_nested if type.children else encoders.get(type.kind, encode_integer)
    if is_lenient:
        return encode

    def encode_numpy(value: Any) -> Any:
        return encode(value.tolist() if hasattr(value, "tolist") else value)

    return encode_numpy


def list_fields(type: SqlType, value: Any) -> Sequence[Any]:
    if isinstance(value, tuple | list):
        if len(value) != len(type.names):
            raise ValueError(f"a returned struct has {len(value)} fields, expected {list(type.names)}")
        return value
    fields = value if isinstance(value, dict) else vars(value)
    return [fields.get(name) for name in type.names]


def create_element_writer(type: SqlType, is_lenient: bool) -> Callable[[Any], bytes]:
    encode = create_encoder(type, is_lenient)
    width = type.get_width()
    bias = 1 << (8 * width - 1) if width > 1 else 0

    def write_element(value: Any) -> bytes:
        raw = None if value is None else encode(value)
        if raw is None:
            return b"\x01"
        if not width:
            return b"\x02%b\x00" % (raw if type.children else raw.replace(b"\1", b"\1\2").replace(b"\0", b"\1\1"))
        if isinstance(raw, float):
            bits = array.array(ARRAY_CODES[type.kind], [raw if raw == raw else float("nan")]).tobytes()
            raw = flip_negative(int.from_bytes(bits, "little", signed=True), width)
        return b"\x02" + int(raw + bias).to_bytes(width, "big")

    return write_element


def join_parts(row_count: int, *parts: Any) -> bytes:
    padded = [piece for part in map(memoryview, parts) for piece in (part, bytes(-part.nbytes % 8))]
    return b"".join([struct.pack("<q", row_count), *padded])


def count_fitting_rows(offsets: Sequence[int], max_bytes: int) -> int:
    if offsets[-1] <= max_bytes:
        return len(offsets) - 1
    return max(1, sum(1 for offset in offsets[1:] if offset <= max_bytes))


# The results that are their own raw values, unless they overflow their array.
PLAIN_CLASSES = {"BOOLEAN": bool, "INTEGER": int, "BIGINT": int, "FLOAT": float, "DOUBLE": float}


def encode_column(type: SqlType, results: list[Any], encode: Converter, max_bytes: int) -> bytes:
    code = type.get_array_code()
    if code and set(map(lambda result: result.__class__, results)) == {PLAIN_CLASSES.get(type.kind)}:
        try:
            return join_parts(len(results), bytes(len(results)), array.array(code, results))
        except OverflowError:
            pass
    raws = [None if result is None else encode(result) for result in results]
    nulls = bytes([raw is None for raw in raws])
    if code:
        return join_parts(len(raws), nulls, array.array(code, [0 if raw is None else raw for raw in raws]))
    if type.kind == "DECIMAL":
        return join_parts(len(raws), nulls, b"".join((raw or 0).to_bytes(16, "little", signed=True) for raw in raws))
    strings = [raw or b"" for raw in raws]
    offsets = list(itertools.accumulate(map(len, strings), initial=0))
    count = count_fitting_rows(offsets, max_bytes)
    return join_parts(count, nulls[:count], array.array("i", offsets[: count + 1]), b"".join(strings[:count]))


def pickle_variables(module: Any) -> Variables:
    """Covers the variables of a module and of its classes, except for those that cannot be pickled."""
    variables: Variables = {}
    classes = [value for value in vars(module).values() if isinstance(value, type)]
    for owner in [module, *(value for value in classes if value.__module__ == module.__name__)]:
        for name, value in list(vars(owner).items()):
            if not name.startswith("__"):
                with contextlib.suppress(pickle.PicklingError, TypeError, AttributeError, ValueError, RuntimeError):
                    variables[owner, name] = pickle.dumps(value)
    return variables


@contextlib.contextmanager
def restore_variables(variables: Variables) -> Iterator[None]:
    """Gives `variables` their pickled values until the end of the block."""
    with contextlib.ExitStack() as stack:
        for (owner, name), value in variables.items():
            # An enumeration refuses the assignment of a member.
            with contextlib.suppress(AttributeError, KeyError):
                current = vars(owner)[name]
                setattr(owner, name, pickle.loads(value))
                stack.callback(setattr, owner, name, current)
        yield


class StateCheck:
    """Detects that calls change the variables of a function, which are in its pickle or in the user's modules.

    It accepts a change that behaves like a cache or a lazy initialization; see journal/bugs/python-cache-refused.md.
    """

    def __init__(self, function: Any, pickled_function: bytes) -> None:
        self.function = function
        self.pickled_function = pickled_function
        self.initial_digest = self.compute_digest()
        self.batch_count = 0
        self.repeated_row_count = 0
        # The variables of modules that calls have changed, as they were before the first change.
        self.initial_values: Variables = {}

    def compute_digest(self) -> bytes | None:
        """Returns None once the function has a variable that cannot be pickled."""
        from pyspark import cloudpickle

        try:
            return hashlib.sha256(cloudpickle.dumps(self.function)).digest()
        except (pickle.PicklingError, TypeError):
            return None

    def is_user_module(self, name: str, module: Any) -> bool:
        """The caches of libraries change no result, so an installed module counts only if it defines the function."""
        path = getattr(module, "__dict__", {}).get("__file__")
        if not isinstance(path, str) or name == "__main__" or name.partition(".")[0] in sys.stdlib_module_names:
            return False
        return name == getattr(self.function, "__module__", None) or not re.search(r"/(site|dist)-packages/", path)

    def evaluate_batch(self, defined: RowFunction, batch: Batch) -> bytes:
        """A pickle can be large, so only batches 1 to 4, 8, 16, ... are checked."""
        self.batch_count += 1
        if self.batch_count > 4 and self.batch_count.bit_count() != 1:
            return defined.evaluate(batch)
        # Other functions in this process may change a module between two batches.
        former_variables: dict[str, Variables] = {}
        module_count = 0
        import_depth = 0
        original_import = builtins.__import__

        def add_new_modules() -> None:
            nonlocal module_count
            if len(sys.modules) != module_count:
                module_count = len(sys.modules)
                for name, module in list(sys.modules.items()):
                    if name not in former_variables and self.is_user_module(name, module):
                        former_variables[name] = pickle_variables(module)

        def import_module(*arguments: Any, **keywords: Any) -> Any:
            nonlocal import_depth
            import_depth += 1
            try:
                module = original_import(*arguments, **keywords)
                if import_depth == 1:
                    add_new_modules()
                return module
            finally:
                import_depth -= 1

        add_new_modules()
        builtins.__import__ = import_module
        try:
            reply = defined.evaluate(batch)
        finally:
            builtins.__import__ = original_import
        changed_modules = {
            name: current
            for name, variables in former_variables.items()
            if name in sys.modules and (current := pickle_variables(sys.modules[name])) != variables
        }
        for name, current in changed_modules.items():
            for variable, value in former_variables[name].items():
                if current.get(variable) != value:
                    self.initial_values.setdefault(variable, value)
        digest = self.compute_digest()
        if not changed_modules and not self.initial_values and digest == self.initial_digest:
            return reply
        result_count = int.from_bytes(reply[:8], "little")

        def repeats_results(function: Any) -> bool:
            return defined.evaluate_reversed(function, batch, result_count) == reply

        is_idempotent = (
            repeats_results(self.function)
            and self.compute_digest() == digest
            and all(pickle_variables(sys.modules[name]) == current for name, current in changed_modules.items())
        )
        with restore_variables(self.initial_values):
            if not (is_idempotent and repeats_results(pickle.loads(self.pickled_function)[0])):
                raise self.create_error()
        self.repeated_row_count += result_count
        return reply

    def check_state(self) -> None:
        """Refuses a change that no repetition has tested. A single row has no other order."""
        if self.repeated_row_count < 2 and (self.initial_values or self.compute_digest() != self.initial_digest):
            raise self.create_error()

    def create_error(self) -> Refusal:
        modules = [getattr(owner, "__module__", owner.__name__) for owner, _ in self.initial_values]
        variables = f"the variables of module {modules[0]}" if modules else "its variables"
        return Refusal(
            f"The function changes {variables}, but it does not get its rows in the order or partitions of an earlier"
            " sort or repartitioning. Use a window function such as row_number(). If no result depends on an earlier"
            " row, SET willow.function.stateless=true"
        )


class RowFunction:
    state_check: StateCheck | None = None

    def __init__(self, function: Any, types: list[SqlType], result_type: SqlType, is_lenient: bool) -> None:
        self.function = function
        self.types = types
        self.result_type = result_type
        self.decoders = [create_decoder(type) for type in types]
        self.encode = create_encoder(result_type, is_lenient)

    def decode_rows(self, batch: Batch) -> Iterator[tuple[Any, ...]]:
        columns, row_count, _ = batch
        arguments: list[Iterable[Any]] = []
        for column, decode in zip(columns, self.decoders):
            if column.row_count == row_count:
                arguments.append(decode_column(column, decode))
            elif column.type.children:
                # The function may modify its argument.
                arguments.append(map(lambda c: decode_column(*c)[0], itertools.repeat((column, decode), row_count)))
            else:
                arguments.append(itertools.repeat(decode_column(column, decode)[0], row_count))
        return zip(*arguments) if arguments else itertools.repeat((), row_count)

    def evaluate(self, batch: Batch) -> bytes:
        _, row_count, max_bytes = batch
        rows = self.decode_rows(batch)
        function = self.function
        results: list[Any] = []
        deadline = time.monotonic() + MAX_BATCH_SECONDS
        # The clock is read after 1, 2, 4, ... rows. Unlike map, a comprehension passes on a StopIteration.
        while len(results) < row_count and not (results and time.monotonic() > deadline):
            results += [function(*row) for row in itertools.islice(rows, min(len(results) + 1, 64))]
        return encode_column(self.result_type, results, self.encode, max_bytes)

    def evaluate_reversed(self, function: Any, batch: Batch, result_count: int) -> bytes:
        """Returns the reply with `result_count` rows that `function` gives if it gets the last row first."""
        rows = list(itertools.islice(self.decode_rows(batch), result_count))
        results = [function(*row) for row in reversed(rows)]
        return encode_column(self.result_type, results[::-1], self.encode, batch.max_bytes)


class PandasFunction(RowFunction):
    """Converts simple types through Arrow, as Spark does, and the others through Python objects."""

    def decode_arguments(self, batch: Batch) -> Iterator[Any]:
        return (self.to_pandas(*pair, batch.row_count) for pair in zip(batch.columns, self.decoders))

    def evaluate(self, batch: Batch) -> bytes:
        return self.encode_result(self.function(*self.decode_arguments(batch)), batch)

    def evaluate_reversed(self, function: Any, batch: Batch, result_count: int) -> bytes:
        def reverse_rows(rows: Any) -> Any:
            return rows.iloc[::-1].reset_index(drop=True)

        return self.encode_result(reverse_rows(function(*map(reverse_rows, self.decode_arguments(batch)))), batch)

    def encode_result(self, result: Any, batch: Batch) -> bytes:
        import pandas

        _, row_count, max_bytes = batch
        expected_class = pandas.DataFrame if self.result_type.kind == "STRUCT" else pandas.Series
        if not isinstance(result, expected_class):
            raise TypeError(f"expected a pandas.{expected_class.__name__}, got {result.__class__.__name__}")
        if len(result) != row_count:
            raise ValueError(f"the result has {len(result)} rows, expected {row_count}")
        if isinstance(result, pandas.DataFrame):
            if any(isinstance(name, str) for name in result.columns):
                result = result[list(self.result_type.names)]
            columns_by_type = zip(self.result_type.children, (series for _, series in result.items()), strict=True)
            rows = zip(*itertools.starmap(self.list_values, columns_by_type))
            return encode_column(self.result_type, list(rows), self.encode, max_bytes)
        if arrow_type := self.find_arrow_type(self.result_type):
            return self.encode_series(result, arrow_type, max_bytes)
        return encode_column(self.result_type, self.list_values(self.result_type, result), self.encode, max_bytes)

    def list_values(self, type: SqlType, series: Any) -> list[Any]:
        values = [None if is_null else value for value, is_null in zip(series.tolist(), series.isnull().tolist())]
        if type.children or type.kind in ("TIMESTAMP", "TIMESTAMP_NTZ", "DATE"):
            return [self.normalize_value(type, value) for value in values]
        return values

    def normalize_value(self, type: SqlType, value: Any) -> Any:
        """As in Spark, NaN and NaT are NULL at any depth, and a repeated local time is the later instant."""
        import numpy
        import pandas

        if isinstance(value, numpy.datetime64):
            value = pandas.Timestamp(value)
        if value is None or (pandas.api.types.is_scalar(value) and pandas.isna(value)):
            return None
        if type.kind == "TIMESTAMP" and isinstance(value, datetime.datetime) and not value.tzinfo:
            instants = [datetime.datetime(*value.timetuple()[:6], value.microsecond, fold=fold) for fold in (0, 1)]
            return max(instants, key=to_timestamp)
        if type.kind in ("TIMESTAMP_NTZ", "DATE") and isinstance(value, datetime.datetime) and value.tzinfo:
            return value.astimezone(datetime.timezone.utc)
        if type.kind == "ARRAY" and isinstance(value, list | tuple | numpy.ndarray):
            return [self.normalize_value(type.children[0], element) for element in value]
        if type.kind == "MAP" and isinstance(value, dict):
            return {key: self.normalize_value(type.children[1], item) for key, item in value.items()}
        if type.kind == "STRUCT":
            return list(map(self.normalize_value, type.children, list_fields(type, value)))
        return value

    @staticmethod
    def find_arrow_type(type: SqlType) -> Any:
        import pyarrow

        names = {"BOOLEAN": "bool", "FLOAT": "float32", "DOUBLE": "float64", "VARCHAR": "string", "BINARY": "binary"}
        name = f"int{INTEGER_BITS[type.kind]}" if type.kind in INTEGER_BITS else names.get(type.kind)
        return pyarrow.type_for_alias(name) if name else None

    def to_pandas(self, column: Column, decode: Converter | None, row_count: int) -> Any:
        import numpy
        import pyarrow

        arrow_type = self.find_arrow_type(column.type)
        if arrow_type is None or column.row_count != row_count:
            return self.convert_values(column.type, decode_column(column, decode) * (row_count // column.row_count))
        nulls = numpy.frombuffer(column.nulls, numpy.bool_) if 1 in column.nulls else None
        if code := column.type.get_array_code():
            values = numpy.frombuffer(column.values, code).astype(arrow_type.to_pandas_dtype())
            return pyarrow.array(values, mask=nulls).to_pandas()
        validity = None if nulls is None else pyarrow.py_buffer(numpy.packbits(~nulls, bitorder="little"))
        buffers = [validity, pyarrow.py_buffer(column.values), pyarrow.py_buffer(column.data)]
        return pyarrow.Array.from_buffers(arrow_type, row_count, buffers).to_pandas()

    def convert_values(self, type: SqlType, values: list[Any]) -> Any:
        import pandas
        import pyarrow

        if arrow_type := self.find_arrow_type(type):
            return pyarrow.array(values, arrow_type).to_pandas()
        if type.kind == "STRUCT":
            return pandas.DataFrame(
                {
                    name: self.convert_field(child, [None if row is None else row[index] for row in values])
                    for index, (name, child) in enumerate(zip(type.names, type.children))
                }
            )
        if type.kind in ("TIMESTAMP", "TIMESTAMP_NTZ", "INTERVAL_DAY_TIME"):
            return pandas.Series(values, dtype="datetime64[ns]" if "TIMESTAMP" in type.kind else "timedelta64[ns]")
        return self.convert_field(type, values)

    def convert_field(self, type: SqlType, values: list[Any]) -> Any:
        import pandas

        if not type.children and (self.find_arrow_type(type) or "TIME" in type.kind):
            return self.convert_values(type, values)
        return pandas.Series([self.convert_element(type, value) for value in values], dtype=object)

    def convert_element(self, type: SqlType, value: Any) -> Any:
        """Inside a series, an array is a NumPy array and a struct a dictionary."""
        if value is None or not type.children:
            return value
        if type.kind == "ARRAY":
            return self.convert_field(type.children[0], value).to_numpy()
        if type.kind == "MAP":
            return {key: self.convert_element(type.children[1], item) for key, item in value.items()}
        return {name: self.convert_element(*pair) for name, *pair in zip(type.names, type.children, value)}

    def encode_series(self, series: Any, arrow_type: Any, max_bytes: int) -> bytes:
        import numpy
        import pandas
        import pyarrow

        if isinstance(series.dtype, pandas.CategoricalDtype):
            series = series.astype(series.dtype.categories.dtype)
        try:
            values = pyarrow.array(series, arrow_type, from_pandas=True)
        except (pyarrow.ArrowInvalid, pyarrow.ArrowTypeError):
            values = pyarrow.array(series, from_pandas=True).cast(arrow_type)
        if isinstance(values, pyarrow.ChunkedArray):
            values = values.combine_chunks()
        nulls = values.is_null().to_numpy(zero_copy_only=False) if values.null_count else bytes(len(values))
        if code := self.result_type.get_array_code():
            filled = values.fill_null(False if code == "B" else 0) if values.null_count else values
            return join_parts(len(values), nulls, filled.to_numpy(zero_copy_only=False).astype(code))
        _, offset_buffer, data = values.buffers()
        offsets = numpy.frombuffer(offset_buffer, "i")[values.offset : values.offset + len(values) + 1]
        count = count_fitting_rows(offsets - offsets[0], max_bytes)
        strings = memoryview(data or b"")[offsets[0] : offsets[count]]
        return join_parts(count, nulls[:count], offsets[: count + 1] - offsets[0], strings)


def define_function(request: Reader) -> RowFunction:
    must_be_stateless = request.read_integer()
    types = []
    for _ in range(request.read_integer()):
        types.append(request.read_type())
        request.read_integer()  # Only a JVM needs to know the constants.
    request.read_integer()
    result_type, eval_type, version = request.read_type(), request.read_integer(), request.read_string()
    if version != "{}.{}".format(*sys.version_info):
        raise Refusal(
            f"The client has Python {version}, but the workers have {sys.version.split()[0]} in {sys.executable}."
            " Set 'cluster up --python'"
        )
    function = pickle.loads(request.view[request.position :])[0]
    function_class = PandasFunction if eval_type == SCALAR_PANDAS else RowFunction
    defined = function_class(function, types, result_type, eval_type == ROW)
    if must_be_stateless:
        defined.state_check = StateCheck(function, bytes(request.view[request.position :]))
    return defined


def exit_if_out_of_memory(code: object, offset: int, error: BaseException) -> None:
    """Sees every exception, because a function that catches this one could return a wrong result."""
    if (
        isinstance(error, MemoryError)
        or (isinstance(error, OSError) and error.errno == errno.ENOMEM)
        or (isinstance(error, ImportError | OSError) and "failed to map segment" in str(error))
        or (isinstance(error, RuntimeError) and "can't start new thread" in str(error))
    ):
        os.write(2, b"MemoryError\n")
        faulthandler.dump_traceback(all_threads=False)
        os._exit(OUT_OF_MEMORY_STATUS)


def prepare_process(needs_pandas: bool) -> None:
    if not hasattr(sys, "monitoring"):
        raise Refusal(f"The workers need Python 3.12 or later, but {sys.executable} is older")
    try:
        import pyspark.sql.types  # noqa: F401

        if needs_pandas:
            import pandas  # noqa: F401
            import pyarrow

            pyarrow.set_cpu_count(1)
            pyarrow.array([0, None]).fill_null(0).to_pandas()
    except ModuleNotFoundError as error:
        raise Refusal(f"{sys.executable} on the workers lacks {error.name}. Set 'cluster up --python'") from error
    tool_id = 4
    if sys.monitoring.get_tool(tool_id) is None:
        sys.monitoring.use_tool_id(tool_id, "willow")
        sys.monitoring.register_callback(tool_id, sys.monitoring.events.RAISE, exit_if_out_of_memory)
        sys.monitoring.set_events(tool_id, sys.monitoring.events.RAISE)


def handle_request(kind: int, request: Reader, functions: dict[int, RowFunction]) -> bytes:
    function_id, row_count, max_bytes = request.read_integer(), request.read_integer(), request.read_integer(8)
    if kind == CALL:
        function = functions[function_id]
        batch = Batch([request.read_column(type) for type in function.types], row_count, max_bytes)
        return (
            function.state_check.evaluate_batch(function, batch) if function.state_check else function.evaluate(batch)
        )
    if kind == PREPARE:
        prepare_process(row_count == 1)
    elif kind == DEFINE:
        functions[function_id] = define_function(request)
    elif state_check := functions.pop(function_id).state_check:
        state_check.check_state()
    return b""


def describe_failure(error: BaseException) -> str:
    """Puts the exception first, where a shortened message keeps it."""
    frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename != __file__]
    return "".join(traceback.format_exception_only(error) + traceback.format_list(frames))


def main() -> None:
    # A function may use the standard streams.
    requests, replies = os.fdopen(os.dup(0), "rb"), os.fdopen(os.dup(1), "wb", buffering=1 << 16)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    faulthandler.enable()
    faulthandler.register(signal.SIGTERM, chain=True)
    functions: dict[int, RowFunction] = {}
    while len(header := requests.read(8)) == 8:
        kind, length = struct.unpack("<ii", header)
        try:
            status, reply = SUCCESS, handle_request(kind, Reader(requests.read(length)), functions)
        except BaseException as error:
            status = REFUSAL if isinstance(error, Refusal) else FAILURE
            text = (str(error) if status == REFUSAL else describe_failure(error)).encode("utf-8", "replace")
            reply = struct.pack("<i", len(text)) + text
        replies.write(struct.pack("<ii", status, len(reply)))
        replies.write(reply)
        replies.flush()
    # A function may have started threads.
    os._exit(0)


if __name__ == "__main__":
    main()
