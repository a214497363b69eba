"""A whole rerun of the same query ends a partial mark (docs/tables.md), though the script creates its view again with the same text.

The control leaves its view alone.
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
        c.must("sql", "--allow-partial", f"CREATE VIEW stage_{name} AS {NIGHT}", limit=240)
        assert write(name, "--allow-partial") == (["10"], True)
    c.load("b", "scans", [20], "day=2027-01-05/region=y")
    assert write("control") == (["30"], False)
    c.must("sql", f"CREATE OR REPLACE VIEW stage_trial AS {NIGHT}")
    rows, marked = write("trial")
    assert rows == ["30"], rows
verdict(not marked, f"the table is whole; marked as partial: {marked}")
