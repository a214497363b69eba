"""A job whose filter excludes the expired rows "runs as usual" (docs/reloading.md), and an heir "recognises the inherited files" (docs/reloading.md).

Site d loads a growing folder night by night, and its oldest days expire. It is retired, and the same command then runs at its heir.
The control is the same repeat at d.
"""
import datetime

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()

with plain("a/1", "b/1", "c/1", "d/1") as c:
    for ago in range(9, 0, -1):
        (folder := c.root / "scans" / f"day={TODAY - datetime.timedelta(ago)}").mkdir(parents=True)
        (folder / "rows.csv").write_text(f"k\n{ago}\n")
        c.must("load", "scans", c.root / "scans", site="d")
    c.must("retain", "scans", "--days", 5, "--drop-now")
    eventually(lambda: c.sql("SELECT count(*) FROM scans WHERE k > 5", limit=180)[1] == ["0"], "the old days expired")

    def after_repeat(site):
        assert "nothing to load" in c.must("load", "scans", c.root / "scans", site=site)
        seen = c.sql("SELECT count(*) FROM scans WHERE k <= 2", limit=180)
        assert seen[:2] == (0, ["2"]), seen
        return seen[2]

    control = after_repeat("d")
    assert "expired" not in control, control
    c.must("drain", "d", "--to", "c", limit=180)
    c.must("remove", "d")
    told = after_repeat("c")
    verdict("expired" not in told, f"after the heir's repeat, a job that excludes the expired rows said: {told}")
