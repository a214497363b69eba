"""Statements on one table take effect in the order of their submission, so a retry must not undo a later one (promises 19c and 19m).

A folder's CREATE OR REPLACE fails on a bad row. Someone then replaces the table, or adds to it, with `braid sql`.
The folder is retried, and that row must stay. In the control nobody has touched the table, and the retry replaces it.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, later):
        (folder := c.root / table).mkdir()
        (folder / f"{table}.sql").write_text(f"CREATE OR REPLACE TABLE {table} AS SELECT k::INT AS k FROM {table}_in")
        c.must("sql", f"CREATE TABLE {table} AS SELECT 0 AS k LIMIT 0; CREATE TABLE {table}_in AS SELECT 'ten' AS k")
        submit = "submit", folder, "--request-id", table
        assert (first := c.run(*submit, limit=300))[0] == 1, first
        c.must("sql", later.format(table))
        c.must("sql", f"UPDATE {table}_in SET k = '10'")
        assert c.run(*submit, "--retry", limit=300)[0] is not None
        return c.must("sql", "--format", "csv", f"FROM {table}").split()[1:]

    assert play("control", "FROM {}") == ["10"]
    seen = [play("replaced", "CREATE OR REPLACE TABLE {} AS SELECT 2 AS k"), play("added", "INSERT INTO {} VALUES (2)")]
    verdict(seen == [["2"], ["2"]], f"the tables that had the row 2 now have {seen}")
