"""Prints a typed Spark query as SQL for braid."""

import re
from collections.abc import Sequence

from sqlglot import exp
from sqlglot.generators.duckdb import DuckDBGenerator

from . import literals
from .functions import Untranslatable, form_of
from .kinds import WIDENING, kind

NUMBERS = ("int", "decimal", "float")
TYPES = {"int": "BIGINT", "float": "DOUBLE", "text": "VARCHAR", "date": "DATE", "timestamp": "TIMESTAMP"}
COMPARISONS = {exp.EQ: "=", exp.NEQ: "<>", exp.GT: ">", exp.GTE: ">=", exp.LT: "<", exp.LTE: "<=", exp.NullSafeEQ: "IS NOT DISTINCT FROM", exp.NullSafeNEQ: "IS DISTINCT FROM"}
OPERATORS = {exp.Add: "+", exp.Sub: "-", exp.Mul: "*", exp.Div: "/", exp.Mod: "%"}
WRAPPERS = (exp.Window, exp.Filter, exp.IgnoreNulls)
# A hole stands for a call inside its FILTER and OVER while those are printed. No SQL has a NUL.
HOLE = "\0"


class Writer(DuckDBGenerator):
    def sql(self, expression: str | exp.Expr | None, key: str | None = None, comment: bool = True) -> str:
        match node := None if key else expression:
            case exp.Anonymous() | exp.Window() | exp.Filter() | exp.IgnoreNulls() if node.arg_key != "windows" and not node.meta.get("printing"):
                return self.call(node)
            case exp.Cast():
                return self.cast(node.this, node.to, "TRY_CAST" if isinstance(node, exp.TryCast) else "CAST")
            case exp.Bracket():
                return self.element(node)
            case exp.Binary() if type(node) in COMPARISONS:
                return f"({f' {COMPARISONS[type(node)]} '.join(self.alike([node.left, node.right]))})"
            case exp.Binary() if type(node) in OPERATORS:
                return self.arithmetic(node)
            case exp.Between():
                return "({} BETWEEN {} AND {})".format(*self.alike([node.this, node.args["low"], node.args["high"]]))
            case exp.Like() | exp.ILike() if not isinstance(node.parent, exp.Escape):
                has_no_escape = node.expression.is_string and "\\" not in node.expression.name
                return super().sql(node) + ("" if has_no_escape else " ESCAPE '\\'")
            case exp.Lambda() if len(node.expressions) == 1:
                return f"lambda {self.sql(node.expressions[0])}: {self.sql(node.this)}"
            case exp.Lambda():
                raise Untranslatable("a lambda with several parameters")
            case exp.Lateral() if node.args.get("view"):
                return self.lateral_view(node)
            case exp.Explode():
                raise Untranslatable(f"{node.key} there: write LATERAL VIEW")
            case exp.SetOperation() | exp.Case() | exp.In():
                refuse_mixed_kinds(node)
        return super().sql(expression, key, comment)

    def preprocess(self, expression: exp.Expr) -> exp.Expr:
        for generator in list(expression.find_all(exp.Explode)):
            if isinstance(generator.parent, exp.Alias) and type(generator) is exp.Explode and kind(generator.this) == "array":
                generator.replace(exp.var(f"unnest({self.sql(generator.this)})"))
        return super().preprocess(expression)

    def operand(self, node: exp.Expr) -> str:
        is_whole = isinstance(node, (exp.Column, exp.Literal, exp.Paren, exp.Identifier, exp.Anonymous, exp.Distinct, exp.Star, exp.Lambda, exp.Null, exp.Subquery, exp.Cast))
        return self.sql(node, comment=False) if is_whole else f"({self.sql(node, comment=False)})"

    def call(self, outermost: exp.Expr) -> str:
        node, ignores_nulls, suffix = outermost, False, ""
        while isinstance(node, WRAPPERS):
            if isinstance(node, exp.IgnoreNulls):
                ignores_nulls = True
            else:
                wrapper = node.copy()
                wrapper.set("this", exp.var(HOLE))
                wrapper.meta["printing"] = True
                suffix = self.sql(wrapper, comment=False).removeprefix(HOLE) + suffix
            node = node.this
        if not isinstance(node, exp.Anonymous):
            raise Untranslatable(f"{node.sql('spark')} with OVER or FILTER")
        arguments, distinct = node.expressions, ""
        if arguments and isinstance(arguments[0], exp.Distinct):
            arguments, distinct = arguments[0].expressions + arguments[1:], "DISTINCT "
        form = form_of(node, [kind(argument) for argument in arguments])
        if "{:" in form.sql and len(arguments) == 2:
            ignores_nulls = constant(arguments[1]) == "true"
        if ignores_nulls and ":nulls" not in form.sql or (suffix or distinct) and "@" not in form.sql:
            raise Untranslatable(f"{node.name} with DISTINCT, FILTER, OVER or IGNORE NULLS")
        is_window = isinstance(outermost, exp.Window)

        def fill(found: re.Match[str]) -> str:
            place, how = found[1], found[2]
            if found[0] == "@":
                return suffix
            if not place:  # first or last
                return f"{how}_value" if is_window else "any_value" if ignores_nulls else how
            if how == "nulls":
                return self.operand(arguments[int(place)]) + " IGNORE NULLS" * (ignores_nulls and is_window)
            text = self.arguments(arguments, how) if place == "*" else self.argument(arguments, int(place), how)
            return distinct + text if place in "0*" and "(DISTINCT" not in form.sql else text

        return re.sub(r"\{([\d*]?)(?::(\w+))?\}|@", fill, form.sql)

    def argument(self, arguments: Sequence[exp.Expr], place: int, how: str | None) -> str:
        node = arguments[place]
        if how in TYPES:
            return self.convert(node, how)
        if how in literals.TRANSLATIONS:
            return self.sql(exp.Literal.string(literals.TRANSLATIONS[how](constant(node))))
        if how == "alike":
            return self.alike(arguments[1:])[place - 1]
        if how in ("places", "sha") and not re.fullmatch(r"1?\d" if how == "places" else "256", constant(node)):
            raise Untranslatable(f"{node.parent.sql('spark') if node.parent else how}, for its last argument")
        sql = self.operand(node)
        if how == "count" and not node.is_int:
            return f"CASE WHEN {sql} < 0 THEN 0 ELSE {sql} END"
        return "0" if how == "count" and isinstance(node, exp.Neg) else f"CASE WHEN {sql} THEN 1 END" if how == "true" else sql

    def arguments(self, nodes: Sequence[exp.Expr], how: str | None) -> str:
        each = [self.operand(node) for node in nodes]
        present = " AND ".join(f"{sql} IS NOT NULL" for sql in each)
        match how:
            case "alike":
                each = self.alike(nodes)
            case "text" | "joined":
                return (", " if how == "text" else " || ").join(self.convert(node, "text") for node in nodes)
            case "present":
                return present
            case "row":  # Spark counts no row that has a NULL
                return f"CASE WHEN {present} THEN row({', '.join(each)}) END"
            case "fields":
                each = [f"{exp.to_identifier(constant(name), quoted=True).sql()} := {value}" for name, value in zip(nodes[::2], each[1::2])]
            case "entries":
                return "{" + ", ".join(f"{key}: {value}" for key, value in zip(each[::2], each[1::2])) + "}"
        return ", ".join(each)

    def alike(self, nodes: Sequence[exp.Expr]) -> list[str]:
        """Converts text to the kind of the values beside it, as Spark does. A literal date stays as it is, so that braid prunes by it."""
        others = [each for each in map(kind, nodes) if each in WIDENING[2:]]
        if not others:
            return [self.operand(node) for node in nodes]
        to = max(others, key=WIDENING.index).replace("decimal", "float")
        return [self.convert(node, to) if kind(node) == "text" and not (node.is_string and to in ("date", "timestamp")) else self.operand(node) for node in nodes]

    def arithmetic(self, node: exp.Binary) -> str:
        kinds, operator = {kind(node.left), kind(node.right)} - {"null"}, OPERATORS[type(node)]
        left, right = self.operand(node.left), self.operand(node.right)
        if kinds <= set(NUMBERS):
            if operator in "/%" and not (node.right.is_number and node.right.to_py()):
                right = f"nullif({right}, 0)"
            return f"{left} {operator} {right}"
        if kinds == {"date", "int"} and operator in "+-":
            return f"{left} {operator} CAST({right} AS INTEGER)" if kind(node.left) == "date" else f"CAST({left} AS INTEGER) + {right}"
        if "interval" in kinds and kinds <= {"interval", "date", "timestamp"} and operator in "+-":
            return f"CAST({left} {operator} {right} AS DATE)" if kind(node) == "date" else f"{left} {operator} {right}"
        raise Untranslatable(f"{kind(node.left)} {operator} {kind(node.right)}, in {node.sql('spark')[:60]}: cast the operands, or use datediff or timestampdiff")

    def convert(self, node: exp.Expr, to: str) -> str:
        is_exact = kind(node) == to and (to not in ("timestamp", "text") or node.meta["type"].is_type("timestamp", "timestampntz", "text", "varchar"))
        return self.operand(node) if is_exact and not isinstance(node, exp.CurrentTimestamp) else self.cast(node, exp.DataType.build(TYPES[to], dialect="duckdb"), "CAST")

    def cast(self, node: exp.Expr, to: exp.DataType, verb: str) -> str:
        sql, source, target = self.operand(node), kind(node), kind(to)
        typ = {"text": "VARCHAR", "timestamp": "TIMESTAMP"}.get(target) or ("DECIMAL(10, 0)" if target == "decimal" and not to.expressions else self.sql(to))
        match source, target:
            case "float" | "decimal", "int":
                sql = f"trunc({sql})"
            case "text", "int":  # DuckDB would round a fraction, which in Spark is no integer
                sql = f"regexp_replace({sql}, '[.eExXbB_]', ' and a part ')"
            case "text", "timestamp":  # which may have an offset
                sql = f"{verb}({sql} AS TIMESTAMPTZ)"
            case "float", "decimal":
                sql = f"CAST({sql} AS VARCHAR)"
            case "float", "text":
                return (f"CASE WHEN {sql} = 0 OR abs({sql}) >= 0.001 AND abs({sql}) < 1e7 OR {sql} IS NULL THEN CAST({sql} AS VARCHAR) "
                        "ELSE error('Spark prints such a double in its own way; cast it to a decimal first') END")
            case "timestamp", "text":
                sql = f"CAST({sql} AS TIMESTAMP)"
            case "timestamp", "int" | "float":
                sql = f"{'floor' * (target == 'int')}(epoch(CAST({sql} AS TIMESTAMPTZ)))"
            case "int" | "float" | "decimal", "timestamp":
                sql = f"to_timestamp({sql})"
            case ("null", _) | ("text", "float" | "decimal" | "date" | "bool") | ("date", "timestamp") | ("timestamp", "date") | ("int" | "decimal" | "date" | "bool", "text"):
                pass
            case "int" | "float" | "decimal" | "bool", "int" | "float" | "decimal" | "bool":
                pass
            case _ if source != target or source not in TYPES:
                raise Untranslatable(f"a cast from {source} to {target}, of {node.sql('spark')[:60]}")
        return f"{verb}({sql} AS {typ})"

    def element(self, node: exp.Bracket) -> str:
        (index,) = node.expressions
        if kind(node.this) not in ("array", "map"):
            raise Untranslatable(f"a subscript of {kind(node.this)}, in {node.sql('spark')[:60]}")
        return f"({self.sql(node.this)})[{self.operand(index)}{' + 1' * (kind(node.this) == 'array')}]"

    def lateral_view(self, node: exp.Lateral) -> str:
        generator = node.this
        if not isinstance(generator, exp.Explode) or kind(generator.this) not in ("array", "map"):
            raise Untranslatable(f"LATERAL VIEW {generator.sql('spark')[:60]}")
        source = self.operand(generator.this)
        lists = [f"map_keys({source})", f"map_values({source})"] if kind(generator.this) == "map" else [source]
        if isinstance(generator, exp.Posexplode):
            lists.insert(0, f"range(len({lists[0]}))")
        if node.args.get("outer"):
            lists = [f"CASE WHEN len({each}) > 0 THEN {each} ELSE [NULL] END" for each in lists]
        if len(lists) != len(node.alias_column_names):
            raise Untranslatable(f"LATERAL VIEW without a name for each of its {len(lists)} columns")
        return f"CROSS JOIN LATERAL (SELECT {', '.join(f'unnest({each})' for each in lists)}) AS {self.sql(node.args['alias'])}"


def constant(node: exp.Expr) -> str:
    if isinstance(node, exp.Boolean):
        return str(node.this).lower()
    if not isinstance(node, exp.Literal):
        raise Untranslatable(f"{(node.parent or node).sql('spark')[:60]}, since {node.sql('spark')[:30]} is not a plain constant")
    return node.name


def refuse_mixed_kinds(node: exp.SetOperation | exp.Case | exp.In) -> None:
    """Spark would make numbers or dates of the texts, and DuckDB might do the opposite."""
    groups: list[list[exp.Expr | None]]
    if isinstance(node, exp.SetOperation):
        groups = [list(pair) for pair in zip(node.left.selects, node.right.selects)]
    elif isinstance(node, exp.Case):
        groups = [[*(when.args["true"] for when in node.args["ifs"]), node.args.get("default")]]
    else:
        groups = [[node.this, node.args.get("query"), *(item for item in node.expressions if not item.is_string)]]
    for group in groups:
        kinds = {kind(value) for value in group if value}
        if "text" in kinds and kinds & set(WIDENING[2:]):
            raise Untranslatable(f"text beside numbers or dates in one {node.key.upper()}: cast one of them")
