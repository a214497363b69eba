"""A file of no known format, such as `app.pid`, ends a follower, and jobs then finish without the folder's later lines.

A plain load that meets such a file fails too, but jobs wait for it. That is the control. The follower should go on, or jobs should wait.
"""
from handlers import write
from plain import plain
from shipping import following, lines
from trial import eventually, verdict

with plain("a/0") as c:
    (folder := c.root / "nightly").mkdir()
    (folder / "first.json").write_text(lines(range(200)))
    c.must("load", "nightly", folder, site="a")
    (folder / "app.pid").write_text("4711\n")
    (folder / "second.json").write_text(lines(range(200, 300)))
    c.run("load", "nightly", folder, site="a")
    code, out, _ = c.answer_or_wait("SELECT count(*) FROM nightly", lasting=5)
    assert code or out.split()[-1] == "300", out

    with following(c, "app") as f, open(f.folder / "app.json", "ab") as log:
        write(log, lines(range(200)))
        f.catch_up()
        (f.folder / "app.pid").write_text("4711\n")
        write(log, lines(range(200, 300)))
        # A marker cannot be seen while jobs wait, so this looks at the table's rows without waiting.
        partial = "sql", "--format", "csv", "--allow-partial", "SELECT count(*) FROM app WHERE k >= 0"
        eventually(lambda: f.has_ended() or c.run(*partial, site="a")[1].endswith("300"), "the follower loaded the later lines")
        counts = None if c.answer_or_wait("SELECT count(*) FROM app", lasting=5)[0] else f.counts()
verdict(counts in (None, (300, 300)), f"300 lines were written, and a job gives {counts}")
