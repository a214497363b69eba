"""A table that lacks a late site's rows stays marked as partial until they are written (promise 6b, docs/tables.md).

Its staging table is overwritten with one region alone, and the statement runs again. The control's is replaced with the same rows.
"""
from plain import plain
from restoring import answer
from trial import verdict

NIGHT = "SELECT k, region FROM scans WHERE day = '2027-01-05'"

with plain("a/1", "b/1") as c:
    c.load("a", "scans", [1], "day=2027-01-04/region=x")
    c.load("b", "scans", [2], "day=2027-01-04/region=y")
    c.load("a", "scans", [10], "day=2027-01-05/region=x")

    def write(name, *flags):
        c.must("sql", *flags, f"INSERT OVERWRITE by_{name} PARTITION (region) FROM stage_{name}", limit=240)
        _, rows, warnings = answer(c, f"SELECT sum(k) FROM by_{name}")
        return rows, "partial" in warnings

    for name in "control", "trial":
        c.must("sql", f"CREATE TABLE by_{name} PARTITIONED BY (region) AS SELECT 0 AS k, 'x' AS region LIMIT 0")
        c.must("sql", "--allow-partial", f"CREATE TABLE stage_{name} AS {NIGHT}", limit=240)
        assert write(name, "--allow-partial") == (["10"], True)
    c.load("b", "scans", [20], "day=2027-01-05/region=y")
    c.must("sql", f"CREATE OR REPLACE TABLE stage_control AS {NIGHT} AND region = 'x'", limit=240)
    assert write("control") == (["10"], True)
    c.must("sql", f"INSERT OVERWRITE stage_trial {NIGHT} AND region = 'x'", limit=240)
    rows, marked = write("trial")
verdict(marked, f"the whole sum is 30, and the table has {rows}; marked as partial: {marked}")
