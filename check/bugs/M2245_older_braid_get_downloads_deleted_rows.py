"""A download has one version of a SQL table, or fails, whichever release makes it (check/promises.md 12 and 19g).

The nodes have been upgraded, and one analyst's machine has not. A node cannot know whether that client would leave out
deleted rows, so it must refuse it by name. The control is the same command with the nodes' own release.
"""
import plain
from trial import verdict

with plain.plain("a/1") as c:
    c.must("sql", "CREATE TABLE docks PARTITIONED BY (dock) AS SELECT range AS dock FROM range(3)")
    c.must("sql", "DELETE FROM docks WHERE dock = 1")
    assert sorted(c.must("get", "docks", "-").split()[1:]) == ["0", "2"], "the control failed"
    plain.BRAID = plain.old_release(c)
    code, rows, error = c.run("get", "docks", "-", limit=90)
    assert code is not None, error
    verdict(code == 3 and "version mismatch" in error, f"the old command exited with {code}, gave {rows.split()[1:]} and said {error!r}")
