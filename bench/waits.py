#!/usr/bin/env python3
"""Says how long jobs waited, by kind, and small ones around each fault: bench/waits.py OUT, for a kept run."""
import json
import math
import sys
from pathlib import Path

AFTER = 5  # seconds; a job is around a fault if it was under way then, or was submitted so soon after


def line(title, jobs):
    waits = sorted(job["ended_s"] - job["submitted_s"] for job in jobs)
    if not waits:
        return f"{title}: none"
    median, p95 = (waits[math.ceil(len(waits) * share) - 1] for share in (.5, .95))
    slowest = ", ".join(f"{wait:.1f}" for wait in waits[-math.ceil(len(waits) / 100):])
    return f"{title}: {len(waits)} jobs, median {median:.1f} s, 95th percentile {p95:.1f} s, slowest 1% {slowest} s"


def show(report):
    kinds = {}
    for job in report["jobs"]:
        kinds.setdefault(job["name"].split("-")[0], []).append(job)
    for kind, jobs in sorted(kinds.items()):
        print(line(kind, jobs))
    for fault in report.get("faults", []) if "small" in kinds else []:
        at = fault["at_s"]
        around = [job for job in kinds["small"] if job["submitted_s"] <= at + AFTER and job["ended_s"] >= at]
        print(line(f"small, around {fault['what']} at {at:.0f} s", around))


if __name__ == "__main__":
    show(json.loads((Path(sys.argv[1]) / "report.json").read_text()))
