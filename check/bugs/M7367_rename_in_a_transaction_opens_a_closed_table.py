"""After a RENAME, only users who could read both names can read the table (docs/security.md).

A name is closed with ON FUTURE TABLE. A table is made under it, filled, and renamed. If that is one transaction, eve can read the rows.
The control sends the same statements with autocommit.
"""
from client_sessions import *


def read_by_eve(name, before=(), after=()):
    run(f"REVOKE SELECT ON FUTURE TABLE {name}_new FROM PUBLIC")
    with contextlib.suppress(psycopg.Error):
        run(*before, f"CREATE TABLE {name}_new (pay INT)", f"INSERT INTO {name}_new VALUES (987654)", f"ALTER TABLE {name}_new RENAME TO {name}", *after)
    code, rows, error = c.sql(f"FROM {name}", site="eve")
    assert code in (0, 3), error
    return rows


with serving("a/1") as c:
    c.must("user", "add", "eve", "--roles", "submit", "--out", c.root / "eve.yaml")
    assert read_by_eve("control") == [] and run("FROM control") == [(987654,)]
    seen = read_by_eve("salaries", ["BEGIN"], ["COMMIT"])
verdict(not seen, f"the table was made under a closed name, and eve read {seen}")
