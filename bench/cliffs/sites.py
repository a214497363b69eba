"""sites.py SITES [MILLIONS]: a new cluster's first exchange beside its later ones, on links of 100 Mbps and 40 ms."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Lab, say

# Filler that a job has called for may still be on its way when the job ends.
AFTERWARDS_S = 3


def main(sites: int, rows: int) -> None:
    with Lab({f"s{i}": "nodes: 1, memory_mb: 256" for i in range(sites)}, lambda a, b: (100, 40)) as lab:
        select = f"SELECT hash(range, '{{}}') % {rows // 2} AS k, range AS v FROM range({rows // sites})"
        lab.load("s0", select.format("s0"))
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda site: lab.load(site, select.format(site)), lab.sites[1:]))
        lab.ask("s0", "SELECT count(*) FROM t", rows // sites * sites)
        before = lab.usage()
        time.sleep(5)
        idle = lab.since(before, lab.usage().at - before.at)
        say("idle, for each second:", **idle)
        for run in range(1, 4):
            query = f"SELECT sum(hash(k, n, s)) FROM (SELECT k, count(*) AS n, sum(v + {run}) AS s FROM t GROUP BY k)"
            want, before = lab.plain_answer(query), lab.usage()
            took = lab.ask("s0", query, want)
            time.sleep(AFTERWARDS_S)
            used = lab.since(before)
            say(f"exchange {run}:", s=took, over_idle_mb=used["link_mb"] - idle["link_mb"] * (took + AFTERWARDS_S), **used)


if __name__ == "__main__":
    main(int(sys.argv[1]), int(float(sys.argv[2]) * 1e6) if sys.argv[2:] else 2_000_000)
