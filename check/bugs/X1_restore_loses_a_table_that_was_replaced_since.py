"""A table that is made in SQL gains each night's rows by CREATE OR REPLACE, as the refusal of INSERT advises. A backup is taken, the next
night's statement runs, and then the ledger's disks are lost. No stored file is harmed. The operator restores the backup as docs/ledger.md says.

"Tables and outputs that the backup names can be read again", so the table should have the backup's rows, or the newer ones.
The control is a second table, which was not replaced. The policy only shortens the minute for which a replaced table is kept.
"""
from plain import plain
from restoring import answer, await_sweeps, restore_backup
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    c.must("policy", "--replaced", "2s")
    c.load("a", "tonight", range(100))
    c.must("sql", "CREATE TABLE history AS SELECT k FROM tonight")
    c.must("sql", "CREATE TABLE control AS SELECT k + 1 AS k FROM tonight")
    c.must("drop", "--table", "tonight")  # as retention would, so the tables have the only copy of these rows
    c.must("backup", c.root / "backup")

    c.load("a", "tonight", [1_000_000])
    c.must("sql", "CREATE OR REPLACE TABLE history AS SELECT k FROM history UNION ALL SELECT k FROM tonight")
    assert answer(c, "SELECT sum(k) FROM history")[1] == ["1004950"]
    eventually(lambda: "replaced or dropped" in c.must("jobs"), "the replaced table was dropped")
    await_sweeps(c)

    restore_backup(c)
    assert answer(c, "SELECT sum(k) FROM control")[1] == ["5050"], "the control failed"
    code, rows, error = answer(c, "SELECT sum(k) FROM history")
    verdict(rows in (["4950"], ["1004950"]), f"after the restore the table gave {code} {rows} {error}")
