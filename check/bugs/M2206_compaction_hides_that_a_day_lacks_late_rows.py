"""A day of a SQL table lacks late rows, and `braid jobs --stale` says so. Once the table has been compacted, it lists nothing."""
import re

from plain import plain
from trial import verdict

with plain("a/0", "b/0") as c:
    c.load("a", "scans", [1], "day=2026-01-01")
    c.must("sql", "CREATE TABLE daily PARTITIONED BY (day) AS SELECT NULL::BIGINT AS k, NULL::DATE AS day WHERE false")
    wrote = c.must("sql", "INSERT OVERWRITE daily PARTITION (day = '2026-01-01') SELECT sum(k) FROM scans WHERE day = '2026-01-01'")
    job = re.search(r"by job (\w+)", wrote)[1]
    c.load("a", "scans", [1000], "day=2026-01-01", "--append")
    for night in range(1, 37):
        c.must("sql", f"INSERT INTO daily SELECT 0, DATE '2026-01-01' + {night}")
    assert job in c.must("jobs", "--stale")

    c.must("policy", "--replaced", "1s", "--unnamed", "10s")  # By default, this takes an hour.
    assert c.until(lambda: any(f'"dropping an output" job={job}' in (c.folder(node) / "log").read_text() for node in c.nodes), 100), c.must("jobs")
    assert c.sql("SELECT k FROM daily WHERE day = '2026-01-01'")[1] == ["1"]
    listed = c.must("jobs", "--stale")
    verdict("daily" in listed, f"the day still has 1 for 1001, and the stale outputs are {listed.splitlines()[1:]}")
