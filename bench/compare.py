"""Compares an output with the rows that plain DuckDB gives. It needs only Python's own library, so any machine can run it."""
import re
import tempfile
from typing import Protocol

import sql

# Floats may differ by these shares of the value, and of the column's largest value. Other types must be equal.
OF_VALUE, OF_COLUMN = 1e-9, 1e-13


class Answers(Protocol):
    def query(self, name: str, /) -> str:
        """The SQL that gives a job's right rows."""

    def views(self, query: str, /) -> str:
        """A script that defines the tables which that SQL reads."""


def order_by(query: str) -> str | None:
    """Returns the terms of the query's outermost ORDER BY, or None."""
    blank = lambda match: "_" * len(match[0])
    query = re.sub(r"""('[^']*'|"[^"]*")|--[^\n]*""", lambda match: match[1] or "", query)
    outer = re.sub(r"""'[^']*'|"[^"]*\"""", blank, query)
    while "(" in outer and outer != (outer := re.sub(r"\([^()]*\)", blank, outer)):
        pass
    found = re.search(r"ORDER\s+BY\s+(.*?)\s*(\bLIMIT\b|\bOFFSET\b|\bFETCH\b|$)", outer, re.IGNORECASE | re.DOTALL)
    return query[found.start(1):found.end(1)] if found else None


def out_of_order(query: str, views: str, source: str, scratch: str) -> bool:
    """Sorts the output again by the query's terms. Terms that the output lacks cannot be checked."""
    if not (terms := order_by(query)):
        return False
    ties = "" if terms.upper().split()[0] == "ALL" else ", rowid"
    try:
        [(moved,)] = sql.run(f"""{views} CREATE TABLE got AS FROM ({query}) LIMIT 0; INSERT INTO got FROM {source};
            CREATE TABLE again AS SELECT *, rowid AS was FROM got ORDER BY {terms}{ties};
            SELECT count(*) FROM again WHERE was <> rowid""", scratch)
    except sql.SQLError:
        return False
    return moved != "0"


def difference(scenario: Answers, name: str, parts: list[str]) -> str | None:
    """Says how the output in `parts` differs from the single-machine answer, or returns None."""
    if not parts:
        return "no output files"
    query, source = scenario.query(name), f"read_parquet({parts}, hive_partitioning = false)"
    views = scenario.views(query)
    with tempfile.TemporaryDirectory() as scratch:
        want = sql.run(f"{views} CREATE VIEW want AS {query}; DESCRIBE want", scratch)
        got = sql.run(f"DESCRIBE FROM {source}", scratch)
        shape = lambda columns: [(column[0], column[1] in ("FLOAT", "DOUBLE")) for column in columns]
        if shape(want) != shape(got):
            return f"columns {[c[:2] for c in got]}, expected {[c[:2] for c in want]}"
        names = [f"c{n}" for n in range(len(want))]
        floats = [c for c, (_, is_float) in zip(names, shape(want)) if is_float]
        # Floats sort coarsely first, so that rounding does not pair the wrong rows.
        order = ", ".join([c for c in names if c not in floats] + [f"TRY_CAST({c} AS FLOAT)" for c in floats] + floats)
        close = lambda c: (f"isfinite(a.{c}) AND abs(a.{c} - b.{c}) <= {OF_VALUE} * abs(a.{c})"
                           f" + {OF_COLUMN} * (SELECT max(abs({c})) FROM want WHERE isfinite({c}))" if c in floats else "false")
        differs = " OR ".join(f"(a.{c} IS DISTINCT FROM b.{c} AND ({close(c)}) IS NOT TRUE)" for c in names)
        lossy = " OR ".join([f"{c}::{w[1]}::{g[1]} IS DISTINCT FROM {c}" for c, w, g in zip(names, want, got) if w[1] != g[1]] or ["false"])
        [(expected, found, rounded, wrong)] = sql.run(f"""{views}
            CREATE TABLE want AS FROM ({query}) t({", ".join(names)});
            CREATE TABLE got AS FROM want LIMIT 0; INSERT INTO got FROM {source};
            SELECT (SELECT count(*) FROM want), (SELECT count(*) FROM got),
                   (SELECT count(*) FROM {source} t({", ".join(names)}) WHERE {lossy}), count(*)
            FROM (FROM want ORDER BY {order}) a POSITIONAL JOIN (FROM got ORDER BY {order}) b WHERE {differs}""", scratch)
        if expected != found:
            return f"{found} rows, expected {expected}"
        if (wrong, rounded) != ("0", "0"):
            return f"{max(int(wrong), int(rounded))} of {expected} rows differ"
        return "rows out of order" if out_of_order(query, views, source, scratch) else None
