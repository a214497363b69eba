"""Plays seven sites of many nodes with as many shippers, a copy by key and failing nodes, and checks the answers. See README.md."""

import argparse
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from run import ROWS, Ingest, Lab, now, say  # type: ignore[import-not-found]
from storm import events  # type: ignore[import-not-found]

PERCENT = {"a": 40, "b": 20, "c": 15, "d": 10, "e": 7, "f": 5, "g": 3}
BY_KEY = "SELECT v, count(*) AS n, count(DISTINCT tag) AS tags FROM t GROUP BY v"


def churn(lab: Lab, nodes: dict[str, int], draw: random.Random, every: int, over: threading.Event) -> list[str]:
    """Every fourth fault hits a site's second node, which leads it at first. A site has at most one wipe, so no row may be lost."""
    faults: list[str] = []
    wiped: set[str] = set()
    while not over.wait(every):
        site = draw.choices(list(nodes), list(nodes.values()))[0]
        kind = draw.choice(["kill", "pause", *["wipe"] * (site not in wiped)])
        wiped |= {site} if kind == "wipe" else set()
        faults.append(f"{kind}: {site}/{1 if len(faults) % 4 == 3 else draw.randrange(nodes[site])}")
        lab.lab("event", f"{faults[-1]}, for: 20s")
    return faults


def check_by_key(ingest: Ingest, name: str) -> None:
    """Each confirmed file is one key, with all of its rows once."""
    lab, began = ingest.lab, now()
    lab.at("b", "submit", "--wait", "--name", name, BY_KEY)
    took, plan = now() - began, lab.at("b", "explain", name).splitlines()
    sql = f"SELECT count(*) || '/' || sum(v) || '/' || count(*) FILTER (n <> {ROWS} OR tags <> {ROWS}) FROM {name}"
    lab.ask("c", sql, f"{ingest.confirmed.files}/{ingest.confirmed.total}/0")
    say("every key is right", *(line.strip() for line in plan if "slice" in line or "copy" in line), s=took)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 600, "shippers": 1000, "every": 120, "seconds": 120, "fault_every": 15, "seed": 1}
    for name, default in defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    o = parser.parse_args()
    os.environ["BRAID_LOG"] = "json"
    nodes = {site: max(3, o.nodes * percent // 100) for site, percent in PERCENT.items()}
    sites = {site: f"nodes: {count}, cores: 1, memory_mb: 256" for site, count in nodes.items()}
    began, over = now(), threading.Event()
    with Lab(sites, lambda a, b: (200, 100)) as lab, ThreadPoolExecutor(len(sites) + 1) as pool:
        say("started", nodes=sum(nodes.values()), s=now() - began)
        ingest = Ingest(lab)
        ingest.ship(lab.sites, "-files", 1)
        lab.at("a", "declare", "t", "--copy-by", "v")
        before = lab.usage()
        time.sleep(10)
        say("an idle second", **lab.since(before, 10))
        before, faults = lab.usage(), pool.submit(churn, lab, nodes, random.Random(o.seed), o.fault_every, over)
        try:
            flags = "-every", f"{o.every}s", "-for", f"{o.seconds}s", "-grace", "5m"
            shippers = {site: o.shippers * percent // 100 for site, percent in PERCENT.items()}
            shipping = {site: pool.submit(ingest.ship, [site], "-shippers", n, *flags) for site, n in shippers.items()}
            seen = 0
            while not all(shipped.done() for shipped in shipping.values()):
                time.sleep(o.seconds / 4)
                took, files = ingest.count()
                assert files >= seen, f"a job has read {files} files, and an earlier one {seen}"
                say("a job", s=took, files=(seen := files))
        finally:
            over.set()
        for site, shipped in shipping.items():
            say(f"loads at {site}", files=shipped.result().files, **shipped.result().figures())
        say("faults", faults.result(), dict(ingest.confirmed.errors))
        say("a second", **lab.since(before, now() - before.at))
        say("all rows are right", files=ingest.confirmed.files, s=ingest.check())
        check_by_key(ingest, "by_key")
        say("logged", dict(events(lab).most_common(25)))


if __name__ == "__main__":
    main()
