"""A job that waits for a site fails at its deadline, and not before (promises 6c and 20), also if that is the longest that can be given.

A refusal of such a deadline would do too.
"""
import json

from plain import plain
from trial import duck, eventually, verdict

DEADLINES = {"control": "2000000h", "never": "2562047h47m16s"}

with plain("a/1", "b/1", "c/1") as c:
    assert c.until(lambda: c.run("nodes")[1].count("voter") == 3), c.run("nodes")
    for n, site in enumerate("ab"):
        duck(f"COPY (SELECT range + {n} * 300000 AS k FROM range(300000)) TO '{c.root}/{site}.parquet'")
        c.must("load", "t", c.root / f"{site}.parquet", site=site)
    for n, (name, deadline) in enumerate(DEADLINES.items()):  # each has minutes of work at each site
        slow = f"SELECT count(*) FROM t WHERE levenshtein(repeat(k::VARCHAR, 80), repeat('x', 400)) > {n}"
        code, _, error = c.run("submit", "--name", name, "--deadline", deadline, slow, site="a")
        if code != 0:
            assert name == "never", error
            verdict(code in (2, 3), error)
    eventually(lambda: c.must("jobs", site="a").count("running") == 2, "both jobs ran")
    c.stop("b/1")

    def jobs():
        return {job["name"]: job for job in map(json.loads, c.must("jobs", "--json", site="a").splitlines())}

    c.until(lambda: jobs()["never"]["state"] == "failed", 45)
    control, never = jobs()["control"], jobs()["never"]
    assert control["state"] == "running", control
    verdict(never["state"] != "failed", f"the job that is due in 292 years is {never['state']}: {never.get('reason')}")
