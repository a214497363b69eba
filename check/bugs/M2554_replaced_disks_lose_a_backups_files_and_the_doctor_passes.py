"""The newest backup "holds the files that it names", and the doctor exits with 0 only if all is well (docs/backup.md; promises 40, 42 and 96).

After a backup a table is rebuilt. Each site's only node then gets a new disk, in turn, as docs/maintenance.md says. The doctor passes after each, and says
that the backup holds its files. So a restore must have the table. The control is a table that was not rebuilt.
"""
import shutil

from plain import plain
from restoring import answer, await_sweeps, restore_backup, stored
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    c.must("policy", "--replaced", "2s")
    c.must("sql", "CREATE TABLE history AS SELECT 1 AS k")
    held = stored(c, "job-")
    c.must("sql", "CREATE TABLE control AS SELECT 2 AS k")
    c.must("backup", c.root / "backup")
    c.must("sql", "CREATE OR REPLACE TABLE history AS FROM history UNION ALL SELECT 10")
    eventually(lambda: "replaced or dropped" in c.must("jobs"), "the replaced table was dropped")
    await_sweeps(c)
    live = {path.parent.name for path in stored(c, "job-") - held}

    def is_repaired():
        code, out, _ = c.run("doctor", "--skip-jobs")
        if any("backup" in line and " ok " not in line for line in out.splitlines() if "docs/backup.md" not in line):
            verdict(True, f"the doctor tells: {out}")
        return code == 0 and "3 of 3 voters" in out and "holds its files until" in out and all(len(stored(c, owner)) >= 2 for owner in live)

    for node in c.nodes:
        if any(path.is_relative_to(c.folder(node)) for path in held):
            c.stop(node)
            shutil.rmtree(c.folder(node) / "data")
            c.start(node)
            eventually(lambda node=node: (c.folder(node) / "data/ledger/seat.json").exists() and is_repaired(), "the doctor passed")

    restore_backup(c)
    assert answer(c, "SELECT sum(k) FROM control")[1] == ["2"], "the control failed"
    seen = answer(c, "SELECT sum(k) FROM history")
    verdict(seen[1] == ["1"], f"the doctor passed and said that the backup holds its files; after a restore the table gave {seen}")
