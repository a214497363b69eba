"""A command that exits with 0 has taken effect, also through a node that has run through two restores.

A backup is restored, and a day is sealed through a/3. The same backup is restored again while a/3 is paused, so the ledger uses its revisions again.
The seal is then repeated through a/3, and a job on that day must not wait for it.
"""
import os
import re
import signal

from plain import plain
from signs import PATIENCE, log_of, rows_unless_waiting
from trial import verdict

with plain("a/1", "a/2", "a/3") as c:
    (c.root / "third.yaml").write_text(re.sub(r"127\.0\.0\.1:\d+", c.nodes["a/3"], (c.root / "a.yaml").read_text()))
    c.load("a", "scans", [1], "day=2027-01-04")
    c.must("declare", "scans", "--sites", "a", "--seal-by", "day")
    c.must("backup", c.root / "backup")

    def restore() -> None:
        os.killpg(c.running["a/3"].pid, signal.SIGSTOP)
        c.stop("a/1", "a/2")
        c.must("restore", c.root / "backup", "--config", c.folder("a/1") / "node.yaml")
        c.start("a/1")
        c.start("a/2")
        # A lead lists all tables every few seconds, which would refresh its memory of them.
        assert c.until(lambda: re.search(r"a/[12] .* lead", nodes := c.run("nodes")[1]) and re.search(r"a/2 .*learner", nodes), PATIENCE)
        os.killpg(c.running["a/3"].pid, signal.SIGCONT)

    def seal() -> None:
        assert c.until(lambda: c.run("seal", "scans", "day=2027-01-04", site="third")[0] == 0, PATIENCE)

    restore()
    for n in range(30):  # so that the first ledger's revisions get well ahead
        c.must("user", "add", f"analyst{n}", "--out", c.root / f"analyst{n}.yaml", limit=PATIENCE)
    seal()
    c.must("tables", site="third")
    restore()
    seal()
    rows = rows_unless_waiting(c, "SELECT sum(k) FROM scans WHERE day = '2027-01-04'")
    verdict(rows == ["1"], f"after the seal the job gives {rows}; a/3 has started afresh {log_of(c, 'a/3').count('starts afresh')} times")
