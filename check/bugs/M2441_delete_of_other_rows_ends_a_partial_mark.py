"""All that is made from a partial result is marked (promises 6b and 39d).

A night is inserted with --allow-partial, without site b. A DELETE then takes out site a's rows of that night, and could match none of b's.
A query for b's rows must still be marked. In the control the DELETE leaves one of a's rows.
"""
from plain import plain
from trial import verdict

with plain("a/0", "b/0") as c:
    c.load("a", "scans", [1, 2], "day=2026-01-01")
    c.load("b", "scans", [101, 102], "day=2026-01-01")
    c.load("a", "scans", [3, 4], "day=2026-01-02")

    def play(table, deleted):
        rows = "SELECT k, day FROM scans WHERE day = "
        c.must("sql", f"CREATE TABLE {table} PARTITIONED BY (day) AS {rows} '2026-01-01'")
        c.must("sql", "--allow-partial", f"INSERT INTO {table} {rows} '2026-01-02'")
        c.must("sql", f"DELETE FROM {table} WHERE k IN ({deleted})")
        answer = c.sql(f"SELECT count(*) FROM {table} WHERE k > 100 AND day = '2026-01-02'", limit=180)
        assert answer[0] == 0, answer
        return answer

    assert "is partial" in play("control", "3")[2]
    seen = play("daily", "3, 4")
    verdict("is partial" in seen[2], seen)
