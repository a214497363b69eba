"""A table that lacks a late site's rows stays marked as partial until they are written (docs/tables.md).

A partial overwrite reads a view or a staging table, and misses region y. That input is then made anew for region x alone, and the same statement is run.
Region y is still missing, so the mark must stay. In the control the filter is in the statement itself.
"""
from plain import plain
from restoring import answer
from trial import verdict

with plain("a/1", "b/1") as c:
    c.load("a", "scans", [1], "day=2027-01-04/region=x")
    c.load("b", "scans", [2], "day=2027-01-04/region=y")
    c.load("a", "scans", [10], "day=2027-01-05/region=x")
    night, one_region = "SELECT k, region FROM scans WHERE day = '2027-01-05'", " AND region = 'x'"

    def write(kind, condition, *flags):
        source = night + condition
        if kind != "control":
            c.must("sql", *flags, f"CREATE OR REPLACE {kind} stage_{kind} AS {source}", limit=240)
            source = f"FROM stage_{kind}"
        c.must("sql", *flags, f"INSERT OVERWRITE by_{kind} PARTITION (region) {source}", limit=240)
        _, rows, warnings = answer(c, f"SELECT sum(k) FROM by_{kind}")
        return rows, "partial" in warnings

    for kind in "control", "view", "table":
        c.must("sql", f"CREATE TABLE by_{kind} PARTITIONED BY (region) AS SELECT 0 AS k, 'x' AS region LIMIT 0")
        assert write(kind, "", "--allow-partial") == (["10"], True)
    c.load("b", "scans", [20], "day=2027-01-05/region=y")
    assert write("control", one_region) == (["10"], True)
    seen = {kind: write(kind, one_region) for kind in ("view", "table")}
verdict(all(marked for _, marked in seen.values()), f"the whole sum is 30; the sums, and whether they were marked: {seen}")
