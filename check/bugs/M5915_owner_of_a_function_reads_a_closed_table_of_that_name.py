"""A user has a macro or a Python function of some name. An administrator closes that name, and makes a table with it. The user can read and drop the table.

A function and a table do not share their names in SQL, and no statement warns. The table should be closed to him, or the administrator should be refused.
"""
from guarding import add_user, rows
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    add_user(c, "bob")

    def tries(table):
        """What Bob can do with an administrator's closed table."""
        if any(c.run("sql", sql)[0] == 3 for sql in (f"REVOKE SELECT ON FUTURE TABLE {table} FROM PUBLIC", f"CREATE TABLE {table} AS SELECT 73910 AS amount")):
            return None
        assert rows(c, f"FROM {table}") == ["73910"]
        statements = [f"FROM {table}", f"GRANT SELECT ON {table} TO PUBLIC", f"DROP TABLE {table}"]
        return [sql for sql in statements if c.run("sql", sql, site="bob")[0] == 0]

    assert tries("salary") == []
    c.must("sql", "CREATE MACRO bonus(x) AS x * 0.1", site="bob")
    allowed = tries("bonus")
    verdict(not allowed, f"bob could run {allowed}" if allowed else "the table was closed to bob")
