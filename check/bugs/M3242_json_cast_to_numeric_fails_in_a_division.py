"""A cast of JSON to `numeric` gives the same values in a division or in `round` as elsewhere, and as in 571efa79.

The control multiplies, so that its cast is not rewritten.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

CONTROL = "SELECT (o->'a')::numeric * 1 FROM t ORDER BY k"
CASES = [
    "SELECT v::numeric / 1 FROM t ORDER BY k",
    "SELECT round(v::numeric, 1) FROM t ORDER BY k",
    "SELECT (o->'a')::numeric / 1 FROM t ORDER BY k",
]
RIGHT = [12, 7, None]


def ask(query):
    try:
        return [row[-1] for row in db.execute(query)]
    except (psycopg.ProgrammingError, psycopg.DataError, psycopg.InternalError) as error:
        return str(error).splitlines()[0]


with plain("a/1") as c:
    (c.root / "t.jsonl").write_text('{"k":1,"v":12,"o":{"a":12}}\n{"k":2,"v":"7","o":{"a":"7"}}\n{"k":3,"v":null,"o":{"a":null}}\n')
    c.must("load", "t", c.root / "t.jsonl", "--type", "o=JSON")
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        assert ask(CONTROL) == RIGHT
        answers = [ask(query) for query in CASES]
verdict(all(answer == RIGHT for answer in answers), f"each answer should be {RIGHT}: {answers}")
