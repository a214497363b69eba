"""A user who may not read a table sees none of its rows, nor the SQL of others' jobs on it (docs/security.md).

`bonuses` is computed from a closed table, so eve may not read it. Its owner adds one row with INSERT, and 20,000 with COPY.
`braid jobs` shows eve the values of both. In the control the table is closed by its own name, and she sees neither.
"""
from client_sessions import *


def shown(table):
    with psycopg.connect(autocommit=True) as db:
        db.execute(f"INSERT INTO {table} VALUES (1, 'inserted_into_{table}')")
        with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            for i in range(20_000):
                copy.write_row((i, f"copied_into_{table}"))
    code, _, error = c.run("sql", f"FROM {table}", site="eve")
    assert code == 3 and "may not read" in error, error
    listed = c.must("jobs", "--json", site="eve")
    return [how for how in ("inserted", "copied") if f"{how}_into_{table}" in listed]


with serving("a/1") as c:
    c.must("user", "add", "eve", "--roles", "submit", "--out", c.root / "eve.yaml")
    run("CREATE TABLE salaries AS SELECT 0 AS id, 'none' AS note", "REVOKE SELECT ON salaries FROM PUBLIC", "CREATE TABLE bonuses AS FROM salaries")
    assert shown("salaries") == []
    seen = shown("bonuses")
verdict(not seen, f"eve may not read bonuses, and `braid jobs` shows her its rows that were {seen}")
