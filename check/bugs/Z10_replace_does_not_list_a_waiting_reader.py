"""`--replace` lists the jobs that read the old rows, or an output made from them (promise 17b).

`invoice` is bound to the output of `rollup`, and waits for a seal. The rows under `rollup` are replaced, and every job that the replacement lists is run again.
Then the seal comes. `invoice` must have been listed, or have the new rows. In the control the seal comes first.
"""
import re

from plain import plain
from trial import verdict

DAY = "day=2027-01-04"

with plain("a/1") as c:
    def play(n, sealed_first):
        jobs = {f"rollup{n}": f"SELECT sum(k) AS total FROM scans{n}", f"invoice{n}": f"SELECT total + k AS due FROM rollup{n}, fees{n} WHERE day = '2027-01-04'"}
        seal = lambda: (c.must("seal", f"fees{n}", DAY), c.must("wait", f"invoice{n}"))
        c.load("a", f"scans{n}", [1], DAY)
        c.must("declare", f"fees{n}", "--sites", "a", "--seal-by", "day")
        c.load("a", f"fees{n}", [10], DAY)
        for name, query in jobs.items():
            c.must("submit", "--name", name, query)
        c.must("wait", f"rollup{n}")
        if sealed_first:
            seal()
        listed = re.findall(r"job \w+ \((\w+)\)", c.load("a", f"scans{n}", [1000], DAY, "--replace"))
        for name in listed:
            c.must("submit", "--name", name, jobs[name])
        seal()
        return listed, c.run("env", "--", "psql", "-XAt", "-c", f"FROM invoice{n}")

    assert (control := play(1, True)) == (["rollup1", "invoice1"], (0, "1010", "")), control
    listed, (code, due, warning) = play(2, False)
verdict(due == "1010" or "invoice2" in listed, f"the replacement listed {listed}; with those run again, psql gives {due} for 1010, with the warning {warning!r}")
