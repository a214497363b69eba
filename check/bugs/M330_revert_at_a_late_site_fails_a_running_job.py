"""A load of p=3 fails at site b while it is cut off. A job that does not read p=3 pins the table, and b then reverts a replacement of p=2.

No load is owed to the job, so it should finish. It is not reported as running before b has answered, and b's delayed notice makes it
drop its pin, so it may read the table from before the revert or from after it. The revert races with b's answer, so there are eight tables.
CONTROL=1 leaves out the failed load.
"""
import json, os, time
from concurrent.futures import ThreadPoolExecutor
from trial import *

tables = [f"t{i}" for i in range(8)]
with cluster("abc", disk="1g") as c, ThreadPoolExecutor(8) as pool:
    def prepare(t):
        c.must("b", "load", t, c.file(f"{t}/p=2/0.csv", "k\n1\n").parent)
        return json.loads(c.must("b", "load", t, "--replace", "--json", c.file(f"{t}/p=2/0.csv", "k\n2\n").parent))["load"]

    def play(t, load):
        if not os.environ.get("CONTROL"):
            assert c.at("b", "load", t, c.file(f"{t}/p=3/bad.csv", "k\n1\n2,3\n").parent, "--patience", "2s")[0] in (1, 5)
        c.must("a", "submit", "--name", f"sum_{t}", f"SELECT sum(k) FROM {t} WHERE p = 2")
        while not (status := json.loads(c.must("a", "status", f"sum_{t}", "--json")))["stages"]:
            assert time.time() < back
        assert status["job"]["state"] == "waiting"
        c.must("b", "revert", t, load, "--patience", "90s")
        code, _, error = c.at("a", "wait", f"sum_{t}", "--timeout", "30s")
        return c.must("a", "get", f"sum_{t}", "-").split()[-1] if code == 0 else error[-260:-130]

    loads = list(pool.map(prepare, tables))
    c.event("cut: b, for: 45s")
    back = time.time() + 45
    answers = list(pool.map(play, tables, loads))
    verdict(set(answers) <= ({"2"} if os.environ.get("CONTROL") else {"1", "2"}), answers)
