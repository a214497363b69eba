"""Calls users' functions for braid's kernel, inside the sandbox. python.go is the other end.

A request is a header and so many bytes, and so is its answer. A request's header has the number of a function.
The first request with that number defines it, and each later one is an Arrow batch of its arguments.
"""

import importlib.util
import itertools
import json
import linecache
import os
import struct
import sys
import textwrap
import traceback
import types
from collections.abc import Callable
from typing import Any, BinaryIO, NoReturn

HEADER = struct.Struct("<II")  # a function's number or an answer's status, and a size
ANSWERED, FAILED = 0, 1
PACKAGES, FILES = "/environment/packages", "/environment/files"
NO_HANDLER = "has no handler named {}; define one, or name another in WITH (handler = '...')"


class Misuse(Exception):
    """A handler has broken a rule of braid's, so there is no traceback to show."""


class Function:
    """One user's function, whose code has been run once as a module."""

    def __init__(self, request: bytes) -> None:
        import pyarrow as pa

        stream = pa.BufferReader(request)
        self.arguments = pa.ipc.read_schema(pa.ipc.read_message(stream))
        self.result = pa.ipc.read_schema(pa.ipc.read_message(stream))
        self.type = self.result.field(0).type
        spec = json.loads(stream.read())
        self.pa, self.strict = pa, spec.get("strict", False)
        self.handler = load(spec["name"], spec["source"], spec["handler"])

    def __call__(self, request: bytes) -> Any:
        batch = self.pa.ipc.read_record_batch(self.pa.py_buffer(request), self.arguments)
        columns = batch.columns
        if self.strict and any(column.null_count for column in columns):
            values = self.without_nulls(columns)
        else:
            values = self.values(columns)
        return self.pa.RecordBatch.from_arrays([values], schema=self.result).serialize()

    def without_nulls(self, columns: list[Any]) -> Any:
        """Calls the handler on the rows that have no NULL, and gives NULL for the others."""
        import pyarrow.compute as pc

        whole = columns[0].is_valid()
        for column in columns[1:]:
            whole = pc.and_(whole, column.is_valid())
        if whole.true_count == 0:
            return self.pa.nulls(len(whole), self.type)
        places = pc.subtract(pc.cumulative_sum(whole.cast(self.pa.int32())), 1)
        return self.values([column.filter(whole) for column in columns]).take(pc.if_else(whole, places, None))

    def values(self, columns: list[Any]) -> Any:
        """Calls the handler, and gives what it returns as an array of the declared type."""
        pa, given = self.pa, self.handler(*columns)
        if isinstance(given, (str, bytes, dict, set, pa.Scalar)) or not hasattr(given, "__len__"):
            raise Misuse(f"returned {type(given).__name__} in place of an array with a value for each row")
        if len(given) != len(columns[0]):
            raise Misuse(f"returned {len(given)} values for {len(columns[0])} rows")
        try:
            if isinstance(given, pa.ChunkedArray):
                given = given.combine_chunks()
            elif not isinstance(given, pa.Array):
                given = self.as_array(given)
            if given.type == self.type:
                return given
            spelled = spelled_as(pa, given.type, self.type)
            return (given if spelled == given.type else given.view(spelled)).cast(self.type)
        except (pa.ArrowException, OverflowError, ValueError, TypeError) as error:
            raise Misuse(f"returned values that do not fit its type, {self.type}: {error}") from None

    def as_array(self, given: Any) -> Any:
        """Asked for a type, pyarrow cuts fractions off, misreads NumPy's units of time and passes over unknown keys. A cast refuses all that."""
        pa = self.pa
        if getattr(given, "ndim", 1) > 1:  # such as a model's embeddings, for a list type
            given = given.tolist() if hasattr(given, "mask") else list(given)
        kind = getattr(getattr(given, "dtype", None), "kind", "O")
        is_pandas = hasattr(given, "isna")
        if kind == "M" and not is_pandas:  # pandas has only plain units
            return numpy_times(pa, given)
        if pa.types.is_decimal(self.type) or (pa.types.is_integer(self.type) and (kind != "O" or self.type != pa.uint64())):
            return pa.array(given)
        if kind == "V":  # NumPy's records
            return pa.StructArray.from_arrays([pa.array(given[name]) for name in given.dtype.names], given.dtype.names)
        if pa.types.is_nested(self.type) or self.type == pa.uint64():
            absent = given.isna() if is_pandas else itertools.repeat(False)
            given = [None if is_absent else fitted(pa, value, self.type) for value, is_absent in zip(given, absent)]
        return pa.array(given, self.type, from_pandas=is_pandas)


def numpy_times(pa: Any, times: Any) -> Any:
    """Converts an array in any of NumPy's units, of which pyarrow reads only some rightly."""
    return pa.array(times if str(times.dtype) == "datetime64[ns]" else times.astype("datetime64[us]"))


def field_called(struct_type: Any, name: Any) -> Any:
    """Finds a field as SQL does, whatever its case."""
    for field in struct_type:
        if field.name.lower() == str(name).lower():
            return field
    raise Misuse(f"returned a struct with the field {name!r}, which its type, {struct_type}, lacks")


def fitted(pa: Any, value: Any, declared: Any) -> Any:
    """Gives a Python value that pyarrow converts to a type without loss, or refuses it."""
    if value is None or isinstance(value, pa.Scalar):
        return value
    if getattr(getattr(value, "dtype", None), "kind", "") == "M" and pa.types.is_temporal(declared):
        return numpy_times(pa, value.reshape(1)).cast(declared)[0]
    if pa.types.is_struct(declared) and isinstance(value, list):  # of names and values
        value = dict(value)
    if pa.types.is_integer(declared):
        if hasattr(value, "__float__") and value != int(value):
            raise Misuse(f"returned values that do not fit its type, {declared}: {value!r} has a fraction")
    elif pa.types.is_struct(declared) and isinstance(value, dict):
        fields = [field_called(declared, name) for name in value]
        if len({field.name for field in fields}) < len(fields):
            raise Misuse(f"returned a struct with two keys for one field: {list(value)}")
        return {field.name: fitted(pa, part, field.type) for field, part in zip(fields, value.values())}
    elif pa.types.is_struct(declared) and isinstance(value, tuple) and len(value) == len(declared):
        return tuple(fitted(pa, part, field.type) for field, part in zip(declared, value))
    elif pa.types.is_map(declared) and isinstance(value, (dict, list)):
        pairs = value.items() if isinstance(value, dict) else [(e["key"], e["value"]) if isinstance(e, dict) else e for e in value]
        return [(fitted(pa, key, declared.key_type), fitted(pa, item, declared.item_type)) for key, item in pairs]
    elif hasattr(declared, "value_type"):
        if isinstance(value, str):
            raise Misuse(f"returned values that do not fit its type, {declared}: {value!r:.40} is not a list")
        if any(test(declared.value_type) for test in (pa.types.is_integer, pa.types.is_temporal, pa.types.is_nested)):
            return [fitted(pa, item, declared.value_type) for item in value]
    return value


def spelled_as(pa: Any, own: Any, declared: Any) -> Any:
    """Gives the fields of an array's type the declared names, by which a cast matches them."""
    if pa.types.is_struct(own) and pa.types.is_struct(declared):
        matches = [(field, field_called(declared, field.name)) for field in own]
        return pa.struct([field.with_name(match.name).with_type(spelled_as(pa, field.type, match.type)) for field, match in matches])
    if pa.types.is_map(own) and pa.types.is_map(declared):
        return pa.map_(spelled_as(pa, own.key_type, declared.key_type), spelled_as(pa, own.item_type, declared.item_type))
    if hasattr(own, "value_field") and hasattr(declared, "value_field"):
        item = own.value_field.with_type(spelled_as(pa, own.value_type, declared.value_type))
        return pa.large_list(item) if pa.types.is_large_list(own) else pa.list_(item, getattr(own, "list_size", -1))
    return own


def load(name: str, source: str, handler: str) -> Callable[..., Any]:
    """Runs a function's code as a module that lies beside the environment's files."""
    module = types.ModuleType(f"braid_function_{len(sys.modules)}")
    module.__file__ = os.path.join(os.getcwd(), name + ".py")
    sys.modules[module.__name__] = module
    exec(compiled(name, source), module.__dict__)  # noqa: S102 - that is what the sandbox is for
    found: Callable[..., Any] | None = getattr(module, handler, None)
    if found is None or not callable(found):
        raise Misuse(NO_HANDLER.format(handler))
    return found


def compiled(name: str, source: str) -> types.CodeType:
    """Compiles code that may be indented as a whole, and lets tracebacks quote its lines."""
    source, shown = textwrap.dedent(source.replace("\r\n", "\n")).lstrip(" \t"), f"<function {name}>"
    linecache.cache[shown] = (len(source), None, source.splitlines(keepends=True), shown)
    return compile(source, shown, "exec")


def check(spec: dict[str, Any]) -> str:
    """Finds the faults that show without running the code."""
    try:
        code = compiled(spec["name"], spec["source"])
    except (SyntaxError, ValueError) as error:
        return "is not valid Python:\n" + "".join(traceback.format_exception_only(error))
    may_define = spec["handler"] in code.co_names or ("*",) in code.co_consts
    return "" if may_define else NO_HANDLER.format(spec["handler"])


def explain(error: BaseException) -> str:
    """Completes a sentence that begins with the function's name."""
    if isinstance(error, Misuse):
        return str(error)
    if isinstance(error, ModuleNotFoundError) and error.name == "pyarrow" and not os.path.isdir(PACKAGES):
        return "names no environment, and the node's Python has no pyarrow; run `braid environment add default`"
    trace = error.__traceback__
    while trace is not None and trace.tb_frame.f_globals is globals():
        trace = trace.tb_next
    return "failed:\n" + "".join(traceback.format_exception(type(error), error, trace)).rstrip()


def take_pipes() -> tuple[BinaryIO, BinaryIO]:
    """Leaves the user's code an empty standard input, and a standard output that goes to the log."""
    requests, answers = os.fdopen(os.dup(0), "rb", 1 << 16), os.fdopen(os.dup(1), "wb", 1 << 16)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    sys.stdout = sys.stderr
    return requests, answers


def serve() -> NoReturn:
    requests, answers = take_pipes()
    if os.path.isdir(PACKAGES):
        import site

        site.addsitedir(PACKAGES)
        sys.path.insert(0, FILES)
        os.chdir(FILES)
    # pyarrow tries to import this whenever it converts a Python value, and each search for it in vain takes as long as a cheap batch.
    if importlib.util.find_spec("dateutil") is None:
        sys.modules["dateutil"] = None  # type: ignore[assignment]
    functions: dict[int, Function] = {}
    while header := requests.read(HEADER.size):
        number, size = HEADER.unpack(header)
        request, status, answer = requests.read(size), ANSWERED, b""
        try:
            if number in functions:
                answer = functions[number](request)
            else:
                functions[number] = Function(request)
        except BaseException as error:  # noqa: BLE001 - even SystemExit is reported, with its traceback
            status, answer = FAILED, explain(error).encode(errors="replace")
        answers.write(HEADER.pack(status, len(answer)))
        answers.write(answer)
        answers.flush()
    os._exit(0)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["version"]:
            print(f"{sys.version_info.major}.{sys.version_info.minor}")
        case ["check"]:
            print(check(json.load(sys.stdin)))
        case _:
            serve()
