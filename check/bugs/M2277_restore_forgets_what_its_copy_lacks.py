"""A load is confirmed after the backup, and then every copy of the ledger is lost, and the site's log. The restored table has only the backup's rows."""
import shutil

from plain import plain
from restoring import answer, restore_backup
from trial import verdict

with plain("a/1") as c:
    c.load("a", "t", [1])
    c.must("backup", c.root / "backup")
    c.load("a", "t", [20])
    c.stop()
    shutil.rmtree(c.folder("a/1") / "data/site-log")  # which has a load for only a minute or so
    restore_backup(c)
    assert "may have lost its newest loads" in c.answer_or_wait("SELECT sum(k) FROM t", lasting=1)[2]
    c.must("forgo", "t", site="a")
    rows = answer(c, "SELECT sum(k) FROM t")[1]
    assert rows in (["1"], ["21"]), rows
verdict(rows == ["21"], f"after the restore the sum is {rows}")
