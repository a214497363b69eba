import re
from collections.abc import Callable, Mapping
from decimal import Decimal
from functools import partial
from typing import Any

import agate
from dbt.adapters.base import BaseRelation, Column, available
from dbt.adapters.braid.connections import BraidConnectionManager, logger
from dbt.adapters.braid.hooks import Model, path_of
from dbt.adapters.sql import SQLAdapter
from dbt_common.exceptions import DbtRuntimeError


class BraidColumn(Column):
    """A column has DuckDB's name for its type where Postgres lacks that type, and dbt knows only Postgres's names, without a precision."""

    def is_integer(self) -> bool:
        return super().is_integer() or self.dtype.lower() in ("tinyint", "utinyint", "usmallint", "uinteger")

    def is_numeric(self) -> bool:
        return re.fullmatch(r"u?hugeint|ubigint|bignum|(?:numeric|decimal)(?:\([\d, ]+\))?", self.dtype.lower()) is not None


class BraidAdapter(SQLAdapter):
    ConnectionManager = BraidConnectionManager
    Column = BraidColumn

    @classmethod
    def date_function(cls):
        return "now()"

    @classmethod
    def convert_integer_type(cls, agate_table, col_idx):
        return "bigint"

    @classmethod
    def convert_number_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        """dbt takes every column of whole numbers for an integer, however long they are, and any other for a double, which rounds long ones."""
        values = agate_table.columns[col_idx].values_without_nulls()
        if (guess := super().convert_number_type(agate_table, col_idx)) != "integer":
            return guess if all(abs(value) < 10**12 or Decimal(repr(float(value))) == value for value in values) else "numeric"
        fitting = (name for name, bits in [("integer", 31), ("bigint", 63), ("hugeint", 127)] if all(-(2**bits) <= value < 2**bits for value in values))
        return next(fitting, "bignum")

    @classmethod
    def convert_datetime_type(cls, agate_table, col_idx):
        has_offsets = any(value.utcoffset() is not None for value in agate_table.columns[col_idx].values_without_nulls())
        return "timestamp with time zone" if has_offsets else "timestamp without time zone"

    @available
    def valid_incremental_strategies(self) -> list[str]:
        return ["append", "delete+insert", "merge", "insert_overwrite", "microbatch"]

    def pre_model_hook(self, config: Mapping[str, Any]) -> list[str]:
        """Gives the model's jobs its priority and deadline."""
        given = {name: value for name in ("priority", "deadline") if (value := config.get(name, config.get("meta", {}).get(name))) is not None}
        for name, value in given.items():
            self.execute(f"set braid.{name} = {literal(value)}")
        return list(given)

    def post_model_hook(self, config: Mapping[str, Any], context: list[str]) -> None:
        if context:
            self.connections.end_session()

    @available
    def contract_breaches(self, declared: Mapping[str, Mapping[str, Any]], found: list[BraidColumn]) -> list[str]:
        """Compares a query's columns with its contract's, by name and exact type."""
        types = {self.fold(column.name): column.dtype for column in found}
        breaches = []
        for column in declared.values():
            name, wanted = column["name"], column.get("data_type")
            if (has := types.pop(self.fold(name), None)) is None or not wanted:
                breaches.append(f"{name} is missing from the query" if has is None else f"{name} has no data_type in the contract")
                continue
            wanted, has, _ = self.types_to_hold(self.Column.translate_type(wanted), has)
            if wanted != has:
                breaches.append(f"{name} is {has} in the query, and {wanted} in the contract")
        return breaches + [f"{name} is missing from the contract" for name in types]

    @available
    def undeclared_types(self, declared: Mapping[str, Mapping[str, Any]], found: list[BraidColumn]) -> dict[str, str]:
        """Gives the contract's type for each of its columns that a table lacks, or has with another type."""
        types, wanted = {self.fold(column.name): column.dtype for column in found}, {}
        for column in declared.values():
            if type_ := column.get("data_type"):  # contract_breaches reports one that has none
                has = types.get(self.fold(column["name"]))
                own, had, _ = self.types_to_hold(self.Column.translate_type(type_), has or "integer")
                if has is None or own != had:
                    wanted[column["name"]] = own
        return wanted

    @available
    def with_model(self, relation: BaseRelation, state: str, put_off: list[str], caller: Callable[[], str]) -> str:
        """Runs the body of a call block with a model in one of the states of hooks.Model."""
        with self.connections.running_hooks_of(Model(relation, state, put_off)):
            return caller()

    @available
    def publish_after(
        self, relation: BaseRelation, query: str, put_off: list[str], publish: list[Any], stage: list[Any] | None = None,
        *, caller: Callable[[], str],
    ) -> str:
        """Runs a model's post-hooks, which are the body of a call block, and publishes it after them, or before the first
        that changes a source of the query. publish and stage are each a macro and its arguments. Without stage, it is staged."""
        model = Model(relation, "hidden" if stage else "staged", put_off, partial(*stage) if stage else None, partial(*publish))
        model.sources = self._sources_of(query, model) if query else []
        with self.connections.running_hooks_of(model):
            printed = caller()
        if model.state != "published":
            partial(*publish)()
        return printed

    def _sources_of(self, query: str, model: Model) -> list[str] | None:
        try:
            _, plan = self.execute(f"explain {query}", fetch=True)
        except DbtRuntimeError as error:  # the query may need its header's local settings
            logger.debug(f"the sources of {model.relation} are not known: {error}")
            return None
        read = [found[1] for (line,) in plan if (found := PLAN_READS.fullmatch(line or ""))]
        own = path_of(str(model.relation))
        return [name for name in read if ["public", *path_of(name)][-2:] != own]

    @available
    def standing_for(self, relation: BaseRelation) -> BaseRelation:
        """Gives the name under which the catalog has a relation's present columns."""
        if not (model := self.connections.model) or not model.is_named(relation):
            return relation
        self.connections.stage_if_hidden()
        return self.staged(relation) if model.state == "staged" else relation

    @available
    def staged(self, relation: BaseRelation) -> BaseRelation:
        return relation.incorporate(path={"identifier": f"{relation.identifier}__dbt_staged"})

    @available
    def text_keeps_its_value(self, text: str, type_: str) -> str:
        """Gives a condition that holds if a cast loses nothing of a text. The result may be spelled otherwise."""
        cast = f"cast({text} as {type_})"
        if re.fullmatch(r"BOOLEAN|UUID|JSON|INTERVAL|BLOB|ENUM\(.*\)", type_):  # the cast itself fails otherwise
            return f"{cast} is not null"
        if re.fullmatch(r"DATE|TIMESTAMP(?:TZ)?(?:_\w+| WITH TIME ZONE)?", type_):
            places = 9 if type_.endswith("_NS") else 6
            return f"cast({cast} as timestamptz) = cast({text} as timestamptz) and not regexp_matches({text}, '\\.\\d{{{places}}}0*[1-9]')"
        if type_ == "TIME":
            return f"{cast} is not null and regexp_full_match(trim({text}), '[\\d:]+(\\.\\d{{1,6}}0*)?')"
        if re.fullmatch(r"FLOAT|DOUBLE|DECIMAL\(\d+,\d+\)", type_):  # a cast keeps the magnitude, so these are all that can change
            essence = "trim(regexp_replace({}, '[eE].*|\\D', '', 'g'), '0')"
        elif type_.endswith(("]", ")")):
            essence = """regexp_replace({}, '[\\s''"]|\\.0+\\b', '', 'g')"""
        else:  # a column that began with only NULLs is an integer, and its texts may be codes such as 007
            essence = "{}"
        return f"{essence.format(f'cast({cast} as varchar)')} = {essence.format(text)}"

    @available
    def tidy_up(self, statement: str) -> None:
        """Runs a statement whose failure must not fail a model, since that has been published."""
        self._clear_away([statement])

    @available
    def fold(self, name: str) -> str:
        """Names that differ only in the case of ASCII letters are one name to DuckDB, though dbt compares them exactly."""
        return name.encode().lower().decode()

    @available
    def columns_not_in(self, columns: list[BraidColumn], others: list[BraidColumn]) -> list[BraidColumn]:
        known = {self.fold(other.name) for other in others}
        return [column for column in columns if self.fold(column.name) not in known]

    @available.parse_list
    def get_missing_columns(self, from_relation: BaseRelation, to_relation: BaseRelation) -> list[BraidColumn]:
        return self.columns_not_in(self.get_columns_in_relation(from_relation), self.get_columns_in_relation(to_relation))

    @available
    def types_to_hold(self, stored: str, new: str) -> tuple[str, str, str]:
        """Gives DuckDB's names for a table's type, for that of its new rows, and for the one that the table should have for both."""
        both = f"select cast(null as {stored}) as value union all select cast(null as {new})"
        _, answer = self.execute(f"select typeof(cast(null as {stored})), typeof(cast(null as {new})), typeof(value) from ({both}) limit 1", fetch=True)
        had, comes, holds = answer[0]
        return had, comes, holds if any(family.fullmatch(had) and family.fullmatch(holds) for family in FAMILIES) else had

    @available
    def again_if_types_change(self, caller: Callable[[], str]) -> str:
        """Runs the body of a call block, and again if its statement finds that a source has widened meanwhile."""
        connection = self.connections.get_thread_connection()
        settings = connection.handle.settings
        for _ in range(MOST_WIDENINGS):
            try:
                return caller()
            except DbtRuntimeError as error:
                if not TYPES_CHANGED.search(str(error)):
                    raise
                self.connections.end_session()
                connection.handle.settings = settings  # the next session needs what the hooks had set
        return caller()

    @available
    def undo_on_failure(self, statements, caller):
        """Runs the body of a call block, and the statements if that fails. Jinja cannot catch an error."""
        try:
            return caller()
        except Exception:
            # A hook may have left a transaction open, or a setting that would stop these.
            self.connections.end_session()
            self._clear_away(list(statements))
            raise

    def _clear_away(self, statements):
        try:
            while statements:
                self.execute(statements[0])
                del statements[0]
        except DbtRuntimeError as error:
            logger.error(f"what a model has left could not be cleared away ({error}); its next run does that, as does: {'; '.join(map(str.strip, statements))}")

    @available
    def typed_time(self, expression: object) -> str:
        """dbt's macros take a quoted date or NULL for a time, and DuckDB's functions cannot tell which type those have."""
        text = str(expression).strip()
        if not UNTYPED.fullmatch(text):
            return f"({text})"
        return f"cast({text} as {'timestamptz' if any(AFTER_TIME.findall(text)) else 'timestamp'})"

    @available
    def seed_query(self, seed, column_types):
        """Gives a query for a seed's rows, so that one statement replaces them."""
        names = [self.quote(name.replace('"', '""')) for name in seed.column_names]
        types, values = zip(*(
            self._exact_column(name, column_types.get(name) or self.convert_type(seed, i), [row[i] for row in seed.rows])
            for i, name in enumerate(seed.column_names)
        ))
        columns = ", ".join(f"cast({name} as {type_}) as {name}" for name, type_ in zip(names, types))
        rows = ",\n".join("(" + ", ".join(map(literal, row)) + ")" for row in list(zip(*values)) or [[None] * len(names)])
        return f"select {columns} from (values\n{rows}\n) as seed({', '.join(names)})" + ("" if seed.rows else " where false")

    def _exact_column(self, column, type_, values):
        """A type has many spellings, so the node is asked for its own."""
        _, answer = self.execute(f"select typeof(cast(null as {type_}))", fetch=True)
        return exact_column(column, type_, answer[0][0], values)


PLAN_READS = re.compile(r"  read +(.+)")
MOST_WIDENINGS, TYPES_CHANGED = 5, re.compile("when this statement was sent, and is now|has other types than when it was created")
# A column widens only within one of these. So nothing becomes text or gains a time zone, and a decimal stays exact.
FAMILIES = [re.compile(names, re.DOTALL) for names in (
    r"\w*INT|U?INTEGER|FLOAT|DOUBLE", r"\w*INT|U?INTEGER|DECIMAL\(\d+,\d+\)", r"DATE|TIMESTAMP(?:_\w+)?", r"TIMESTAMP WITH TIME ZONE|TIMESTAMPTZ_NS",
    r"STRUCT\(.*\)", r"MAP\(.*\)", r".*\]",
)]
NUMBER = re.compile(r"(?:\d[\d_]*\.?[\d_]*|\.\d[\d_]*)(?:[eE][+-]?\d{1,3})?")
EXPONENTIAL = re.compile(r"(?<![\w.])(?:\d+\.?\d*|\.\d+)[eE][+-]?\d{1,3}(?![\w.])")
# This finds the integers and decimals in a type as DuckDB spells it, and a decimal's places.
ROUNDING = re.compile(r"\b(?:U?(?:TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|BIGNUM|DECIMAL\(\d+,(\d+)\))(?=[\[,)]|$)")
ZONELESS = re.compile(r"\bTIME(?:STAMP)?(?:_\w+)?(?=[\[,)]|$)")
# This finds what follows each time of day, up to the end of its value in a list, a struct or a map.
AFTER_TIME = re.compile(r"""\d:[\d:.]*\s*([^,=\]})'"]*)""")
NO_SHIFT = re.compile(r"(?:Z|(?:Etc/)?(?:UTC|GMT)|[+-][0:]+)?\s*", re.IGNORECASE)
# DuckDB and Postgres read abbreviations differently: BST is Bangladesh's in one and Britain's in the other, and UTC+2 has opposite signs.
PLAIN_ZONE = re.compile(r"(?:Z|UTC|GMT|[+-][\d:]+|\w+/\S+)?\s*", re.IGNORECASE)
UNTYPED = re.compile(r"'[^']*'|null", re.IGNORECASE)
HEX_BYTES = re.compile(r"\\x(?:[0-9a-fA-F]{2})*")
LONG_HEX = re.compile(r"\\x[0-9a-fA-F]{3}")


def exact_column(column, type_, spelled, values):
    """Gives a type and values with which a seed's numbers stay as they are, or refuses them. DuckDB's cast would round them, its
    numeric has three places where Postgres's has any number, and its float has four bytes where Postgres's has eight.
    The cast would also drop a time's offset, and take only the first two digits of Postgres's \\x00ff for a byte."""
    if spelled == "BLOB":
        return type_, [re.sub("(..)", r"\\x\1", value[2:]) if HEX_BYTES.fullmatch(str(value)) else value for value in values]
    if re.search(r"\bBLOB\b", spelled) and (run := next(filter(LONG_HEX.search, map(str, values)), None)):
        raise DbtRuntimeError(f"{run} in the column {column} would be misread by its type, {type_}; write \\x before each byte, as in \\x00\\xff")
    if ZONELESS.search(spelled) and (shifted := with_other_zone(values, NO_SHIFT)):
        raise DbtRuntimeError(
            f"{shifted} in the column {column} would lose its offset, or whatever else follows its time, in its type, {type_}; "
            "write the time alone, on a 24-hour clock, or give the column a type with a time zone in column_types"
        )
    if "WITH TIME ZONE" in spelled and (vague := with_other_zone(values, PLAIN_ZONE)):
        raise DbtRuntimeError(f"{vague} in the column {column} has an ambiguous time zone; write an offset such as +01, or a name such as Europe/London")
    element, bracket, rest = spelled.partition("[")
    if element == "FLOAT" and re.fullmatch(r"float\b[^(]*", type_.lower().strip()):
        return "double" + bracket + rest, values
    scales = [int(scale or 0) for scale in ROUNDING.findall(spelled)]
    if not scales:
        return type_, values
    decimal = element.startswith("DECIMAL")
    if decimal:  # DuckDB cuts a number's digits to the type's width before it applies an exponent
        values = [None if value is None else EXPONENTIAL.sub(lambda number: format(Decimal(number[0]), "f"), str(value)) for value in values]
    numbers = [number.replace("_", "") for value in values if value is not None for number in NUMBER.findall(str(value))]
    finest = max(numbers, key=places, default="0")
    if decimal and "(" not in type_:
        whole, scale = max([15, *(Decimal(number).adjusted() + 1 for number in numbers)]), max(3, places(finest))  # at least DuckDB's own
        return f"decimal({min(38, whole + scale)}, {scale}){bracket}{rest}", values
    if places(finest) > min(scales):
        raise DbtRuntimeError(f"{finest} in the column {column} would be rounded by its type, {type_}; correct the value, or give the column a wider type in column_types")
    return type_, values


def with_other_zone(values: list[object], allowed: re.Pattern[str]) -> str | None:
    """Finds a value in which a time is followed by anything else than is allowed. DuckDB's cast may drop or misread any word, even PM."""
    return next((text for text in map(str, values) if not all(map(allowed.fullmatch, AFTER_TIME.findall(text)))), None)


def places(number):
    _, digits, exponent = Decimal(number).as_tuple()
    significant = "".join(map(str, digits)).rstrip("0")
    return max(0, len(significant) - len(digits) - exponent) if significant else 0


def literal(value):
    """Every value is written as text, so that only the column's cast decides how it is read."""
    return "null" if value is None else "'" + str(value).replace("'", "''") + "'"
