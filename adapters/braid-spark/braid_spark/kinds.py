"""Gives each expression the type that it has in Spark, as far as its translation depends on that."""

from collections.abc import Iterable, Mapping

from sqlglot import exp
from sqlglot.optimizer.scope import Scope, traverse_scope

from .functions import Untranslatable, form_of

__all__ = ["Types", "Untranslatable", "kind"]

T = exp.DataType
KINDS = {
    "int": T.INTEGER_TYPES, "float": T.FLOAT_TYPES, "decimal": {T.Type.DECIMAL}, "text": T.TEXT_TYPES | {T.Type.JSON, T.Type.UUID}, "bool": {T.Type.BOOLEAN},
    "date": {T.Type.DATE}, "timestamp": T.TEMPORAL_TYPES - {T.Type.TIME, T.Type.TIMETZ}, "array": {T.Type.ARRAY}, "map": {T.Type.MAP},
    "struct": {T.Type.STRUCT}, "interval": {T.Type.INTERVAL}, "binary": {T.Type.BINARY, T.Type.VARBINARY, T.Type.BLOB}, "null": {T.Type.NULL},
}
EXAMPLES = {"int": "bigint", "float": "double", "bool": "boolean"}
# Of two kinds in one place, Spark takes the later.
WIDENING = ["null", "text", "int", "decimal", "float", "date", "timestamp"]


def kind(of: exp.Expr) -> str:
    typ = of if isinstance(of, T) else of.meta.get("type")
    return next((name for name, types in KINDS.items() if typ and typ.this in types), "unknown")


def named(name: str) -> T:
    return T.build(EXAMPLES.get(name, name), dialect="duckdb")


def widest(types: Iterable[T]) -> T:
    return max(types, key=lambda typ: WIDENING.index(kind(typ)) if kind(typ) in WIDENING else len(WIDENING), default=named("null"))


def inside(typ: T, place: int = -1) -> T:
    return typ.expressions[place] if kind(typ) in ("array", "map") and typ.expressions else named("unknown")


class Types:
    def __init__(self, query: exp.Expr, schema: Mapping[str, Mapping[str, str]]) -> None:
        self.query, self.schema = query, schema
        self.scopes = {id(scope.expression): scope for scope in traverse_scope(query)}

    def annotate(self) -> None:
        for node in self.query.walk():
            self.of(node)

    def of(self, node: exp.Expr) -> T:
        if "type" not in node.meta:
            node.meta["type"] = named("null")  # for a recursive WITH, which meets itself
            node.meta["type"] = self.infer(node)
        return node.meta["type"]

    def infer(self, node: exp.Expr) -> T:
        match node:
            case exp.Column():
                return self.column(node)
            case exp.Identifier():
                return self.parameter(node)
            case exp.Literal():
                return named("text" if node.is_string else "float" if "e" in node.name.lower() else "decimal" if "." in node.name else "int")
            case exp.Cast():
                return node.to
            case exp.Anonymous():
                return self.call(node)
            case exp.Predicate() | exp.Connector() | exp.Not() | exp.Boolean() | exp.Escape():
                return named("bool")
            case exp.Alias() | exp.Paren() | exp.Neg() | exp.Window() | exp.Filter() | exp.IgnoreNulls() | exp.Lambda() if node.this:
                return self.of(node.this)
            case exp.Distinct() if node.expressions:
                return self.of(node.expressions[0])
            case exp.Query():
                return self.output(node, 0)
            case exp.Case():
                return widest(self.of(value) for value in [*(when.args["true"] for when in node.args["ifs"]), node.args.get("default")] if value)
            case exp.Bracket() | exp.Explode():
                return inside(self.of(node.this))
            case exp.Dot():
                fields = self.of(node.this).expressions
                return next((field.args["kind"] for field in fields if isinstance(field, exp.ColumnDef) and field.name.lower() == node.name.lower()), named("unknown"))
            case exp.Binary():
                return self.arithmetic(node)
        constants: dict[type, str] = {exp.Null: "null", exp.Interval: "interval", exp.CurrentDate: "date", exp.CurrentTimestamp: "timestamp", exp.BitwiseNot: "int"}
        return named(constants.get(type(node), "unknown"))

    def arithmetic(self, node: exp.Binary) -> T:
        sides = [self.of(node.left), self.of(node.right)]
        kinds = [kind(side) for side in sides]
        if "interval" in kinds and "date" in kinds:  # a date stays one if whole days are added
            units = [interval.text("unit").upper().rstrip("S") for interval in node.find_all(exp.Interval)]
            return named("date" if units and set(units) <= {"DAY", "WEEK", "MONTH", "YEAR"} else "timestamp")
        if "interval" in kinds:
            return named("timestamp" if "timestamp" in kinds else "interval")
        result = widest(sides)
        return named("float") if isinstance(node, exp.Div) and kind(result) == "int" else result

    def call(self, node: exp.Anonymous) -> T:
        types = [self.of(argument) for argument in node.expressions]
        gives = form_of(node, [kind(typ) for typ in types]).gives
        if gives == "struct":
            fields = [exp.ColumnDef(this=exp.to_identifier(name.name), kind=typ) for name, typ in zip(node.expressions[::2], types[1::2])]
            return T(this=T.Type.STRUCT, expressions=fields, nested=True)
        if gives == "map":
            return T(this=T.Type.MAP, expressions=[widest(types[::2]), widest(types[1::2])], nested=True)
        base = gives.removesuffix("[]")
        if base in ("key", "element"):
            typ = inside(types[0], 0 if base == "key" else -1)
        elif base[0].isdigit():  # the widest of the arguments from this one on, or of just this one
            typ = widest(types[int(base[0]) :]) if base.endswith(":") else types[int(base)]
        else:
            typ = named(base)
        return T(this=T.Type.ARRAY, expressions=[typ.copy()], nested=True) if base != gives else typ

    def parameter(self, name: exp.Identifier) -> T:
        """That of a lambda is an element of the call's first argument."""
        function = name.find_ancestor(exp.Lambda)
        while function and name.name not in [parameter.name for parameter in function.expressions]:
            function = function.find_ancestor(exp.Lambda)
        return inside(self.of(function.parent.expressions[0])) if function and function.parent else named("unknown")

    def output(self, query: exp.Expr, place: int) -> T:
        query = query.unnest()
        if isinstance(query, exp.SetOperation):
            return widest(self.output(side, place) for side in (query.left, query.right))
        if isinstance(query, exp.Values):
            return widest(self.of(row.expressions[place]) for row in query.expressions)
        if isinstance(query, exp.Lateral) and isinstance(query.this, exp.Explode):
            source = self.of(query.this.this)
            types = [named("int")] * isinstance(query.this, exp.Posexplode) + [inside(source, 0)] * (kind(source) == "map") + [inside(source)]
            return types[min(place, len(types) - 1)]
        if isinstance(query, exp.Lateral):
            return self.output(query.this, place)
        return self.of(query.selects[place]) if isinstance(query, exp.Select) else named("unknown")

    def column(self, column: exp.Column) -> T:
        around: exp.Expr | None = column
        while around := around and around.parent:
            scope = self.scopes.get(id(around))
            if scope and not column.table and isinstance(around, exp.Query) and column.name in around.named_selects:
                return self.output(around, around.named_selects.index(column.name))
            source = scope and scope.sources.get(column.table)
            if isinstance(source, exp.Table) and source.name in self.schema:
                return T.build(self.schema[source.name].get(column.name, "unknown"), dialect="duckdb", udt=True)
            if isinstance(source, Scope):
                names = source.outer_columns or source.expression.alias_column_names or source.expression.named_selects  # type: ignore[attr-defined]
                return self.output(source.expression, names.index(column.name)) if column.name in names else named("unknown")
        return named("unknown")
