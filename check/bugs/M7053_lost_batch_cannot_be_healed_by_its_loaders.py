"""A site merges many small loads into a batch, and then loses its stored files. Each file is loaded again by a command of its own, as its loader would.

Every such command was refused, since it lacked the other loaders' files. They should heal the batch between them.
"""
import shutil

from plain import plain
from trial import eventually, verdict

LOADS = 40

with plain("a/0", "b/0", "c/0") as c:
    files = [c.root / f"dock{n}" / "hits.csv" for n in range(LOADS)]
    for n, path in enumerate(files):
        path.parent.mkdir()
        path.write_text("k\n" + "".join(f"{k}\n" for k in range(100 * n, 100 * n + 100)))
        c.must("load", "hits", path, site="b")
    eventually(lambda: "merged small loads into a batch" in (c.folder("b/0") / "log").read_text(), "the loads were merged")
    c.must("tables")
    c.stop("b/0")
    for owner in (c.folder("b/0") / "data" / "store" / "kept").glob("load-*"):
        shutil.rmtree(owner)
    c.start("b/0")
    eventually(lambda: "load-" in c.run("loads", "hits", "--lost")[1], "the loss was seen")
    said = [c.run("load", "hits", path, site="b") for path in files]
    if refused := [error for code, _, error in said if code != 0]:
        verdict(False, f"{len(refused)} commands were refused, such as with {refused[0]}")
    print(said[-2:])
    eventually(lambda: (lost := c.run("loads", "hits", "--lost"))[0] == 0 and "load-" not in lost[1], "nothing was lost any more")
    seen = c.answer_or_wait("SELECT count(*) || ' ' || sum(k) AS n FROM hits")
    verdict(f"{LOADS * 100} {sum(range(LOADS * 100))}" in seen[1], seen)
