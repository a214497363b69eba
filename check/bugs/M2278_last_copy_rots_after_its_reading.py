"""One of a site's two nodes is removed, after the other has read every file back. That one's copies then rot, and the table is lost."""
from plain import plain
from restoring import answer, stored
from trial import verdict

with plain("a/1", "a/2") as c:
    c.load("a", "t", [1, 20])
    assert answer(c, "SELECT sum(k) FROM t")[1] == ["21"], "the control failed"
    c.must("drain", "a/2", limit=300)
    c.must("remove", "a/2", limit=300)
    c.stop()
    for path in stored(c, "load-"):
        if path.is_relative_to(c.folder("a/1")):
            path.write_bytes(path.read_bytes()[::-1])
    c.start("a/1")
    assert answer(c, "SELECT 1")[1] == ["1"], "the node did not start"
    said = c.until(lambda: "no live node has" in (doctor := c.run("doctor", "--skip-jobs")[1]) and doctor, 300)
    assert said or answer(c, "SELECT sum(k + 0) FROM t")[1] == ["21"]
verdict(not said, said or "the table is whole")
