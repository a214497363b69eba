"""Only the late site has rows for a statement that runs with --allow-partial. It writes none, and nothing says that the table lacks them."""
from plain import plain
from trial import verdict

with plain("a/0", "b/0") as c:
    c.load("a", "scans", [1, 2], "day=2026-01-01")
    c.load("b", "scans", [101, 102], "day=2026-01-01")
    c.load("a", "scans", [3, 4], "day=2026-01-02")

    def play(table, least):
        """The answers of a direct read and of a job, each over the whole table."""
        rows = f"SELECT k, day FROM scans WHERE k > {least} AND day = "
        c.must("sql", f"CREATE TABLE {table} PARTITIONED BY (day) AS {rows} '2026-01-01'")
        code, _, error = c.run("sql", "--allow-partial", f"INSERT INTO {table} {rows} '2026-01-02'")
        assert code == 0 and "is partial" in error, (code, error)
        return [c.sql(f"SELECT {what} FROM {table}") for what in ("k", "count(*)")]

    control = play("everything", 0)
    assert all(code == 0 and "is partial" in error for code, _, error in control), control
    seen = play("overweight", 100)
    verdict(all("is partial" in error for _, _, error in seen), seen)
