"""waiting.py JOBS: so many jobs wait for yesterday's seal on a table of 90 days, and one site loads single rows into today."""

import datetime
import itertools
import sys
import time
from pathlib import Path

from harness import THREE_SITES, Lab, now, say

GAP_S, LOADS = 3, 5
TODAY = datetime.datetime.now(datetime.UTC).date()
YESTERDAY = TODAY - datetime.timedelta(1)
numbers = itertools.count()


def write(lab: Lab, site: str, day: datetime.date, hour: int) -> Path:
    i = next(numbers)
    return lab.write(f"files/{site}/day={day}/hour={hour:02}/{i}.csv", f"d,v,tag\n1,1,{site}-{i}\n")


def cores_at_rest(lab: Lab, what: str) -> float:
    time.sleep(5)
    before = lab.usage()
    time.sleep(10)
    cores = lab.since(before, now() - before.at)["cpu_s"]
    say(what, cores=cores)
    return cores


def measure(lab: Lab, what: str, hours: list[int], idle_cores: float) -> None:
    """Loads a row into each of some hours of today. A load's cost is all that the cluster uses beyond an idle one."""
    before = lab.usage()
    lab.profile("a", what.replace(" ", "-"))
    for hour in hours:
        lab.at("b", "load", "t", write(lab, "b", TODAY, hour))
        time.sleep(GAP_S)
    cpu_s, took = lab.since(before)["cpu_s"], now() - before.at
    lab.at("b", "load", "t", write(lab, "b", TODAY, hours[-1]))
    say(what, cores=cpu_s / took, cpu_s_each=(cpu_s - idle_cores * took) / len(hours), small_job_s=lab.small_job_s("a"))


def main(jobs: int) -> None:
    with Lab(THREE_SITES) as lab:
        for site in lab.sites:
            for back, hour in itertools.product(range(91), range(0, 24, 6)):
                if back or not hour:
                    write(lab, site, TODAY - datetime.timedelta(back), hour)
            lab.at(site, "load", "t", lab.root / "files" / site)
        lab.at("a", "declare", "t", "--sites", "a,b,c", "--seal-by", "day")
        idle = cores_at_rest(lab, "idle")
        measure(lab, "loads without jobs", [0] * LOADS, idle)
        lab.burst(
            "a",
            "jobs",
            "w",
            jobs,
            f"SELECT d, sum(v + {{}}) FROM t WHERE day = '{YESTERDAY}' AND hour::INT < 30 + {{}} GROUP BY d",
        )
        cores_at_rest(lab, "jobs without loads")
        measure(lab, "loads into one partition", [0] * LOADS, idle)
        measure(lab, "loads into new partitions", list(range(1, LOADS + 1)), idle)
        began = now()
        for site in lab.sites:
            lab.at(site, "seal", "t", f"day={YESTERDAY}")
        while lab.at("b", "jobs", "--active", "--json", "--limit", 1):
            time.sleep(0.5)
        say("all have ended after the seals", s=now() - began)
        for i in 0, jobs // 2, jobs - 1:
            assert lab.at("a", "get", f"w_{i}", "-", "--format", "csv").endswith(f"\n1,{12 * (1 + i)}"), i


if __name__ == "__main__":
    main(int(sys.argv[1]))
