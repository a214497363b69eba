"""Nodes with different DuckDBs refuse each other by name, and lose nothing by it (docs/upgrading.md).

The other release is this binary with another version in its DuckDB library, or the one that $OTHER names.
Site a is upgraded first, which leaves it without the ledger's quorum.
"""
import os
import re
import subprocess

from plain import plain
from trial import BRAID, verdict

with plain("a/1", "b/1", "c/1", "c/2") as c:
    for n, site in enumerate("abc"):
        c.load(site, "t", [n, 5])
    c.must("submit", "--wait", "--name", "total", "SELECT sum(k) FROM t")
    # Either of c's nodes may have got its vote. The other is upgraded early, so that b keeps the quorum.
    voter = re.search(r"(c/\d) .*voter", c.must("nodes"))[1]
    spare = "c/1" if voter == "c/2" else "c/2"
    print(f"{voter} votes")
    own = c.sql("SELECT version()")[1][0]
    other = os.environ.get("OTHER") or c.root / "other"
    if "OTHER" not in os.environ:
        other.write_bytes(BRAID.read_bytes().replace(own.encode() + b"\0", b"v9" + own[2:].encode() + b"\0"))
        other.chmod(0o755)

    def restart(*nodes):
        for node in nodes:
            c.stop(node)
            c.start(node, (other,))

    def says(site, verb, pattern):
        def matches():
            code, out, error = c.run(verb, site=site)
            return code != 0 and re.search(pattern, out + error, re.DOTALL) and "--force" not in out and "restoring" not in out
        if not c.until(matches, 45):
            verdict(False, f"{verb} at {site} does not say {pattern}: {c.run(verb, site=site)}")

    def refuses_join(program, words):
        flags = "--token", c.token, "--name", "d/1", "--address", "127.0.0.1:9", "--config", c.root / "d/node.yaml", "--data", c.root / "d/data"
        joined = subprocess.run([program, "join", c.nodes["b/1"], *flags], text=True, capture_output=True, check=False)
        if not joined.returncode or words not in joined.stderr or "--force" in joined.stderr:
            verdict(False, f"a join ended with {joined.returncode}: {joined.stderr}")

    refuses_join(other, "version mismatch: d/1 runs")
    restart("a/1")
    says("a", "doctor", rf"version mismatch.*: b/1, c/\d.*; theirs is wire version \d+ with DuckDB {own}, and a/1 has.*no quorum.*b/1 runs another version")
    says("b", "doctor", rf"version mismatch.*: a/1; theirs is .*, and b/1 has wire version \d+ with DuckDB {own}")
    says("a", "nodes", rf"b/1 +other version.*b/1 runs wire version \d+ with DuckDB {own}.*upgrading.md")
    restart(spare)
    says("b", "nodes", rf"a/1 +other version(?=.*{voter} +up).*{spare} +other version")
    for node, peer in ("a/1", "b/1"), ("b/1", "a/1"), (voter, spare):
        assert re.search(rf"peer\W+{peer}", (c.folder(node) / "log").read_text()), node

    refuses_join(BRAID, "version mismatch: the cluster's nodes differ")  # the only signer is a/1

    c.must("submit", "--name", "mixed", "SELECT sum(k) FROM t", site="b")
    if c.run("wait", "mixed", "--timeout", "15s", site="b")[0] == 0:
        verdict(False, "a job ran on two DuckDBs")
    restart("b/1", voter)
    c.settle()
    c.must("wait", "mixed")
    answers = [c.sql(query)[1] for query in ("FROM total", "FROM mixed", "SELECT sum(k) FROM t")]
    verdict(answers == [["18"]] * 3, f"after the upgrade, the old output, the job that waited and the table give {answers}")
