"""Translates Spark SQL into braid's dialect, which is DuckDB's, or refuses it by name.

SQLGlot parses, resolves names and prints. Its own translation is a best effort, which can change an answer in silence. So a
function is translated only by functions.py, and any other syntax only if reading.py lists it. tests/ has Spark's own answers for both.
"""

from collections.abc import Callable, Mapping
from typing import cast

from sqlglot import ErrorLevel, exp
from sqlglot.errors import SqlglotError
from sqlglot.optimizer.qualify import qualify
from sqlglot.optimizer.scope import traverse_scope

from .kinds import Types, Untranslatable
from .reading import SparkByName, read
from .writing import Writer

__all__ = ["Untranslatable", "translate"]


def translate(sql: str, columns_of: Callable[[str], Mapping[str, str]]) -> str:
    """Translates queries, and CREATE TABLE or CREATE VIEW with a query.

    columns_of gives a table's columns in order, each with its type in braid. It gets the table's name as braid's SQL has it.
    """
    try:
        return ";\n\n".join(translate_statement(statement, columns_of) for statement in read(sql))
    except SqlglotError as error:
        raise Untranslatable(str(error)) from error


def translate_statement(statement: exp.Expr, columns_of: Callable[[str], Mapping[str, str]]) -> str:
    query = cast(exp.Query, statement.expression if isinstance(statement, exp.Create) else statement)
    spellings = {name.name.lower(): name.name for column in query.selects for name in [column.args.get("alias")] if name}
    schema: dict[str, dict[str, str]] = {}
    stored: dict[str, str] = {}
    for scope in traverse_scope(query):
        for table in scope.tables:
            if table.db or table.name.lower() not in map(str.lower, scope.cte_sources):
                # SQLGlot wants all tables at one depth, so each goes by a single name until it is written.
                name = ".".join(exp.to_identifier(part.name.lower(), quoted=True).sql() for part in table.parts)
                key = stored.setdefault(name, f"braid_table_{len(stored)}")
                schema[key] = schema.get(key) or {column.lower(): typ for column, typ in columns_of(name).items()}
                table.set("alias", table.args.get("alias") or exp.TableAlias(this=table.this.copy()))
                for part, value in {"this": exp.to_identifier(key), "db": None, "catalog": None}.items():
                    table.set(part, value)
    query = qualify(query, dialect=SparkByName, schema={key: dict.fromkeys(columns, "unknown") for key, columns in schema.items()})
    Types(query, schema).annotate()
    for table in query.find_all(exp.Table):
        for name, key in stored.items():
            if table.name == key:
                table.set("this", exp.var(name))
    for column in query.selects:
        if isinstance(column, exp.Alias):
            column.args["alias"].set("this", spellings.get(column.alias, column.alias))
    return Writer(dialect="duckdb", pretty=True, unsupported_level=ErrorLevel.RAISE).generate(statement if isinstance(statement, exp.Create) else query)
