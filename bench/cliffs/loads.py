"""loads.py LOADS: three sites load five-minute batches of 200 rows into one table, as fast as they can, until it has so many loads."""

import datetime
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import THREE_SITES, Lab, now, say

A_DAY, A_ROUND, ROWS = 288, 144, 200


def load(lab: Lab, first: int, site: str) -> None:
    paths = []
    for i in range(first, first + A_ROUND):
        day = datetime.date(2026, 10, 1) + datetime.timedelta(i // A_DAY)
        rows = "".join(f"{row % 50},{i + row},{site}-{i}-{row}\n" for row in range(ROWS))
        paths.append(lab.write(f"files/{site}/day={day}/{i}.csv", "depot,v,tag\n" + rows))
    lab.burst(site, "loads", "t", lab.write(f"{site}.list", "".join(f"{path}\n" for path in paths)))


def main(loads: int) -> None:
    with Lab(THREE_SITES) as lab, ThreadPoolExecutor() as pool:
        for first in range(0, loads // 3, A_ROUND):
            before = lab.usage()
            lab.profile("a", f"loads-{3 * first}")
            list(pool.map(partial(load, lab, first), lab.sites))
            each = lab.since(before, 3 * A_ROUND)
            say(
                f"loads {3 * first + 1} to {3 * (first + A_ROUND)}; for each:",
                per_s=3 * A_ROUND / (now() - before.at),
                **each,
            )
        want = 3 * sum(i + row for i in range(first + A_ROUND) for row in range(ROWS))
        say("a query of them all", s=lab.ask("a", "SELECT sum(v) FROM t", want))


if __name__ == "__main__":
    main(int(sys.argv[1]))
