"""Site b confirms and seals tonight's day while it is cut off. Meanwhile an administrator drops 17 old days, one command each. None is tonight's.

The table remembers 16 missed drops, and the two oldest become one that names every partition. So when b returns, its seal does not count, jobs wait,
and their hint advises dropping all of b's rows. The night should run with no operator, as it does in the control, which has 16 drops.
"""
from operating import await_up, write
from plain import plain
from trial import verdict

TONIGHT, DROPS = "day=2027-01-04", {"control": 16, "scans": 17}

with plain("a/1", "b/1", "c/1") as c:
    def night(table):
        code, out, why = c.answer_or_wait(f"SELECT 'rows: ' || count(*) || ';' AS found FROM {table} WHERE day = '2027-01-04'")
        return why if code else out[out.index("rows: "):].split(";")[0]

    for table in DROPS:
        c.must("declare", table, "--sites", "b", "--seal-by", "day")
        for n in range(1, 21):
            write(c, f"{table}/old/day=2026-12-{n:02}/{n}.csv", [n])
        c.must("load", table, c.root / "files" / table / "old", site="b")
    c.stop("a/1", "c/1")
    for table in DROPS:
        c.must("load", table, write(c, f"{table}/{TONIGHT}/new.csv", [100]), site="b")
        c.must("seal", table, TONIGHT, site="b")
    c.stop("b/1")
    c.start("a/1")
    c.start("c/1")
    await_up(c)
    for table, drops in DROPS.items():
        for n in range(1, drops + 1):
            c.must("drop", "--table", table, "--partition", f"day=2026-12-{n:02}")
    c.start("b/1")
    await_up(c)
    assert (control := night("control")) == "rows: 1", control
    found = night("scans")
verdict(found == "rows: 1", f"after drops of other days, the night's job gave: {found}")
