"""psycopg's list of strings is read as a list, or refused (docs/clients.md). It must not be searched as its text, {ab,c}.

The control gives the parameter a type.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

FORMS = [
    "WITH wanted(codes) AS (SELECT {}) SELECT k FROM t, wanted WHERE contains(codes, k)",
    "SELECT k FROM t, (VALUES ({})) wanted(codes) WHERE contains(codes, k)",
    "SELECT k FROM t WHERE contains((SELECT {}), k)",
    "SELECT k FROM t WHERE contains(if(k <> '', {}, NULL), k)",
]
WANTED = ["ab", "c"]

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.load("a", "t", ["a", "ab", "b", "c", "d"])
    with psycopg.connect(autocommit=True) as db:
        def found(query):
            try:
                return sorted(k for (k,) in db.execute(query, [WANTED]))
            except psycopg.NotSupportedError:
                return "refused"

        assert all(found(form.format("%s::text[]")) == WANTED for form in FORMS)
        got = [found(form.format("%s")) for form in FORMS]
verdict(all(rows in (WANTED, "refused") for rows in got), f"the list {WANTED} matched {got}")
