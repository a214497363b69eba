"""A retried write fails only if a later statement has written to its partitions (docs/sql.md, and promise 19h).

Each night writes only its own partitions. One night fails on a bad row, and the next succeeds. The row is mended, and the first
night is retried. The table must then have both nights. In the control, each night overwrites 12 hourly partitions, and not 24.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, hours, *statements):
        (folder := c.root / table).mkdir()
        rows = f"SELECT k::INT, day, range::INT FROM {table}_in, range({hours}) WHERE day = $day"
        for number, text in enumerate(statements):
            (folder / f"{table}_{number}.sql").write_text(text.format(table=table, rows=rows))

        def night(number, *flags):
            return c.run("submit", folder, "--param", f"day=2027-01-0{number}", "--request-id", f"{table}-{number}", *flags, limit=300)

        c.must("sql", f"CREATE TABLE {table} PARTITIONED BY (day, hour) AS SELECT 0 AS k, DATE '2026-12-31' AS day, 0 AS hour")
        c.must("sql", f"CREATE TABLE {table}_in AS FROM (VALUES (DATE '2027-01-01', 'ten'), (DATE '2027-01-02', '20')) v(day, k)")
        assert (night(1)[0], night(2)[0]) == (1, 0)
        c.must("sql", f"UPDATE {table}_in SET k = '10' WHERE k = 'ten'")
        code, out, _ = night(1, "--retry")
        assert code is not None
        seen = c.must("sql", "--format", "csv", f"SELECT DISTINCT k FROM {table} ORDER BY k").split()[1:]
        return [] if seen == ["0", "10", "20"] else [f"{table} has {seen}: {out.splitlines()[-1]}"]

    overwrite = "INSERT OVERWRITE {table} PARTITION (day, hour) {rows}"
    assert not play("control", 12, overwrite)
    refused = play("hourly", 24, overwrite) + play("cleared", 1, "DELETE FROM {table} WHERE day = $day", "INSERT INTO {table} {rows}")
    verdict(not refused, "; ".join(refused) or "each night could be retried")
