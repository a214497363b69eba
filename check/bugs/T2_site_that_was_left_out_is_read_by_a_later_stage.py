"""A job's values equal a single-site run over its input (promise 1). With --allow-partial, "a site that is behind and also dark is left out altogether".

Site c lacks a day and is cut off, so the job is pinned without it. It comes back while the first stage is held up by a slow link. Every id is the only one of
its key, so on any set of rows the query's two counts are equal, and no row is an orphan. The control is the same job with c dark until the end.
"""
import json
import re
import time

from trial import cluster, eventually, verdict

QUERY = """WITH latest AS (SELECT k, max(id) AS id FROM t GROUP BY k)
SELECT count(*) AS all_rows, count(latest.id) AS matched FROM t LEFT JOIN latest USING (id)"""
ROWS = 200_000

with cluster("abc") as t:
    for number, site in enumerate("abc"):
        for day in (4, 5) if site != "c" else (4,):
            t.file(f"{site}/t/day=2027-01-0{day}/0.parquet", select=f"SELECT md5('k{site}{day}' || range) AS k, md5('id{site}{day}' || range) AS id FROM range({ROWS})")
        t.must(site, "load", "t", t.root / "files" / site / "t")

    def links_of_c(mbps):
        for other in "ab":
            t.event(f"link: [{other}, c], mbps: {mbps}")

    def play(returns):
        t.event("link: [a, b], mbps: 2")
        job = json.loads(t.must("a", "submit", "--json", "--allow-partial", QUERY).splitlines()[0])["id"]
        eventually(lambda: "none of its rows were read" in t.must("a", "status", job), "c was left out")
        if returns:
            links_of_c(500)
            time.sleep(8)
        t.event("link: [a, b], mbps: 500")
        said = t.must("a", "wait", job)
        return t.must("a", "get", job, "-").splitlines()[1], said.splitlines()[0]

    links_of_c(0)
    eventually(lambda: "a/0" in (nodes := t.at("a", "nodes")[1]) and not re.search(r"c/0 +up", nodes), "c was missed")
    assert (control := play(returns=False))[0] == f"{4 * ROWS},{4 * ROWS}", control
    counts, said = play(returns=True)
    verdict(counts in (f"{4 * ROWS},{4 * ROWS}", f"{5 * ROWS},{5 * ROWS}"), f"the two counts are {counts}, and `wait` says: {said}")
