"""Twelve jobs wait for the loads that are open at a site, as every job on a table with many shippers does. They do nothing else.

The lead compares every such load with every other and with all the table's loads, for each job, at each change of the site's log.
With 1,500 open loads that takes all of its processors, which it also needs to publish loads. On separate machines it was 76% of the lead's time,
and the backlog that followed did not drain while jobs went on. Waiting should cost the lead little, however many loads are open.
The control has 20 open loads. Here they are loaders that were killed after their announcement, since 1,500 live ones would not fit a small machine.
"""
import ctypes
import json
import os
import select
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plain import plain
from trial import BRAID, eventually, verdict

FEW, MANY, JOBS = 20, 1500, 12
libc, IN_OPEN = ctypes.CDLL(None), 0x20


def leave_open(c, n):
    """A command is in the site's log before it opens its folder."""
    (folder := c.root / "spools" / str(n)).mkdir(parents=True)
    (folder / f"{n}.csv").write_text(f"k\n{n}\n")
    watch = libc.inotify_init()
    assert libc.inotify_add_watch(watch, bytes(folder), IN_OPEN) >= 0
    loader = subprocess.Popen([BRAID, "load", "t", folder, "--loader", f"l{n}", "--workers", "1", "--profile", c.root / "a.yaml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
    assert select.select([watch], [], [], 60)[0]
    os.killpg(loader.pid, signal.SIGKILL)
    loader.wait()
    os.close(watch)


def cpu_s(c):
    fields = Path(f"/proc/{c.running['a/1'].pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def cores_used(c, jobs):
    """By the node over 20 s, while so many jobs wait and one shipper goes on loading. Also gives the shipper's median time."""
    ids = [json.loads(c.must("submit", "--json", f"SELECT count(*) + {n} FROM t").splitlines()[0])["id"] for n in range(jobs)]
    for job in ids:
        eventually(lambda job=job: "still loading" in c.must("status", job), "the job waited for the open loads")
    began, before, times = time.time(), cpu_s(c), []
    while time.time() < began + 20:
        at = time.time()
        c.load("a", "t", [-next(c.serial)])
        times.append(time.time() - at)
        time.sleep(0.3)
    used = (cpu_s(c) - before) / (time.time() - began)
    for job in ids:
        c.must("cancel", job)
    return round(used, 2), round(sorted(times)[len(times) // 2], 2)


with plain("a/1") as c, ThreadPoolExecutor(4) as pool:
    c.must("policy", "--idle-load", "1h")
    c.load("a", "t", [0])
    list(pool.map(lambda n: leave_open(c, n), range(1, FEW + 1)))
    few = cores_used(c, JOBS)
    assert few[0] < 0.5, few
    list(pool.map(lambda n: leave_open(c, n), range(FEW + 1, MANY + 1)))
    no_jobs, many = cores_used(c, 0), cores_used(c, JOBS)
    verdict(many[0] - no_jobs[0] < few[0] + 0.5 and many[1] < 4 * no_jobs[1] + 1, f"the lead's cores, and a load's seconds: {few} with {JOBS} jobs and {FEW} open loads; with {MANY} open loads, {no_jobs} without jobs and {many} with them")
