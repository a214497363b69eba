"""Parses Spark SQL so that each function keeps Spark's name and arguments, and refuses syntax that has not been compared with Spark."""

import re
from typing import Any

from sqlglot import exp
from sqlglot.dialects.spark import Spark
from sqlglot.parsers.spark import SparkParser
from sqlglot.tokens import TokenType

from .kinds import Untranslatable


def only(table: dict[str, Any], *names: str) -> dict[str, Any]:
    return {name: table[name] for name in names}


class SparkByName(Spark):
    class Parser(SparkParser):
        FUNCTIONS = only(SparkParser.FUNCTIONS, "EXPLODE", "POSEXPLODE")
        FUNCTION_PARSERS = only(SparkParser.FUNCTION_PARSERS, "CAST", "TRY_CAST", "EXTRACT", "POSITION", "SUBSTRING", "TRIM")
        NO_PAREN_FUNCTION_PARSERS = only(SparkParser.NO_PAREN_FUNCTION_PARSERS, "ANY", "CASE")


KNOWN_SYNTAX = """
    Create Select Union Intersect Except Subquery With CTE From Join Lateral Table TableAlias Values Where Group Rollup Cube GroupingSets Having
    Order Ordered Limit Offset Distinct Alias Column Identifier Star Literal Null Boolean Paren Tuple Var DataType DataTypeParam ColumnDef Interval
    And Or Not EQ NEQ GT GTE LT LTE NullSafeEQ NullSafeNEQ Is In Between Like ILike Escape Exists Case If
    Add Sub Mul Div Mod Neg BitwiseAnd BitwiseOr BitwiseXor BitwiseNot Cast TryCast Bracket Dot Lambda
    Anonymous Window WindowSpec Filter IgnoreNulls Explode Posexplode CurrentDate CurrentTimestamp"""
KNOWN = {getattr(exp, name) for name in KNOWN_SYNTAX.split()}


def read(sql: str) -> list[exp.Expr]:
    dialect = SparkByName()
    tokens = dialect.tokenize(sql)
    for token in tokens:
        if token.token_type == TokenType.STRING:
            for escape in re.findall(r"\\.", sql[token.start : token.end + 1], re.DOTALL):
                if escape[1] not in "\\'\"nrt%_":
                    raise Untranslatable(f"the escape {escape} in a string: Spark drops such a backslash, so write two if you mean one")
    return [checked(statement) for statement in dialect.parser().parse(tokens, sql) if statement and not isinstance(statement, exp.Semicolon)]


def checked(statement: exp.Expr) -> exp.Expr:
    makes = isinstance(statement, exp.Create) and statement.kind in ("TABLE", "VIEW") and isinstance(statement.expression, exp.Query)
    if not makes and not isinstance(statement, exp.Query):
        raise Untranslatable(f"{statement.sql('spark')[:40]}: only queries are translated, by themselves or in CREATE TABLE or CREATE VIEW")
    for node in reversed(list(statement.walk())):
        if (simpler := simplified(node)) is not node:
            node.replace(simpler)
    for node in statement.walk():
        if type(node) not in KNOWN:
            raise Untranslatable(f"{node.key}, in {(node.sql('spark') or node.root().sql('spark')).strip()[:60]}")
        if isinstance(node, exp.Select) and sum(len(list(column.find_all(exp.Explode))) for column in node.expressions) > 1:
            raise Untranslatable("two generators in one SELECT: write LATERAL VIEW")
    return statement


def call(name: str, *arguments: exp.Expr | None) -> exp.Anonymous:
    return exp.Anonymous(this=name, expressions=[argument for argument in arguments if argument])


def simplified(node: exp.Expr) -> exp.Expr:
    """Makes a plain call of each function that has syntax of its own."""
    part = node.args.get
    match node:
        case exp.Select() if part("hint") or part("distribute"):  # which change no answer
            node.set("hint", None)
            node.set("distribute", None)
        case exp.Group():
            for sets in (part("rollup") or []) + (part("cube") or []):
                if not sets.expressions:  # WITH ROLLUP
                    sets.set("expressions", node.expressions)
                    node.set("expressions", [])
        case exp.RawString():
            return exp.Literal.string(node.name)
        case exp.DPipe():
            return call("concat", node.this, node.expression)
        case exp.Concat():  # of strings that follow each other
            return call("concat", *node.expressions)
        case exp.IntDiv():
            return call("div", node.this, node.expression)
        case exp.RegexpLike():
            return call("rlike", node.this, node.expression)
        case exp.Extract():
            return call("date_part", exp.Literal.string(node.name), node.expression)
        case exp.StrPosition():
            return call("locate", part("substr"), node.this, part("position"))
        case exp.Substring():
            return call("substring", node.this, part("start"), part("length"))
        case exp.Trim():
            return call({"LEADING": "ltrim", "TRAILING": "rtrim"}.get(part("position") or "", "trim"), part("expression"), node.this)
        case exp.Anonymous() if node.name.lower() in ("timestampdiff", "timestampadd", "dateadd", "datediff") and len(node.expressions) == 3:
            unit, *rest = node.expressions
            return call("timestampadd" if "add" in node.name.lower() else "timestampdiff", exp.Literal.string(unit.name), *rest)
        case exp.Anonymous() if node.name.lower() == "struct":
            fields = [(exp.Literal.string(field.output_name or f"col{i + 1}"), field.unalias()) for i, field in enumerate(node.expressions)]
            return call("named_struct", *(each for field in fields for each in field))
        case exp.Lateral() if part("view") and node.this.name.lower() in ("explode_outer", "posexplode_outer"):
            node.set("this", (exp.Posexplode if node.this.name.lower()[0] == "p" else exp.Explode)(this=node.this.expressions[0]))
            node.set("outer", True)
    return node
