#!/usr/bin/env python3
"""Prints how much slower `--placement single` should be than the best placement, by the model of ideal.py.

Both times are of the links alone, with the judge's sizes. In `single_s` every site sends
straight to the best one site, which meanwhile spreads the second copy over all its links. Give one seed or more.
"""
import argparse
import tempfile
from pathlib import Path

import ideal
import judge
import make


def single_seconds(spec, held, out):
    """held[site] and out are in megabytes."""
    def fits(horizon):
        room = ideal.capacity(spec, horizon)
        return any(all(size <= room[site, to] for site, size in held.items() if site != to)
                   and out <= sum(room[to, site] for site in held if site != to) for to in held)
    return ideal.least(fits)


def model(name, seed, scale):
    with tempfile.TemporaryDirectory() as scratch:
        written = make.Scenario(seed, scale, speed=1)
        make.SCENARIOS[name](written)
        written.write(Path(scratch))
        scenario = judge.Scenario(Path(scratch))
        [(job, query, partials, _)] = written.jobs
        held, out = {site: scenario.megabytes(partials, site) for site in scenario.sites}, scenario.megabytes([query])
    return single_seconds(scenario.spec, held, out), ideal.ideal_seconds(scenario.spec, {job: held}, {job: out})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=["common-keys", "scattered-keys"])
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows; the ratio hardly depends on it")
    args = parser.parse_args()
    for seed in args.seeds:
        single, best = model(args.name, seed, args.scale)
        print(f"{args.name} seed={seed} single_s={single:.2f} ideal_s={best:.2f} model_ratio={single / best:.2f}", flush=True)
