"""A node's key should be of no use once its certificate has expired. A cluster is switched off, and its folders are started 400 days later.

The administrator follows the doctor's advice for b/1, which must come back with its rows. Node c/1 was retired and never removed, and must stay out.
"""
import re

from plain import plain, with_clock
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    c.load("b", "t", [1, 2])
    later = with_clock(c, 400)
    c.stop()
    for node in c.nodes:
        c.start(node, later)

    def logged(node, text):
        return (c.folder(node) / "log").read_text().count(text)

    def is_renewed(node):
        return logged(node, "renewed this node's certificate") > 0

    def stays_out(node):
        refusal = "an administrator must let it back in"
        before = logged(node, refusal)
        eventually(lambda: is_renewed(node) or logged(node, refusal) > before, f"{node} was renewed or refused")
        return not is_renewed(node)

    if not stays_out("c/1"):
        verdict(False, "c/1 was renewed for its key alone")
    eventually(lambda: re.search(r"(?s)ask to come back: b/1.*braid invite.*join-token", c.run("doctor", site="a")[1]), "the doctor named the remedy")
    (token := c.folder("b/1") / "join-token").write_text(c.must("invite", site="a"))
    eventually(lambda: is_renewed("b/1") and not token.exists(), "b/1 was renewed, and deleted its token")
    eventually(lambda: c.sql("SELECT sum(k) FROM t", site="a")[1] == ["3"], "b's rows were read")
    verdict(stays_out("c/1") and not re.search(r"c/1\s+up", c.run("nodes", site="a")[1]), c.run("nodes", site="a")[1])
