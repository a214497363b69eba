"""A command that exits with 0 has taken effect (promises 17b, 18, 19 and 79).

After a backup, a bad replacement is reverted, a day is sealed, and a table is declared for two sites. The ledger is lost and restored. One node of c is
paused all the while, as a frozen machine is, so it is not restarted. It is neither a lead nor a member. Once the doctor passes, the operator repeats the
three commands through that node. They must take effect or fail. In the control that node is restarted too.
"""
import json
import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import rows_unless_waiting
from trial import verdict

DAY = "day=2027-01-04"


def play(restarted):
    with plain("a/1", "b/1", "c/1", "c/2", "c/3", "c/4") as c:
        has_members = lambda: len(re.findall(r"(?m)^c/\d +up .*(voter|learner)", c.run("nodes")[1])) == 2
        assert c.until(has_members)
        idle = re.findall(r"(?m)^(c/\d) .*  gateway$", c.must("nodes"))[-1]
        profile = (c.root / "c.yaml").read_text()
        (c.root / "c.yaml").write_text(re.sub(r"127\.0\.0\.1:\d+", c.nodes[idle], profile))
        for table in "reverted", "sealed", "declared":
            c.load("c", table, [1], DAY)
        bad = json.loads(c.load("c", "reverted", [1000], DAY, "--replace", "--json"))["load"]
        c.must("backup", c.root / "backup")
        commands = [("revert", "reverted", bad), ("seal", "sealed", DAY), ("declare", "declared", "--sites", "b,c")]
        for command in commands:
            c.must(*command, site="c")
        c.must("tables", site="c")

        os.killpg(c.running[idle].pid, signal.SIGSTOP)
        c.stop(*(stopped := [node for node in c.nodes if restarted or node != idle]))
        for node in stopped:
            shutil.rmtree(c.folder(node) / "data" / "ledger", ignore_errors=True)
        c.must("restore", c.root / "backup", "--config", c.folder("a/1") / "node.yaml")
        for node in stopped:
            c.start(node)
        assert c.until(has_members)
        os.killpg(c.running[idle].pid, signal.SIGCONT)
        c.until(lambda: c.running[idle].poll() is not None or c.run("doctor")[0] == 0)
        if c.running[idle].poll() is not None:  # it may end when it hears of the restore
            c.start(idle)
        c.settle()

        reverted, sealed, declared = (c.run(*command, site="c")[0] == 0 for command in commands)
        c.must("declare", "sealed", "--sites", "c", "--seal-by", "day")
        total = lambda table: rows_unless_waiting(c, f"SELECT sum(k) FROM {table} WHERE day = '2027-01-04'")
        return [what for what, shows in [
            ("`revert` exits with 0, and the table keeps the bad rows", reverted and total("reverted") != ["1"]),
            ("`seal` exits with 0, and a job still waits for that seal", sealed and total("sealed") != ["1"]),
            ("`declare` exits with 0, and a job finishes without site b", declared and total("declared") is not None),
        ] if shows]


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [True, False])
assert not control, control
verdict(not seen, "; ".join(seen) or "each command took effect or failed")
