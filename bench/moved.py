#!/usr/bin/env python3
"""Shows how a run followed a change of its links: bench/moved.py OUT, for a run made with BRAID_LOG=debug.

  left_s      from the change until half of the work that was taken off a fallen link had gone
  filled_s    until a link that grew carried half as much again as it could have before
  again_pct   bytes that crossed a link which the same rows had crossed before, in any form
  dropped_pct bytes of transfers that were given up for another way, and never resumed

The times are the median and the worst over the links concerned. A link is concerned
if it did either within 10 s: the others had little work left, or were not needed.
"""
import itertools
import json
import re
import statistics
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

LINE = re.compile(r'time=(\S+)Z.*msg=(?:"job written"|parcel .*?to=(\S+) about=(\S+)/(\d+) size=(\d+) sent=(\d+))')
CONCERNED_S = 10


def parcels(out, report):
    """Returns each link's transfers in the order in which they ended: time, group, cover, size and bytes sent."""
    written, found = [], []
    for path in out.glob("logs/*/*"):
        for line in filter(None, map(LINE.match, path.read_text(errors="replace").splitlines())):
            at = datetime.fromisoformat(line[1]).timestamp()
            if line[2]:
                found.append((at, (path.parent.name, line[2]), line[3], *map(int, line.groups()[3:])))
            else:
                written.append(at)
    # The client hears of the end a little late, which makes every delay seem that much longer.
    zero, by_link = max(written) - max(job["ended_s"] for job in report["jobs"]), defaultdict(list)
    for at, link, *rest in sorted(found):
        by_link[link].append((at - zero, *rest))
    return by_link


def waste(transfers):
    """Returns the bytes of one link that went again, and those that went for nothing."""
    again, files, covers = 0, defaultdict(int), defaultdict(set)
    for _, group, cover, size, sent in transfers:
        before = files[group, cover, size]
        files[group, cover, size] += sent
        # A part has no cover. A merged piece counts in full if any of its shares has been this way.
        if any(other != (cover, size) and (other[0] & cover or other[0] == cover) for other in covers[group]):
            again += sent
        else:
            again += max(0, before + sent - max(before, size))
        if sent:
            covers[group].add((cover, size))
    return again, sum(sent for (_, _, size), sent in files.items() if sent < size)


def delays(report, by_link):
    left, filled = [], []
    for link in report["links"]:
        rates = link["mbps_by_second"]
        changed = next((t for t, mbps in enumerate(rates) if mbps != rates[0]), None)
        if changed is None:
            continue
        # The change came between two readings, so the earlier one gives the longer delay.
        if rates[changed] < rates[0]:
            taken = [(at - changed, size - sent) for at, _, _, size, sent in by_link[link["from"], link["to"]]
                     if 0 < at - changed <= CONCERNED_S and sent < size]
            sums = list(itertools.accumulate(size for _, size in taken))
            left += [at for (at, _), so_far in zip(taken, sums) if 2 * so_far >= sums[-1]][:1]
        else:
            filled += [t + 1 for t, n in enumerate(link["bytes_by_second"][changed:]) if n * 8 / 1e6 > 1.5 * rates[0]][:1]
    return {name: [s for s in times if s <= CONCERNED_S] for name, times in (("left_s", left), ("filled_s", filled))}


def main(out):
    report = json.loads((out / "report.json").read_text())
    by_link = parcels(out, report)
    for name, times in delays(report, by_link).items():
        if times:
            print(f"{name}={statistics.median(times):.1f},{max(times):.1f} ({len(times)} links)", end=" ")
    total = sum(sent for transfers in by_link.values() for *_, sent in transfers)
    again, dropped = map(sum, zip(*map(waste, by_link.values())))
    print(f"again_pct={100 * again / total:.2f} dropped_pct={100 * dropped / total:.2f}")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
