"""After a backup, site b corrects a day with --replace: once to read its file with --null, and once to take a bad file out. Then the ledger is restored.

The restored table has every file of those loads, so the site owes nothing, and jobs give the uncorrected rows with no warning.
They should wait, as they do in the control, whose correction has other bytes.
"""
from operating import restore, values, write
from plain import plain
from trial import verdict

DAY, TABLES = "day=2027-01-04", ("control", "read_anew", "bad_file")

with plain("a/1", "b/1", "c/1") as c:
    def load(table, *flags):
        c.must("load", table, c.root / "files" / table / DAY, *flags, site="b")

    for table in TABLES:
        write(c, f"{table}/{DAY}/good.csv", [1, 2])
        write(c, f"{table}/{DAY}/bad.csv", [3, 999])
        load(table)
    c.must("backup", c.root / "backup")
    write(c, f"control/{DAY}/bad.csv", [3, 4])
    load("control", "--replace")
    load("read_anew", "--replace", "--null", "999")
    (c.root / "files/bad_file" / DAY / "bad.csv").unlink()
    load("bad_file", "--replace", "--drop-unmatched")
    confirmed = {table: values(c, table) for table in TABLES}
    assert confirmed == {"control": [1, 2, 3, 4], "read_anew": [1, 2, 3], "bad_file": [1, 2]}, confirmed

    restore(c, "a/1", c.root / "backup")
    wrong = {table: found for table in TABLES if (found := values(c, table)) not in (None, confirmed[table])}
    assert "control" not in wrong, wrong
verdict(not wrong, f"the corrections had given {confirmed}, and after the restore jobs gave {wrong}")
