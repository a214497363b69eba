"""A Postgres client gets DuckDB's answer or an error (docs/clients.md).

A list of strings must not be searched as one text. The control gives the parameter a type.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

CASES = [("contains(%s, depot)", ["HAM2", "LOS"], ["HAM2", "LOS"]), ("len(%s) = 0", [], ["HAM", "HAM2", "LOS"]), ("depot = (%s)[1]", ["LOS"], ["LOS"])]

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        def run(query, *values):
            try:
                cursor = db.execute(query, values)
                return sorted(row[0] for row in cursor) if cursor.description else []
            except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
                print(query, "was refused:", error)

        db.execute("CREATE TABLE t AS FROM (VALUES ('HAM'), ('HAM2'), ('LOS')) v(depot)")
        wrong = {}
        for condition, given, want in CASES:
            assert run("FROM t WHERE " + condition.replace("%s", "%s::text[]"), given) == want
            if (got := run("FROM t WHERE " + condition, given)) not in (None, want):
                wrong[condition] = got
        run("DELETE FROM t WHERE contains(%s, depot)", ["HAM2", "LOS"])
        if "HAM" not in (left := run("FROM t")):
            wrong["after deleting HAM2 and LOS"] = left
verdict(not wrong, f"wrong rows: {wrong}")
