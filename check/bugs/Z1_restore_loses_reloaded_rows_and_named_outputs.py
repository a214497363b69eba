"""A restore makes all that the backup names readable (promises 40 and 81).

After a backup, a day is dropped and loaded again from the same file, and a nightly job runs again under its name. Then the ledger's disks are lost, and
no stored file. After the restore each should have the backup's rows, or the newer ones. The controls are a day that was corrected with --replace, and
an output whose job did not run again. The policy only shortens the minute for which a replaced output is kept.
"""
from plain import plain
from restoring import answer, await_sweeps, restore_backup
from trial import eventually, verdict

DAY = "day=2027-01-04"

with plain("a/1", "b/1", "c/1") as c:
    c.must("policy", "--replaced", "2s")
    (path := c.root / "export" / DAY / "rows.csv").parent.mkdir(parents=True)
    path.write_text("k\n7\n8\n")
    c.must("load", "reloaded", path.parents[1], site="a")
    c.load("a", "corrected", [70, 80], DAY)
    c.must("submit", "--wait", "--name", "report", "SELECT k + 1 AS k FROM corrected")
    c.must("submit", "--wait", "--name", "once", "SELECT k + 2 AS k FROM corrected")
    c.must("backup", c.root / "backup")

    c.must("drop", "--table", "reloaded", "--partition", DAY)
    c.must("load", "reloaded", path.parents[1], site="a")
    c.load("a", "corrected", [700, 800], DAY, "--replace")
    c.must("submit", "--wait", "--name", "report", "SELECT k + 1 AS k FROM corrected")
    eventually(lambda: "took the name" in c.must("jobs"), "the replaced output was dropped")
    await_sweeps(c)

    restore_backup(c)
    assert "may have lost its newest loads" in c.answer_or_wait("FROM corrected", lasting=1)[2], "the forgotten correction held no job"
    c.must("forgo", "corrected", site="a")
    total = lambda name: answer(c, f"SELECT sum(k + 0) FROM {name}")
    assert (total("corrected")[1], total("once")[1]) == (["150"], ["154"]), "a control failed"
    table, output = total("reloaded"), total("report")
verdict(table[1] == ["15"] and output[1] in (["152"], ["1502"]), f"after the restore the table gives {table}, and the output {output}")
