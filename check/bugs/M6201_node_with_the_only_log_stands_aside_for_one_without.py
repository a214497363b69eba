"""The two nodes of a distant site cannot reach each other, though each reaches the other sites. The lead goes on alone with the site's log, and a moment later stands aside for the other node, which has no log.

Jobs on the site's table then wait for as long as the two are apart. The job should finish, as it does in the control, where one node is dead. It is a race, so the fault is played up to three times.
"""
import os
import re
import signal
import subprocess
from contextlib import suppress

from trial import BRAID, cluster, eventually, verdict

with cluster(nodes={"a": 1, "b": 2, "c": 1}, rtt_ms=150) as t:
    users, running = {"b/0": 54400, "b/1": 54401}, {}

    def shell(script):
        assert (done := t.lab("exec", "b", "--", "sh", "-ec", script))[0] == 0, done

    def start(node):
        """Under a user id of its own, so that a routing rule can single it out."""
        (config,) = [path for path in t.configs() if str(path.parent).endswith(node)]
        as_user = ["setpriv", f"--reuid={users[node]}", "--inh-caps=+dac_override,+fowner", "--ambient-caps=+dac_override,+fowner"]
        with open(t.root / f"{users[node]}.log", "a") as log:
            running[node] = subprocess.Popen([BRAID, "lab", "exec", "b", "--", *as_user, BRAID, "node", "--config", config], env=t.env, stdout=log, stderr=log, start_new_session=True)

    def up():
        return {name: place for name, *place in re.findall(r"(?m)^(b/\d) +up +([\d.]+):(\d+) ", t.at("a", "nodes")[1])}

    def await_well():
        eventually(lambda: len(up()) == 2 and t.at("a", "doctor", "--skip-jobs")[0] == 0, "the doctor was content")

    def rules(verb):
        shell("; ".join(f"ip rule {verb} pref 5 uidrange {users[one]}-{users[one]} to {places[other][0]} ipproto tcp dport {places[other][1]} blackhole"
                        for one, other in (("b/0", "b/1"), ("b/1", "b/0"))))

    def total(n):
        return t.rows(f"SELECT sum(k) FROM t WHERE k > -{n}", limit=90)

    t.must("b", "load", "t", t.file("b.csv", "k\n1\n20\n300\n"))
    await_well()
    places = up()
    try:
        t.event("kill: b/0")
        assert total(0) == ["321"], "the control failed"
        start("b/0")
        await_well()
        t.event("kill: b/1")
        start("b/1")
        shell("ip rule add pref 10 lookup local; ip rule del pref 0")
        for n in 1, 2, 3:
            await_well()
            rules("add")
            eventually(lambda: len(up()) < 2, "one node seemed down")
            seen = total(n)
            findings = [line for line in t.at("a", "doctor", "--skip-jobs")[1].splitlines() if "FAILURE" in line]
            rules("del")
            if seen != ["321"]:
                assert total(9) == ["321"], "no job finished even once the nodes had met again"
                verdict(False, f"after cut {n} a job had not finished in 90 s; the doctor said {findings}")
        verdict(True, "three jobs finished")
    finally:
        for node in running.values():
            with suppress(ProcessLookupError):
                os.killpg(node.pid, signal.SIGKILL)
