#!/usr/bin/env python3
"""Shows where a run's time went: bench/timeline.py OUT, for a run made with BRAID_LOG=debug."""
import json
import re
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import waits

TASK = re.compile(r"time=(\S+)Z.*msg=task op=(\w+) .* took=(\S+) err=(\S+)")
UNITS = {"m": 60, "s": 1, "ms": 1e-3, "µs": 1e-6, "ns": 1e-9}
STEP = 3  # seconds a column


def tasks(out):
    for path in out.glob("logs/*/*"):
        for found in filter(None, map(TASK.match, path.read_text(errors="replace").splitlines())):
            took = sum(float(n) * UNITS[unit] for n, unit in re.findall(r"([\d.]+)([^\d.]+)", found[3]))
            end = datetime.fromisoformat(found[1]).timestamp()
            yield found[2], end - took, end, found[4] != "<nil>"


def main(out):
    report, by_op = json.loads((out / "report.json").read_text()), defaultdict(list)
    for op, *task in tasks(out):
        by_op[op].append(task)
    zero = min(start for start, _, _ in by_op["map"])
    columns = range(0, int(max(job["ended_s"] for job in report["jobs"])) + 1, STEP)
    print(f"op, tasks, stopped, seconds, first..last | how many ran at once, every {STEP} s")
    for op in filter(by_op.get, ("map", "combine", "send", "reduce", "pack", "unpack")):
        starts, ends, stopped = zip(*by_op[op])
        busy = [sum(max(0, min(e - zero, t + STEP) - max(s - zero, t)) for s, e in zip(starts, ends)) / STEP for t in columns]
        print(f"{op} {len(ends)} {sum(stopped)} {sum(ends) - sum(starts):.0f} {min(starts) - zero:.1f}..{max(ends) - zero:.1f} |", *map(round, busy))
    print("MB/s |", *(round(sum(sum(link["bytes_by_second"][t:t + STEP]) for link in report["links"]) / STEP / 1e6) for t in columns))
    waits.show(report)
    print("last:", *(f"{job['name']}@{job['ended_s']:.1f}" for job in sorted(report["jobs"], key=lambda job: job["ended_s"])[-4:]))
    print("cpu_s", round(report["cpu_s"]))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
