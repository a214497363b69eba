"""A statement wrote no rows, and late rows come that it would have written. `braid jobs --stale` lists it, but only while it is in the history."""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    c.load("a", "scans", [1], "day=2026-01-01")
    c.must("sql", "CREATE TABLE daily PARTITIONED BY (day) AS SELECT 0::BIGINT AS k, DATE '2025-12-31' AS day")
    c.must("sql", "INSERT INTO daily SELECT k, day FROM scans WHERE day = '2026-01-01' AND k > 100")
    c.load("a", "scans", [1000], "day=2026-01-01", "--append")
    c.must("policy", "--replaced", "1s")
    assert c.until(lambda: "dropping an output" in (c.folder("a/1") / "log").read_text(), 300), c.must("jobs")
    assert "daily" in c.must("jobs", "--stale")  # the control

    c.must("policy", "--history", "3s")
    c.pass_history()
    listed = c.must("jobs", "--stale")
    verdict("daily" in listed, f"the day lacks its late row, and the stale outputs are {listed.splitlines()[1:]}")
