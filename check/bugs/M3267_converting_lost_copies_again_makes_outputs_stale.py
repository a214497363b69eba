"""An output is stale only once its input "has gained or lost rows" (docs/monitoring.md).

A site's only node gets a new disk, and the next job converts an attached CSV file again. The file has not changed. The control is a loaded table that is healed.
"""
import shutil

from plain import plain
from sources import attachable_folder
from trial import verdict

with plain("a/1", "b/1", "c/1") as c:
    (folder := attachable_folder(c) / "scans").mkdir()
    (folder / "rows.csv").write_text("k\n1\n")
    c.must("attach", "attached", folder, site="c")
    c.must("load", "loaded", folder, site="c")
    for table in "attached", "loaded":
        c.must("submit", "--wait", "--name", f"sum_of_{table}", f"SELECT sum(k) FROM {table}", limit=180)
    c.stop("c/1")
    shutil.rmtree(c.folder("c/1") / "data")
    c.start("c/1")
    assert "healed" in c.must("load", "loaded", folder, site="c", limit=180)
    assert c.sql("SELECT sum(k) FROM attached", limit=180)[1] == ["1"]
    stale = c.must("jobs", "--stale")
    assert "sum_of_loaded" not in stale, stale
    verdict("sum_of_attached" not in stale, f"no file has changed, and the stale outputs are: {stale}")
