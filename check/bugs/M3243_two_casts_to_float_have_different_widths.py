"""Two casts to FLOAT of equal values are equal, and their ratio is 1. That is so in Postgres, in DuckDB and in earlier releases.

No row has used more than its limit. The control writes `::float` on both sides.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

CONTROL = "SELECT count(*) FROM t WHERE used::float / most::float > 1"
CASES = [
    "SELECT count(*) FROM t WHERE CAST(used AS FLOAT) / CAST(most AS FLOAT) > 1",
    "SELECT count(*) FROM t WHERE CAST(used AS FLOAT) / CAST(most AS FLOAT) <> 1",
    "SELECT count(*) FROM t WHERE CAST(used AS FLOAT) > CAST(j->>'most' AS FLOAT)",
]
RIGHT = [0]


def ask(query):
    try:
        return [row[-1] for row in db.execute(query)]
    except (psycopg.ProgrammingError, psycopg.DataError, psycopg.InternalError) as error:
        return str(error).splitlines()[0]


with plain("a/1") as c:
    (c.root / "t.jsonl").write_text("".join(json.dumps({"used": n, "most": n, "j": {"most": n}}) + "\n" for n in (0.1, 0.7, 19.99, 250.1, 20000003)))
    c.must("load", "t", c.root / "t.jsonl", "--type", "j=JSON")
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        assert ask(CONTROL) == RIGHT
        answers = [ask(query) for query in CASES]
verdict(all(answer == RIGHT for answer in answers), f"each answer should be {RIGHT}: {answers}")
