"""A node dies after a sample's total has been broadcast. The sample is drawn again, and the job pairs its rows with the first sample's total."""
import json
import os

from plain import plain
from trial import duck, eventually, verdict

os.environ["BRAID_LOG"] = "debug"  # only to see which node drew the sample
QUERY = """WITH s AS (SELECT {} AS v FROM prices USING SAMPLE 1000 ROWS)
SELECT v, total, note FROM (SELECT v, '' AS note FROM s UNION ALL SELECT 0, note FROM notes), (SELECT sum(v) AS total FROM s)"""

with plain("b/0", "c/0", "d/0", "a/0", "a/1") as c:
    def load(site, table, select):
        duck(f"COPY ({select}) TO '{c.root}/{site}.parquet'")
        c.must("load", table, c.root / f"{site}.parquet", site=site)

    def has_mapped(job):
        stages = json.loads(c.must("status", "--json", job["id"], site="b"))["stages"]
        return len(stages) == 3 and {s["site"] for s in stages[-1]["sites"] if 0 < s["batches"] == s["batches_mapped"]} >= {"a", "b"}

    def reducers(job):
        return [node for node in ("a/0", "a/1") if f"op=reduce owner={job['attempt']}" in (c.folder(node) / "log").read_text()]

    def strike(column):
        """Gives the sum of the sample that the job returns, the totals that it states, and whether a's other node drew the sample again."""
        c.stop("c/0")  # which holds the last stage open
        for _ in range(20):
            job = json.loads(c.must("submit", "--json", QUERY.format(column), site="b"))
            eventually(lambda job=job: has_mapped(job), "sites a and b had mapped the last stage")
            if len(nodes := reducers(job)) == 1:
                break
            c.must("cancel", job["id"], site="b")
        (victim,) = nodes
        c.stop(victim)
        hit = c.until(lambda: len(reducers(job)) == 2 and has_mapped(job), 45)
        c.start("c/0")
        c.must("wait", job["id"], site="b", limit=180)
        c.must("get", job["id"], c.root / job["id"], site="b")
        c.start(victim)
        return *duck(f"SELECT sum(v)::BIGINT, list(DISTINCT total::BIGINT) FROM '{c.root}/{job['id']}/*.parquet'")[0], hit

    def play(column):
        """Braid chooses where work runs, so a kill can miss. Such a job must be right too, but only a hit can pass."""
        for _ in range(6):
            eventually(lambda: c.run("nodes")[1].count("voter") == 5, "five nodes voted")
            c.settle()
            summed, stated, hit = strike(column)
            if hit or stated != [summed]:
                return summed, stated
        raise AssertionError("the sample was never drawn again")

    load("a", "prices", "SELECT i AS whole, i::DOUBLE AS floating FROM range(50000) r(i)")
    for site in "bc":
        load(site, "notes", f"SELECT md5('{site}' || i) AS note FROM range(100000) r(i)")
    summed, stated = play("whole")
    assert stated == [summed], ("the control, with integers", summed, stated)
    summed, stated = play("floating")
verdict(stated == [summed], f"the sample's rows add up to {summed}, and the job gives their total as {stated}")
