"""A user's nights keep their order, and a retry is refused if a later night has overtaken it (promises 19c and 19m).

Each night empties a table and fills it. One night's write fails on a bad row, and the next night succeeds. The row is mended,
and the first night is retried. The table must keep only the later night's rows. The control has a TRUNCATE and an INSERT.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, *statements):
        (folder := c.root / table).mkdir()
        for number, text in enumerate(statements):
            (folder / f"{table}_{number}.sql").write_text(text.format(table=table, rows=f"SELECT k::INT, night FROM {table}_in WHERE night = $night"))

        def night(number, *flags):
            return c.run("submit", folder, "--param", f"night={number}", "--request-id", f"{table}-{number}", *flags, limit=300)[0]

        c.must("sql", f"CREATE TABLE {table} PARTITIONED BY (night) AS SELECT 0 AS k, 0 AS night")
        c.must("sql", f"CREATE TABLE {table}_in AS FROM (VALUES (1, 'ten'), (2, '20')) v(night, k)")
        assert (night(1), night(2)) == (1, 0)
        c.must("sql", f"UPDATE {table}_in SET k = '10' WHERE night = 1")
        assert night(1, "--retry") is not None
        return c.must("sql", "--format", "csv", f"SELECT k FROM {table} ORDER BY k").split()[1:]

    assert play("control", "TRUNCATE {table}", "INSERT INTO {table} {rows}") == ["20"]
    seen = {
        "CREATE OR REPLACE and INSERT": play("created", "CREATE OR REPLACE TABLE {table} AS SELECT 0 AS k, 0 AS night LIMIT 0", "INSERT INTO {table} {rows}"),
        "TRUNCATE and INSERT OVERWRITE": play("emptied", "TRUNCATE {table}", "INSERT OVERWRITE {table} PARTITION (night) {rows}"),
    }
    verdict(all(rows == ["20"] for rows in seen.values()), f"after the retry of night 1, the table of night 2 has {seen}")
