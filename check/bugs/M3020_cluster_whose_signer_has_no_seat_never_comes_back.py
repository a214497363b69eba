"""A cluster that has been off for a year comes back by the remedy in its nodes' logs (docs/maintenance.md).

The signer was once down for some seconds, so another node has its seat in the ledger.
"""
import re
import subprocess

from plain import plain, with_clock
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1", "b/2", "c/2") as c:

    def has_seat(node):
        return re.search(rf"{node} .*(voter|learner)", c.run("nodes", site="b")[1] or f"{node} voter")

    def log(node):
        return (c.folder(node) / "log").read_text()

    # A site replaces its own voter, so a/2 must join too late to get a seat.
    eventually(lambda: c.run("nodes")[1].count("voter") == 5, "five nodes voted")
    c.add("a/2")
    c.load("b", "t", [1, 2])
    c.stop("a/1")
    eventually(lambda: not has_seat("a/1") and all(has_seat(node) for node in c.running), "the other nodes had the five seats")
    c.start("a/1")
    eventually(lambda: not (c.folder("a/1") / "data/ledger").exists(), "the signer gave up its seat")
    c.settle()

    later = with_clock(c, 400)
    c.stop()
    for node in c.nodes:
        c.start(node, later)
    eventually(lambda: "an administrator must let it back in" in log("b/1"), "the signer answered b/1")
    advised = re.search("`braid (invite[^`]*)`", log("b/1"))[1].replace("/etc/braid", str(c.folder("a/1")))
    made = subprocess.run([*later, *advised.split()], env={"BRAID_PROFILE": str(c.root / "admin.yaml")}, text=True, capture_output=True, check=False)
    if made.returncode:
        verdict(False, f"every node waits for a join token, and `braid {advised}` says {made.stderr}")
    for node in c.nodes:
        (c.folder(node) / "join-token").write_text(made.stdout)
    eventually(lambda: all("renewed this node's certificate" in log(node) for node in c.nodes), "every node was renewed")
    answer = c.run("sql", "--format", "csv", "--patience", "0", "SELECT sum(k) AS k FROM t", site="b", limit=300)
    verdict(answer[:2] == (0, "k\n3"), answer)
