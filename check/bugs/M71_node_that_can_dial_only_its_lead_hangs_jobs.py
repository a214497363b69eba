"""One node that can be dialled, but can dial no neighbour except its lead, stops no job (promise 20), as it stops none when it is dead.

Site a has five nodes, and every split is on three. Not every job meets the fault, so up to twelve are run. The control is that the stuck one finishes once that node is killed.
"""
import re, signal, time
from contextlib import suppress
from trial import *


def shell(c, site, script):
    done = c.lab("exec", site, "--", "sh", "-ec", script)
    assert done[0] == 0, done


@contextmanager
def under_own_users(c, site):
    """Restarts each node of a site under a user id of its own, so that a routing rule can single it out. Gives the ids and the processes, by name."""
    c.event(f"kill: {site}")
    users, nodes = {}, {}
    try:
        for user, config in enumerate(sorted((c.root / "disk").glob(f"*/nodes/{site}/*/node.yaml")), 54400):
            name = f"{site}/{config.parent.name}"
            as_user = ["setpriv", f"--reuid={user}", "--inh-caps=+dac_override,+fowner", "--ambient-caps=+dac_override,+fowner"]
            users[name], nodes[name] = user, subprocess.Popen([BRAID, "lab", "exec", site, "--", *as_user, BRAID, "node", "--config", config], env=c.env,
                                                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        assert any(c.at(site, "doctor")[0] == 0 or time.sleep(1) for _ in range(60))
        yield users, nodes
    finally:
        for node in nodes.values():
            with suppress(ProcessLookupError):
                os.killpg(node.pid, signal.SIGKILL)


QUERY = "SELECT count(*), sum(n) FROM (SELECT id % 400000 AS g, count(*) AS n, max(v) AS m FROM t WHERE id >= {} GROUP BY g) WHERE m >= 0"

with cluster("ab", nodes={"a": 5, "b": 1}) as c:
    for part in range(10):
        c.table("t", f"SELECT {part} * 1000000 + range AS id, hash(id) AS v FROM range(400000)", sites="a", under=f"part={part}")
    with under_own_users(c, "a") as (users, nodes):
        listed = re.findall(r"(?m)^(a/\d+) +up +([\d.]+):(\d+) (.*)$", c.must("a", "nodes"))
        (mute, *_), *others = [node for node in listed if "lead" not in node[3]]
        for _, address, port, _ in others:
            shell(c, "a", f"ip rule add pref 5 uidrange {users[mute]}-{users[mute]} to {address} ipproto tcp dport {port} unreachable")
        shell(c, "a", "ip rule add pref 10 lookup local; ip rule del pref 0")
        for n in range(1, 13):
            c.must("b", "submit", "--name", "after", QUERY.format(-n))
            if c.at("b", "wait", "after", limit=60)[0] != 0:
                status = c.at("b", "status", "after")[1].splitlines()[0]
                os.killpg(nodes[mute].pid, signal.SIGKILL)
                assert c.at("b", "wait", "after", limit=75)[0] == 0
                verdict(False, f"job {n} after {mute} lost its way to its neighbours: {status}")
    verdict(True, "twelve jobs finished")
