"""A removed node that was down exits with 3 "as soon as it reaches a node that knows" (docs/maintenance.md).

Two nodes are removed while they are down. One starts at once, as the control, and the other 400 days later.
"""
from plain import plain, with_clock
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1", "b/2", "c/2") as c:
    for node in "b/2", "c/2":
        c.must("drain", node, limit=180)
        c.stop(node)
        eventually(lambda node=node: c.run("remove", node)[0] == 0, f"{node} was removed")
    c.start("c/2")
    eventually(lambda: c.running["c/2"].poll() == 3, "the control exited with 3")

    c.stop()
    later = with_clock(c, 400)
    for node in "a/1", "b/1", "c/1", "b/2":
        c.start(node, later)

    def refusals():
        lines = (c.folder("b/2") / "log").read_text().splitlines()
        return sum("cannot renew" in line and "has been removed" in line for line in lines)

    eventually(lambda: c.running["b/2"].poll() is not None or refusals() >= 3, "b/2 exited or was told three times")
    code = c.running["b/2"].poll()
    verdict(code == 3, f"b/2 was told {refusals()} times that it has been removed, and its exit code is {code}")
