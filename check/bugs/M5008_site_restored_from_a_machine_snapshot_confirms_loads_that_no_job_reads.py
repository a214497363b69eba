"""The only machine of site b is put back from a snapshot of the whole machine. Its operator first deletes <data>/ledger, as docs/maintenance.md says.
The site's log is now behind the position that the ledger has as published. So the site confirms new loads, and takes them for published already.
They never reach the ledger, and jobs finish without them.

Each confirmed load should be in every later job, or else the site should refuse loads or hold jobs. The control restores only the data folder, which the node notices.
"""
import shutil
import subprocess

from plain import plain
from trial import eventually, verdict

with plain("a/0", "b/0", "c/0") as c:
    home = c.folder("b/0")

    def play(table, restored):
        c.load("b", table, [0], "batch=old")
        c.stop("b/0")
        subprocess.run(["cp", "-a", restored, c.root / "snapshot"], check=True)
        c.start("b/0")
        for n in range(1, 16):
            c.load("b", table, [n], "batch=between", "--append")
        c.must("drop", "--table", table, "--partition", "batch=between")  # so that no rows go with the disk
        c.stop("b/0")
        shutil.rmtree(restored)
        shutil.move(c.root / "snapshot", restored)
        shutil.rmtree(home / "data" / "ledger")
        c.start("b/0")
        eventually(lambda: c.run("forgo", table, site="b")[0] == 0, "site b's log serves")
        said = [c.load("b", table, [n], "batch=new", "--append", "--patience", "80s") for n in (100, 101, 102)]
        c.run("tables")  # This has every site publish.
        code, out, why = c.answer_or_wait(f"SELECT 'rows: ' || count(*) AS n FROM {table} WHERE k >= 100")
        return code, out, why, said

    control = play("control", home / "data")
    assert "rows: 3" in control[1], control
    code, out, why, said = play("scans", home)
    verdict(code != 0 or "rows: 3" in out, f"the loads said {said}; a job then gave {out!r}, {why!r}; the doctor says {c.run('doctor', '--skip-jobs')[:2]}")
