"""After a REVOKE, a user sees none of a table's rows, nor the SQL of others' jobs on it (docs/security.md).

A new table is uploaded, as by pandas.to_sql, and then closed. `braid jobs` still shows eve every row, in the SQL of the upload's jobs.
The control uploads ten rows, which need no jobs of their own, and she sees none.
"""
import re

from client_sessions import *


def shown(table, rows):
    with psycopg.connect() as db:
        db.execute(f"CREATE TABLE {table} (id INT, note TEXT)")
        with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for i in range(rows):
                copy.write_row((i, f"secret_of_{table}_{i}"))
    run(f"REVOKE SELECT ON {table} FROM PUBLIC")
    code, _, error = c.run("sql", f"FROM {table}", site="eve")
    assert code == 3 and "may not read" in error, error
    return len(set(re.findall(rf"secret_of_{table}_\d+", c.must("jobs", "--json", site="eve"))))


with serving("a/1") as c:
    c.must("user", "add", "eve", "--roles", "submit", "--out", c.root / "eve.yaml")
    assert shown("control", 10) == 0
    seen = shown("salaries", 20_000)
verdict(seen == 0, f"eve may not read salaries, and `braid jobs` shows her {seen} of its 20,000 rows")
