"""bad_links.py MBPS RTT_MS LOSS_PERCENT MB: how full a job keeps a new cluster's one link, with about MB to send each way."""

import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Lab, say

COLUMNS = range(15)
ROW_BYTES = 8 * (len(COLUMNS) + 1)


def main(mbps: float, rtt_ms: float, loss_percent: float, mb: float) -> None:
    sites = {site: "nodes: 1, cores: 2, memory_mb: 1500" for site in "ab"}
    with Lab(sites, lambda a, b: (mbps, rtt_ms), loss_percent) as lab, ThreadPoolExecutor() as pool:
        values = ", ".join(f"hash(hash(range, '{{0}}') + {i}::HUGEINT) AS c{i}" for i in COLUMNS)
        select = f"SELECT hash(range) AS k, {values} FROM range({int(mb * 1e6 / ROW_BYTES)})"
        for site in sites:
            lab.load(site, select.format(site))
        query = "SELECT k, " + ", ".join(f"bit_xor(c{i}) AS c{i}" for i in COLUMNS) + " FROM t GROUP BY k"
        first = last = lab.usage()
        job, shares = pool.submit(lab.at, "a", "submit", "--wait", "--name", "x", query), []
        while not job.done():
            time.sleep(1)
            before, last = last, lab.usage()
            shares.append((last.sent_bytes - before.sent_bytes) / (last.at - before.at) / (2 * mbps * 125_000))
        job.result()
        say("of the link's rate, by second:", *(f"{share:.2f}" for share in shares))
        say(s=last.at - first.at, median=statistics.median(shares), mean=statistics.mean(shares), **lab.since(first))
        check = "SELECT sum(hash(k, " + ", ".join(f"c{i}" for i in COLUMNS) + ")) FROM "
        lab.ask("a", check + "x", lab.plain_answer(f"{check}({query})"))


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
