#!/usr/bin/env python3
"""Prints the least time in which the links could carry a night's pieces and second copies: bench/optimum.py DIR...

DIR is what model.py wrote, so unlike ideal.py this goes by the sizes that braid sends. It is a linear program over all
merge trees, with foresight of the links, free compute and divisible groups. It leaves out broadcast tables and the
stages that read other stages, and takes keys to be evenly mixed over the sites. So it is a yardstick, and no strict bound.
With --by-home first, the keys are divided by the site that has most of them, as a night that reads slices needs.
"""
import itertools
import json
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import yaml
from scipy.optimize import linprog

import ideal

GOODPUT = 0.94  # as in the simulator
LEAST_PACKED = 1 / 20  # of a part, likewise
OUTLINE_BYTES = 0.7  # for each value, with its verdict; likewise


class Trees:
    """Every tree that leads n sites to a root: each site's next, and as a bit set the sites that send through it."""

    def __init__(self, n):
        self.n, nexts = n, np.array(list(itertools.product(range(n), repeat=n)))
        nexts = nexts[(nexts == np.arange(n)).sum(axis=1) == 1]
        rows, at = np.arange(len(nexts))[:, None], np.tile(np.arange(n), (len(nexts), 1))
        through = np.zeros(nexts.shape + (n,), bool)
        for _ in range(n):
            through[rows, at, np.arange(n)] = True
            at = nexts[rows, at]
        whole = (at == at[:, :1]).all(axis=1)
        self.next, self.root, self.through = nexts[whole], at[whole, 0], (through @ (1 << np.arange(n)))[whole]
        self.link = np.arange(n) * n + self.next


class Exchange:
    def __init__(self, stage, is_output, count, trees):
        n, self.trees, self.count = trees.n, trees, count
        held = np.sum([[flow["Pieces"]["Bytes"] for flow in side["Flows"]] for side in stage["Sides"]], axis=0)
        sizes = np.array([sum(held[s] for s in range(n) if sites >> s & 1) for sites in range(1 << n)])
        unmerged = sizes.copy()
        if any(side["Combine"] for side in stage["Spec"]["Sides"]):
            for sites in range(1, 1 << n):
                apart = sum(o["Share"] * (o["Cover"] & sites).bit_count() for o in stage["Overlaps"])
                sizes[sites] *= sum(o["Share"] for o in stage["Overlaps"] if o["Cover"] & sites) / apart if apart else 1
        self.sent = sizes[trees.through] * (trees.next != np.arange(n)) / 1e6
        part, bases = stage["Parts"]["Bytes"] / 1e6 * is_output, self.sent * (trees.next == trees.root[:, None])
        self.copy = np.maximum(stage["Packs"] * part - stage["Saves"] * bases, LEAST_PACKED * part)
        # A piece that asks first sends an outline in place of its minimums and maximums, and then only the winning ones.
        extremes = stage["Spec"].get("Extremes") or []
        spared, winners = sum(x["Share"] * (1 - OUTLINE_BYTES / x["Bytes"]) for x in extremes), sum(x["Share"] for x in extremes) * sizes[-1] / unmerged[-1]
        self.sent = np.minimum(self.sent, (1 - spared) * self.sent + winners * unmerged[trees.through] / 1e6)

    def cheapest(self, price):
        """Returns the megabytes on each link of the tree and second site that cost least."""
        t, sites = self.trees, np.arange(self.trees.n)
        copies = np.where(t.root[:, None] == sites, np.inf, self.copy * price[t.root])
        best = (np.einsum("ij,ij->i", self.sent, price.ravel()[t.link]) + copies.min(axis=1)).argmin()
        load, second = np.zeros_like(price), copies[best].argmin()
        load[sites, t.next[best]] = self.sent[best]
        load[t.root[best], second] += self.copy[best, second]
        return load * self.count


def by_home(stage):
    """Yields a stage for each site, with the stretches of keys of which that site has the most."""
    slabs = np.array(stage["Slabs"])
    for home in set(slabs.argmax(axis=0)):
        held = slabs[:, slabs.argmax(axis=0) == home].sum(axis=1)
        shares = held / np.maximum(1, slabs.sum(axis=1))
        sides = [{"Flows": [{"Pieces": {"Bytes": flow["Pieces"]["Bytes"] * share}} for flow, share in zip(side["Flows"], shares)]}
                 for side in stage["Sides"]]
        yield stage | {"Sides": sides, "Parts": {"Bytes": stage["Parts"]["Bytes"] * held.sum() / slabs.sum()}}


def exchanges(profile, divided):
    """Yields the stages that scan tables and send much. Those of one title and size count as one."""
    stages, trees, alike = {tuple(s["Spec"]["ID"]): s for s in profile["Stages"]}, Trees(len(profile["Sites"])), {}
    counts = Counter()
    for plans in profile["Jobs"].values():
        for name in plans[-1]["Stages"]:
            stage = stages[tuple(name)]
            size = sum(flow["Pieces"]["Bytes"] for side in stage["Sides"] for flow in side["Flows"])
            if size > 5e5 and all(side["Scan"] for side in stage["Spec"]["Sides"]) and "each site" not in stage["Spec"]["Title"]:
                key = stage["Spec"]["Title"], name == plans[-1]["Stages"][-1]
                counts[key] += size / alike.setdefault(key, (stage, size))[1]
    return [Exchange(stage, key[1], count, trees) for key, count in counts.items()
            for stage in (by_home(alike[key][0]) if divided and np.any(alike[key][0]["Slabs"]) else [alike[key][0]])]


def fullest(night, room, columns):
    """Returns the least possible use of the busiest link, as a share of its room, by column generation. It adds to the columns."""
    price, value = 1 / np.maximum(room, 1e-9), np.inf
    while True:
        cheapest = [exchange.cheapest(price) for exchange in night]
        if sum((load * price).sum() for load in cheapest) > .998 * value:
            return value
        columns += enumerate(cheapest)
        result = linprog([1] + [0] * len(columns), np.array([-room.ravel(), *(load.ravel() for _, load in columns)]).T, np.zeros(room.size),
                         [[0] + [of == e for of, _ in columns] for e in range(len(night))], np.ones(len(night)))
        value, price = result.fun, 1e-9 - result.ineqlin.marginals.reshape(room.shape)


def optimum(root, divided=False):
    scenario, profile = yaml.safe_load((root / "scenario.yaml").read_text()), json.loads((root / "profile.json").read_text())
    night, seconds, columns = exchanges(profile, divided), 100, []
    for _ in range(5):  # links swing, so their room is not quite in proportion to the time
        room = ideal.capacity(scenario, seconds)
        seconds *= fullest(night, GOODPUT * np.array([[room.get((a, b), 0) for b in profile["Sites"]] for a in profile["Sites"]]), columns)
    return seconds


if __name__ == "__main__":
    divided = sys.argv[1:2] == ["--by-home"]
    for path in sys.argv[1 + divided:]:
        print(f"{path} optimum_s={optimum(Path(path), divided):.0f}")
