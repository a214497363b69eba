"""An untyped parameter has an ISO time with an offset, and is subtracted from a date. Postgres reads it as a date, and so did a81cffc7.

The control's time is midnight.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("sql", "CREATE TABLE bills AS SELECT DATE '2027-01-09' AS due")
    with psycopg.connect(autocommit=True) as db:
        def days_left(now):
            try:
                return db.execute("SELECT due - %s FROM bills", [now]).fetchone()[0]
            except psycopg.ProgrammingError as error:
                return str(error)[:120]

        assert days_left("2027-01-02T00:00:00+02:00") == 7
        got = days_left("2027-01-02T10:00:00+02:00")
verdict(got == 7, f"seven days are left, and the query gave: {got}")
