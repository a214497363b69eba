"""A retried write fails only if a later statement has written to its partitions (docs/sql.md, and promise 19h).

Each night overwrites its own day for 24 stores. One night fails on a bad row, and the next succeeds. The row is mended, and the first night
is retried. The table is partitioned by (store, day). In the control it is partitioned by (day, store).
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, by):
        (folder := c.root / table).mkdir()
        (folder / f"{table}_night.sql").write_text(
            f"INSERT OVERWRITE {table} PARTITION ({by}) SELECT k::INT, day, range::INT FROM {table}_in, range(24) WHERE day = $day")

        def night(number, *flags):
            return c.run("submit", folder, "--param", f"day=2027-01-0{number}", "--request-id", f"{table}-{number}", *flags, limit=300)

        c.must("sql", f"CREATE TABLE {table} PARTITIONED BY ({by}) AS SELECT 0 AS k, DATE '2026-12-31' AS day, 0 AS store")
        c.must("sql", f"CREATE TABLE {table}_in AS FROM (VALUES (DATE '2027-01-01', 'ten'), (DATE '2027-01-02', '20')) v(day, k)")
        assert (night(1)[0], night(2)[0]) == (1, 0)
        c.must("sql", f"UPDATE {table}_in SET k = '10' WHERE k = 'ten'")
        code, out, _ = night(1, "--retry")
        assert code is not None
        return c.must("sql", "--format", "csv", f"SELECT DISTINCT k FROM {table} ORDER BY k").split()[1:], out.splitlines()[-1]

    assert play("control", "day, store")[0] == ["0", "10", "20"]
    seen = play("sales", "store, day")
    verdict(seen[0] == ["0", "10", "20"], seen)
