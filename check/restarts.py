"""Cuts the power of a site, or of the whole cluster, under a large job, so that the job goes on from torn files."""

import os
import time

from clients import BULK

OUTAGE = 6  # Seconds.


def unsynced(lab, node):
    """A file with a second name has been synced under that one."""
    store = lab.data(node) / "store"
    paths = sorted([*store.glob("scratch/*"), *store.glob("notes/*/*")])
    return [path for path in paths if path.is_file() and path.stat().st_nlink == 1]


def tear(path, draw):
    size, how = path.stat().st_size, draw.choice(["delete", "shorten", "blank"])
    os.truncate(path, draw.randint(0, size))
    if how == "blank":
        os.truncate(path, size)
    elif how == "delete":
        path.unlink()


def strike(client, nemesis, fault):
    """Kills the fault's nodes, and returns how many of their unsynced files it has torn."""
    lab, draw, began = client.lab, client.draw, client.lab.now()
    nemesis.inject(fault)
    torn, share = 0, draw.choice([0.2, 0.5])
    for node in fault.nodes:
        if lab.now() < began + OUTAGE - 1 and not lab.pids([node]):  # Only a node that is still down may be touched.
            for path in (path for path in unsynced(lab, node) if draw.random() < share):
                tear(path, draw)
                torn += 1
    return torn


def cut_power(client, nemesis, renew_patience):
    lab, draw = client.lab, client.draw
    for query, kind in zip(draw.sample(BULK, len(BULK)), ["kill all", "kill all", "kill site"]):
        renew_patience()
        if not (job := client.submit(client.salted(query))):
            continue
        notes = [lab.data(node) / "store" / "notes" / job["attempt"] for node in lab.world.nodes()]
        for _ in range(100):
            time.sleep(0.1 * (not any(folder.exists() for folder in notes)))
        time.sleep(draw.uniform(0.5, 3))
        fault, began = nemesis.make(kind, OUTAGE, draw.choice(lab.world.holders)), lab.now()
        torn = strike(client, nemesis, fault)
        lab.record("power cut", began, job=job["id"], had_files=any(folder.exists() for folder in notes), torn=torn)
        client.collect(job)
