#!/usr/bin/env python3
"""Prints the ideal time of a scenario for an oracle that cannot foresee the links' changes: bench/unforeseen.py DIR.

Between changes it works at the best steady pace for the links as they are, on an even part of all that is left.
That explains how much of a run's time over the ideal is foresight. It is no bound: sending some sites' rows early can be lucky.
"""
import math
import sys
from pathlib import Path

import ideal
import judge


def unforeseen_seconds(spec, held, out):
    changes = [(ideal.seconds(event["at"]), event) for event in spec.get("events") or [] if "link" in event]
    edges, left = sorted({0, *(at for at, _ in changes), math.inf}), 1
    for start, end in zip(edges, edges[1:]):
        steady = {**spec, "events": [{**event, "at": "0s"} for at, event in changes if at <= start]}
        whole = ideal.load(steady, held, out, horizon=1)
        if left * whole <= end - start:
            return start + left * whole
        left -= (end - start) / whole


if __name__ == "__main__":
    scenario = judge.Scenario(Path(sys.argv[1]))
    partials = {path.stem: path.read_text().split(";\n") for path in scenario.root.glob("partials/*.sql")}
    held = {job: {site: scenario.megabytes(queries, site) for site in scenario.sites} for job, queries in partials.items()}
    out = {job: scenario.megabytes([scenario.query(job)]) for job in partials}
    print(f"unforeseen_s={unforeseen_seconds(scenario.spec, held, out):.1f}")
