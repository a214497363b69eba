"""nights.py NIGHTS...: three sites load 2,000 partitions a night between them. On the given nights, small jobs read that night.

The other nights have real records and lists, but no real files (see burst/night.go).
"""

import datetime
import shutil
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import THREE_SITES, Lab, now, say

DEPOTS, JOBS = 2000, 20


def load(lab: Lab, day: datetime.date, site: str) -> None:
    folder = f"files/{site}/day={day}"
    for depot in range(lab.sites.index(site), DEPOTS, len(lab.sites)):
        lab.write(f"{folder}/depot={depot}/0.csv", f"v,tag\n1,{day}-{depot}\n")
    lab.at(site, "load", "t", lab.root / folder)
    shutil.rmtree(lab.root / folder)


def pretend(lab: Lab, day: datetime.date, site: str) -> None:
    lab.burst(site, "night", "t", day, *range(lab.sites.index(site), DEPOTS, len(lab.sites)))


def main(nights: list[int]) -> None:
    today = datetime.datetime.now(datetime.UTC).date()
    with Lab(THREE_SITES) as lab, ThreadPoolExecutor() as pool:
        for night in range(1, max(nights) + 1):
            day, began = today - datetime.timedelta(max(nights) + 1 - night), now()
            list(pool.map(partial(load if night in nights else pretend, lab, day), lab.sites))
            if night not in nights:
                continue
            before = lab.usage()
            lab.profile("a", f"night-{night}", 6)
            query = f"SELECT sum(v) FROM t WHERE day = '{day}' AND depot < "
            first, *rest = [lab.ask("a", f"{query}{depots}", depots) for depots in range(3, 3 + JOBS)]
            times = {"first_s": first, "median_s": statistics.median(rest), "worst_s": max(rest)}
            say(
                f"night {night} took {before.at - began:.0f} s to load; for each job:",
                **times,
                **lab.since(before, JOBS),
            )


if __name__ == "__main__":
    main([int(night) for night in sys.argv[1:]])
