"""Spark doubles a backslash in a quoted field. A load should give the value that was written, or refuse. The control has --escape.
"""
from plain import plain
from trial import verdict

WRITTEN = "C:\\logs,old"

with plain("a/1") as c:
    (file := c.root / "part-00000-c000.csv").write_text('id,path\n1,"' + WRITTEN.replace("\\", "\\\\") + '"\n')
    c.must("load", "control", file, "--escape", "\\")
    assert c.run("load", "t", file, limit=180)[0] is not None
    control, got = (c.answer_or_wait(f"SELECT path = '{WRITTEN}' AS same, path FROM {table}") for table in ("control", "t"))
    assert "true" in control[1], control
verdict(got[0] != 0 or "true" in got[1], got)
