"""A restore forgets loads that were made with --append or --replace. Jobs wait, and the hint says to load those files again.

The debt has lost the flag. So a plain load ends it, although that was refused, or brought one of three files, or left the rows that were replaced.
Jobs then finish short or with both versions of a day. They should go on waiting, as they do in the control, where nothing is loaded again.
"""
from operating import restore, values, write
from plain import plain
from trial import verdict

OLD, NEW = "day=2027-01-04", "day=2027-01-05"

with plain("a/1", "b/1", "c/1") as c:
    def load(table, name, rows, *flags):
        c.must("load", table, write(c, f"{table}/{name}", rows).parent, *flags, site="b")

    tables = {"control": None, "snapshots": NEW, "hourly": NEW, "corrected": OLD}
    for table in tables:
        load(table, f"{OLD}/0.csv", range(5))
    c.must("backup", c.root / "backup")
    for table in "control", "snapshots", "hourly":  # After a correction the log keeps no load through a restore. Waiting two minutes would do as well.
        load(table, f"{OLD}/0.csv", range(5), "--replace", "--null", "none")
    for table in "control", "snapshots":
        load(table, f"{NEW}/0.csv", range(5), "--append")
    for k in 10, 11, 12:
        load("hourly", f"{NEW}/latest.csv", [k], "--append")
    (c.root / "files/corrected" / OLD / "0.csv").unlink()
    load("corrected", f"{OLD}/1.csv", range(10, 15), "--replace", "--drop-unmatched")
    confirmed = {table: values(c, table) for table in tables}

    restore(c, "a/1", c.root / "backup")
    said = {table: c.run("load", table, c.root / "files" / table / day, site="b")[0] for table, day in tables.items() if day}
    assert (control := values(c, "control")) in (None, confirmed["control"]), control
    wrong = {table: (found, confirmed[table]) for table in said if (found := values(c, table)) not in (None, confirmed[table])}
verdict(not wrong, f"the plain loads exited with {said}; what jobs then gave, and what had been confirmed: {wrong}")
