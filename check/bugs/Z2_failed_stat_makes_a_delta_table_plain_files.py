"""A Delta table's folder is never read as plain files (promise 40a), and passing storage faults change no answer (84).

A Delta table has had one of its two rows updated. While it is loaded, or attached, its share answers `stat` of `_delta_log` with ESTALE.
The command may fail, or the table may have its library's rows. The control has no fault.
"""
import subprocess

import deltalake
import pyarrow
from plain import plain
from signs import PATIENCE, started_with_fault
from trial import BRAID, verdict

with plain("a/1") as c:
    (shared := c.root / "shared").mkdir()
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write(f"attach:\n  folders: [{shared}]\n")
    c.stop()
    c.start("a/1")
    c.settle()
    for table in shared / "accounts", c.root / "accounts":
        deltalake.write_deltalake(table, pyarrow.table({"id": [1, 2], "amount": [10, 20]}))
        deltalake.DeltaTable(table).update({"amount": "25"}, predicate="id = 2")

    def stale(table):
        return ["strace", "-f", "-qq", "-o", "/dev/null", "-P", table / "_delta_log", "-e", "trace=%%stat", "-e", "inject=%%stat:error=ESTALE"]

    def total(name):
        code, out, _ = c.run("sql", "--deadline", "5s", f"SELECT sum(amount) FROM {name}")
        return out.split()[-1] if code == 0 else None

    assert c.run("load", "refused", c.root / "accounts")[0] != 0
    c.must("attach", "sound", shared / "accounts")
    assert c.sql("SELECT sum(amount) FROM sound", limit=PATIENCE)[1] == ["35"]

    subprocess.run([*stale(c.root / "accounts"), BRAID, "load", "loaded", c.root / "accounts", "--profile", c.root / "a.yaml"], capture_output=True, check=False)
    c.stop()
    with started_with_fault(c, "a/1", [shared / "accounts/_delta_log"], "%%stat", "error=ESTALE") as met:
        assert c.until(lambda: c.sql("SELECT 1")[0] == 0, PATIENCE)
        c.run("attach", "attached", shared / "accounts", "--patience", "10s", limit=PATIENCE)
        seen = {"attached": total("attached")}
        assert met(), "the node never looked for the log"
    seen |= {"attached, after the fault": total("attached"), "loaded, after the fault": total("loaded")}
verdict(set(seen.values()) <= {None, "35"}, f"the sum is 35, and braid gives {seen}")
