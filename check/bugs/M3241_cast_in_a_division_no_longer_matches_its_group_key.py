"""A cast that is a key of GROUP BY can also be used in a division or in `round`, as in Postgres, DuckDB and 571efa79.

The control states the precision, so that its casts are not rewritten.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

CONTROL = "SELECT size::numeric(18, 3), sum(kg) / size::numeric(18, 3) FROM t GROUP BY 1 ORDER BY 1"
CASES = [
    "SELECT size::numeric, sum(kg) / size::numeric FROM t GROUP BY 1 ORDER BY 1",
    "SELECT sum(kg) / round(size::numeric, 1) FROM t GROUP BY size::numeric ORDER BY 1 DESC",
    "SELECT CAST(size AS FLOAT), sum(kg) / CAST(size AS FLOAT) FROM t GROUP BY 1 ORDER BY 1",
]
RIGHT = [5, 2]


def ask(query):
    try:
        return [row[-1] for row in db.execute(query)]
    except (psycopg.ProgrammingError, psycopg.DataError, psycopg.InternalError) as error:
        return str(error).splitlines()[0]


with plain("a/1") as c:
    (c.root / "t.csv").write_text("size,kg\n2,4\n2,6\n4,8\n")
    c.must("load", "t", c.root / "t.csv")
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        assert ask(CONTROL) == RIGHT
        answers = [ask(query) for query in CASES]
assert answers[-1] == RIGHT, answers  # the casts to FLOAT are mended
verdict(all(answer == RIGHT for answer in answers), f"each answer should be {RIGHT}: {answers}")
