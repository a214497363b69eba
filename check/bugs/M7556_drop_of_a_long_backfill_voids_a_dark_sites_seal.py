"""Site b loads and seals tonight's day while it is cut off. Meanwhile an administrator drops, by its id, one load with every day of 2025.

So many partitions are remembered as all partitions. When b returns, tonight's seal does not count, and the night's job waits. The drop gave no warning.
The job should run, as it does in the control, whose dropped load has a month.
"""
import datetime
import re

from operating import await_up, write
from plain import plain
from trial import verdict

TONIGHT, DAYS = "day=2027-01-04", {"control": 31, "scans": 365}

with plain("a/1", "b/1", "c/1") as c:
    def night(table):
        code, out, why = c.answer_or_wait(f"SELECT 'rows: ' || count(*) || ';' AS found FROM {table} WHERE day = '2027-01-04'")
        return why if code else out[out.index("rows: "):].split(";")[0]

    backfills = {}
    for table, days in DAYS.items():
        c.must("declare", table, "--sites", "b", "--seal-by", "day")
        for n in range(days):
            write(c, f"{table}/old/day={datetime.date(2025, 1, 1) + datetime.timedelta(n)}/{n}.csv", [n])
        c.must("load", table, c.root / "files" / table / "old", site="b", limit=300)
        [backfills[table]] = set(re.findall(r"load-\S+", c.must("loads", table)))
        c.must("load", table, write(c, f"{table}/day=2027-01-03/last.csv", [1000]), site="b")
    c.stop("a/1", "c/1")
    for table in DAYS:
        c.must("load", table, write(c, f"{table}/{TONIGHT}/new.csv", [1001]), site="b")
        c.must("seal", table, TONIGHT, site="b")
    c.stop("b/1")
    c.start("a/1")
    c.start("c/1")
    await_up(c)
    for table, load in backfills.items():
        c.must("drop", "--table", table, "--load", load)
    c.start("b/1")
    await_up(c)
    assert (control := night("control")) == "rows: 1", control
    found = night("scans")
verdict(found == "rows: 1", f"after the drop of a load of another year, the night's job gave: {found}")
