"""A repeated request warns that its table "has changed since" only if it has.

A nightly script runs twice: a load of a growing folder, which has nothing to load the second time, and a job under the same request id.
The control repeats only the job.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    (folder := c.root / "scans" / "day=2024-01-04").mkdir(parents=True)
    (folder / "rows.csv").write_text("k\n1\n")

    def submit():
        code, _, told = c.run("submit", "--wait", "--request-id", "night", "--name", "total", "SELECT sum(k) FROM scans", limit=180)
        assert code == 0, told
        return told

    c.must("load", "scans", folder.parent)
    submit()
    control = submit()
    assert "has changed" not in control, control
    assert "nothing to load" in c.must("load", "scans", folder.parent)
    told = submit()
    verdict("has changed" not in told, f"after a load that had nothing to load, the repeat said: {told}")
