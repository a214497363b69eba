"""A command gives up after about its --patience (docs/commands.md). The control is `braid tables`.

The backup takes a fixed minute, so a crowded machine can only make it later.
"""
import time

from plain import plain
from trial import verdict

with plain("a/1", "b/1", "c/1") as c:

    def seconds_to_give_up(*words):
        began = time.monotonic()
        code, _, error = c.run(*words, "--patience", "3s", site="a", limit=180)
        assert code == 5, (code, error)
        return time.monotonic() - began, error

    assert c.until(lambda: "3 of 3 voters" in c.run("doctor")[1])
    c.stop("b/1", "c/1")
    assert seconds_to_give_up("tables")[0] < 55, "the control failed"
    took, error = seconds_to_give_up("backup", c.root / "ledger.backup")
    verdict(took < 55, f"after {took:.0f} s the backup said {error!r}")
