"""backlog.py JOBS...: for each number, so many small jobs wait for a seal, and are then released together."""

import json
import sys
import time

from harness import THREE_SITES, Lab, now, say

ROWS, SHOW_EVERY_S = 10_000, 20


def active(lab: Lab) -> int:
    return len(lab.at("b", "jobs", "--active", "--json", "--limit", 0).splitlines())


def has_finished(lab: Lab, name: str) -> bool:
    return json.loads(lab.at("a", "status", "--json", name))["job"]["state"] == "finished"


def release(lab: Lab, jobs: int, day: str, prefix: str) -> None:
    before = lab.usage()
    lab.at("c", "seal", "t", f"day={day}")
    while not has_finished(lab, f"{prefix}_0"):
        time.sleep(0.1)
    say(jobs, "the job that was submitted first has ended", s=now() - before.at)
    shown, left = before.at, jobs
    while left:
        lab.profile("a", f"running-{jobs}-{left}")
        # To list thousands of jobs is itself much work, so it is seldom done before the end.
        while now() - shown < SHOW_EVERY_S and not has_finished(lab, f"{prefix}_{jobs - 1}"):
            time.sleep(1)
        was, left = left, active(lab)
        say(jobs, s=now() - before.at, left=left, per_s=(was - left) / (now() - shown))
        shown = now()
    took = now() - before.at
    say(jobs, "all have ended; for each:", s=took, per_s=jobs / took, **lab.since(before, jobs))


def main(sizes: list[int]) -> None:
    with Lab(THREE_SITES) as lab:
        for night, jobs in enumerate(sizes, 1):
            day, prefix, total = f"2027-01-{night:02}", f"night{night}", 0
            for i, site in enumerate(lab.sites):
                values = [row * 31 + i + night * 7 for row in range(ROWS)]
                total += sum(values)
                path = lab.write(f"files/{site}/day={day}/0.csv", "d,v\n" + "".join(f"{v % 100},{v}\n" for v in values))
                lab.at(site, "load", "t", path)
            lab.at("a", "declare", "t", "--sites", "a,b,c", "--seal-by", "day")
            for site in "ab":
                lab.at(site, "seal", "t", f"day={day}")
            before = lab.usage()
            lab.burst("a", "jobs", prefix, jobs, f"SELECT d, sum(v + {{}}) FROM t WHERE day = '{day}' GROUP BY d")
            say(jobs, "submitted; for each:", per_s=jobs / (now() - before.at), **lab.since(before, jobs))
            time.sleep(5)
            before = lab.usage()
            lab.profile("a", f"waiting-{jobs}")
            time.sleep(10)
            say(
                jobs,
                "waiting; for each second:",
                **lab.since(before, now() - before.at),
                small_job_s=lab.small_job_s("a"),
            )
            release(lab, jobs, day, prefix)
            for i in 0, jobs // 2, jobs - 1:
                rows = lab.at("a", "get", f"{prefix}_{i}", "-", "--format", "csv").splitlines()[1:]
                assert sum(int(row.split(",")[1]) for row in rows) == total + 3 * ROWS * i, i


if __name__ == "__main__":
    main([int(size) for size in sys.argv[1:]])
