#!/usr/bin/env python3
"""Plays a scenario of several days through braid's ordinary commands, and checks every row of every night. Needs root.

Prints a line for each night, and then the means of the scored nights. Exits 1 if any job of any night is wrong or failed.
"""
import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import combinations
from pathlib import Path
from typing import IO

import judge
import sql
import yaml

WORKERS = min(12, len(os.sched_getaffinity(0)))
TRIES = 5
LIFTED_MBPS = 10_000
FIRST_LINK_CLASS = 2  # as in internal/lab/network/shape.go
UNITS = {"ms": .001, "s": 1, "m": 60, "h": 3600}


class Refused(Exception):
    pass


@dataclass
class Job:
    name: str
    id: str = ""
    state: str = "unfinished"
    reason: str = ""
    ended_s: float = 0  # from when the day's last load was due, so that work inside `load` counts too
    link_mb: float = 0  # by braid's own count


def side_by_side(do: Callable, items: Iterable, workers: int = 256) -> list:
    pool = ThreadPoolExecutor(workers)
    try:
        return list(pool.map(do, items))
    finally:  # after an error, the rest end with the lab
        pool.shutdown(wait=False, cancel_futures=True)


class Lab:
    """A standing lab, and the kernel's counts of what it has used."""

    def __init__(self, braid: str, scratch: Path) -> None:
        self.braid, self.scratch, self.env = braid, scratch, {**os.environ, "BRAID_LAB": "days", "TMPDIR": str(scratch)}
        self.over = threading.Event()
        self.ticks: dict[str, int] = defaultdict(int)

    @contextmanager
    def up(self, root: Path) -> Iterator[None]:
        log, die_with_us = self.scratch / "lab.log", ["setpriv", "--pdeathsig", "TERM"]
        with log.open("w") as out:
            self.server = subprocess.Popen([*die_with_us, self.braid, "lab", "up", root, "--foreground"], env=self.env,
                                           stdin=subprocess.DEVNULL, stdout=out, stderr=out)
        self.clients: list[subprocess.Popen] = []
        try:
            while "the lab is up" not in log.read_text():
                if self.server.poll() is not None:
                    raise Refused(log.read_text()[-1000:])
                time.sleep(.1)
            spaces = [fd for fd in Path(f"/proc/{self.server.pid}/fd").iterdir() if "net:[" in os.path.realpath(fd)]
            self.routers = [space for space in spaces if self.sent(space)]
            yield
        finally:
            self.over.set()
            for client in self.clients:
                client.kill()
            if subprocess.run([self.braid, "lab", "down"], env=self.env, capture_output=True, check=False).returncode:
                self.server.terminate()
            self.server.wait()

    def start(self, *words: object, errors: int | IO[str] = subprocess.PIPE) -> subprocess.Popen:
        if self.over.is_set():
            raise Refused("the lab is down")
        client = subprocess.Popen([self.braid, "lab", *map(str, words)], env=self.env, text=True,
                                  stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=errors)
        self.clients.append(client)
        return client

    def run(self, *words: object) -> str:
        client = self.start(*words)
        out, errors = client.communicate()
        if client.returncode:
            raise Refused(f"braid lab {' '.join(map(str, words))}: {(out + errors).strip()[-500:]}")
        return out

    def at(self, site: str, *words: object) -> str:
        return self.run("exec", site, "--", self.braid, *words)

    def repeat(self, site: str, *words: object) -> str:
        """Runs a command that is safe to repeat, as a load is, and that a fault may interrupt."""
        for _ in range(TRIES - 1):
            try:
                return self.at(site, *words)
            except Refused as error:
                if self.over.wait(2):
                    raise
                print("repeating", str(error)[-600:], file=sys.stderr)
        return self.at(site, *words)

    def submit(self, site: str, folder: Path, jobs: list[Job], due: float, timeout: float, *flags: str) -> None:
        """One client submits a folder, and prints each job as it ends. A statement has no name, so its file must have that of its table."""
        waiting = {job.name: job for job in jobs}
        with folder.with_suffix(".log").open("w+") as errors:
            client = self.start("exec", site, "--", self.braid, "submit", folder, "--json", "--patience=0", *flags, errors=errors)
            limit = threading.Timer(timeout, client.kill)
            limit.daemon = True
            limit.start()
            for told in map(json.loads, client.stdout or ()):
                job = waiting.pop(told["name"] or told["table"])
                job.id, job.state, job.reason, job.ended_s = told["id"], told["state"], told["reason"], time.monotonic() - due
                job.link_mb = int(told.get("link_bytes", 0)) / 1e6
            limit.cancel()
            client.wait()
            errors.seek(0)
            why = errors.read()[-300:].strip() or "out of time"
        for job in waiting.values():
            job.reason, job.ended_s = why, time.monotonic() - due

    def event(self, event: dict) -> None:
        self.run("event", json.dumps(event))

    def sent(self, space: Path) -> dict[int, int]:
        """The bytes that have left a site's router, with their headers, by the number of the site that they went to."""
        done = subprocess.run(["nsenter", f"--net={space}", "tc", "-s", "-j", "qdisc", "show", "dev", "wan"], capture_output=True, check=False)
        queues = [] if done.returncode else json.loads(done.stdout)  # other namespaces have no such device
        return {int(queue["parent"].split(":")[1], 16) - FIRST_LINK_CLASS: queue["bytes"] for queue in queues if "parent" in queue}

    def megabytes(self) -> dict[tuple[int, int], float]:
        """Of each link. A router's own site is the one that it has no link to."""
        return {(min(set(range(len(sent) + 1)) - sent.keys()), to): count / 1e6
                for sent in side_by_side(self.sent, self.routers) for to, count in sent.items()}

    def cpu_seconds(self) -> float:
        """Of the nodes and their children. Each node leads a process group, and a dead one keeps its last reading."""
        groups: dict[str, int] = defaultdict(int)
        nodes = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError, IndexError):
                stat = (process / "stat").read_text().rpartition(")")[2].split()
                groups[stat[2]] += sum(map(int, stat[11:15]))
                if int(stat[1]) == self.server.pid and b"\0node\0" in (process / "cmdline").read_bytes():
                    nodes.append(process.name)
        self.ticks.update({node: max(self.ticks[node], groups[node]) for node in nodes})
        return sum(list(self.ticks.values())) / os.sysconf("SC_CLK_TCK")

    def memory_mb(self) -> float:
        """The nodes' own resident memory, without their tasks' and without files. It counts the nodes that cpu_seconds has found."""
        kilobytes = 0
        for node in list(self.ticks):
            with suppress(OSError):
                kilobytes += sum(map(int, re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{node}/status").read_text())))
        return kilobytes * 1024 / 1e6


class Night(judge.Scenario):
    """The rows and the queries of one night, for judge.difference."""

    def __init__(self, root: Path, number: int, days: list[dict]) -> None:
        super().__init__(root)
        self.number, self.day, self.database = number, days[number - 1], ""
        self.jobs = [Job(path.stem) for path in sorted(root.glob(f"nights/{number}/*.sql"))]
        self.figures: dict[str, float] = {}
        self.links: dict[str, float] = {}
        self.loads_s: list[float] = []
        self.probes_s: list[float] = []
        for load in (load for day in days[:number] for load in sorted(day.get("loads") or [], key=lambda load: load["at"])):
            site, top, had = load["site"], self.root / load["path"], self.files[load["table"]]
            new = [str(path) for path in sorted([top, *top.rglob("*")])
                   if path.is_file() and not any(part[0] in "._" for part in path.relative_to(top).parts)]
            gone = {self.partition(path) for path in new if load.get("replace")}
            kept = [(at, path) for at, path in had if not (gone and at == site and self.partition(path) in gone)]
            had[:] = dict.fromkeys(kept + [(site, path) for path in new])

    def partition(self, path: str) -> frozenset[str]:
        return frozenset(folder for folder in Path(path).relative_to(self.root).parent.parts if "=" in folder)

    def query(self, name: str) -> str:
        return (self.root / f"nights/{self.number}/{name}.sql").read_text().strip().rstrip(";") + "\n"

    @contextmanager
    def gathered(self, scratch: Path) -> Iterator[None]:
        """Copies each table into one database, since opening thousands of files for each job would take minutes."""
        with tempfile.TemporaryDirectory(dir=scratch) as self.database:
            views = super().views
            copy = lambda table: sql.run(f"{views(table)} ATTACH '{table}.db' AS kept; CREATE TABLE kept.rows AS FROM {table}", self.database)
            side_by_side(copy, self.files, WORKERS)
            yield

    def views(self, query: str, site: None = None) -> str:
        return "".join(f"ATTACH '{self.database}/{table}.db' AS all_{table} (READ_ONLY); CREATE VIEW {table} AS FROM all_{table}.rows;\n"
                       for table in self.files if table.lower() in query.lower())


class Player:
    def __init__(self, root: Path, lab: Lab, timeout: float, midday: str) -> None:
        self.root, self.lab, self.timeout, self.midday = root, lab, timeout, midday
        plan = yaml.safe_load((root / "days.yaml").read_text())
        self.day_s, self.nights = plan["day_s"], [Night(root, n + 1, plan["days"]) for n in range(len(plan["days"]))]
        self.sites, self.events = self.nights[0].sites, self.nights[0].spec.get("events") or []

    def play_events(self, stop: threading.Event) -> None:
        zero = time.monotonic()
        seconds = lambda event: sum(float(n) * UNITS[unit] for n, unit in re.findall(r"([\d.]+)(ms|s|m|h)", str(event.get("at"))))
        for event in sorted(self.events, key=seconds):
            if stop.wait(zero + seconds(event) - time.monotonic()):
                return
            if "link" not in event:
                self.lab.cpu_seconds()  # before a node dies with its count
            self.lab.event(event)

    def slowest_links(self) -> list[str]:
        """Those whose lowest rate is within a twentieth of the lowest of all."""
        rates = [(link["between"], link["mbps"]) for link in self.nights[0].spec["links"]]
        rates += [(event["link"], event["mbps"]) for event in self.events if "link" in event and event["mbps"]]
        least = min(mbps for _, mbps in rates)
        return [">".join(way) for pair, mbps in rates if mbps <= 1.05 * least for way in (pair, pair[::-1])]

    def load_in_turn(self, night: Night, loads: list[dict], dawn: float) -> None:
        for load in loads:
            self.lab.over.wait(dawn + load["at"] * self.day_s - time.monotonic())
            flags = ["--drop-unmatched", "--replace"] if load.get("replace") else []  # whole partitions go, whatever files they had
            began = time.monotonic()
            self.lab.repeat(load["site"], "load", load["table"], self.root / load["path"], *flags)
            night.loads_s.append(time.monotonic() - began)

    def probe(self, night: Night, dawn: float) -> None:
        """Times an analyst's query at each site in turn, from the morning to the evening."""
        for turn, site in enumerate(self.sites if self.midday else []):
            self.lab.over.wait(dawn + (.3 + .6 * turn / len(self.sites)) * self.day_s - time.monotonic())
            began = time.monotonic()
            self.lab.at(site, "sql", self.midday)
            night.probes_s.append(time.monotonic() - began)

    def play_day(self, night: Night) -> None:
        """Each site's loads of a table go in order, and all else side by side."""
        dawn, queues = time.monotonic(), defaultdict(list)
        for load in sorted(night.day.get("loads") or [], key=lambda load: load["at"]):
            queues[load["site"], load["table"]].append(load)
        side_by_side(lambda loads: self.load_in_turn(night, loads, dawn) if loads else self.probe(night, dawn), [[], *queues.values()])

    def submit(self, night: Night, turn: int, due: float) -> None:
        """Submits all of a site's jobs at once."""
        jobs = night.jobs[turn::len(self.sites)]
        folder = self.lab.scratch / f"nights/{night.number}/{turn}"
        folder.mkdir(parents=True)
        for job in jobs:
            shutil.copy(self.root / f"nights/{night.number}/{job.name}.sql", folder)
        self.lab.submit(self.sites[turn], folder, jobs, due, self.timeout)

    def play_night(self, night: Night, before: set[str]) -> None:
        meter = lambda: (self.lab.megabytes(), self.lab.cpu_seconds())
        (dawn_links, dawn_cpu), dawn = meter(), time.monotonic()
        self.play_day(night)
        dusk, turns = time.monotonic(), range(min(len(self.sites), len(night.jobs)))
        due = dawn + self.day_s * max((load["at"] for load in night.day.get("loads") or []), default=0)
        (dusk_links, dusk_cpu), *_ = side_by_side(lambda turn: meter() if turn is None else self.submit(night, turn, due), [None, *turns])
        end_links, end_cpu = meter()
        dawn_mb, dusk_mb, end_mb = (sum(links.values()) for links in (dawn_links, dusk_links, end_links))
        night.links = {f"{self.sites[a]}>{self.sites[b]}": mb - dawn_links[a, b] for (a, b), mb in sorted(end_links.items())}
        ends = {job.name: job.ended_s for job in night.jobs}
        small = [end for name, end in ends.items() if name.startswith("small")] or list(ends.values()) or [0]
        night.figures = {
            "night_s": max(ends.values(), default=0), "recurring_s": max((ends[name] for name in before & ends.keys()), default=0),
            "day_mb": dusk_mb - dawn_mb, "night_mb": end_mb - dusk_mb, "all_mb": end_mb - dawn_mb, "cpu_s": end_cpu - dawn_cpu,
            "night_cpu_s": end_cpu - dusk_cpu, "small_median_s": statistics.median(small), "day_s": dusk - dawn,
            "slowest_link_mb": max(night.links[link] for link in self.slowest_links()), "load_median_s": statistics.median(night.loads_s or [0])}
        if night.probes_s:
            night.figures["midday_median_s"] = statistics.median(night.probes_s)
        print(f"night {night.number} ({'scored' if night.day.get('scored', True) else 'cold'}):", pairs(night.figures),
              f"failed={sum(job.state != 'finished' for job in night.jobs)}", flush=True)

    def play(self) -> None:
        self.lab.at(self.sites[0], "policy", "--replaced", "24h")  # or an output would be gone minutes after its name has recurred
        stop = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            events = pool.submit(self.play_events, stop)
            try:
                before: set[str] = set()
                for night in self.nights:
                    self.play_night(night, before)
                    before = {job.name for job in night.jobs}
                    if events.done():
                        events.result()
            finally:
                stop.set()
        events.result()

    def fetch(self, turn: int, job: Job) -> None:
        """By its id, since names recur. A second site is tried, since the first may still be dark."""
        for n in (turn, turn + 1):
            try:
                self.lab.at(self.sites[n % len(self.sites)], "get", job.id, self.lab.scratch / "results" / job.id)
                return
            except Refused as error:
                job.reason = str(error)
        job.state = "finished, but cannot be fetched"

    def fetch_all(self) -> None:
        side_by_side(lambda pair: self.lab.event({"link": pair, "mbps": LIFTED_MBPS}), combinations(self.sites, 2), WORKERS)
        (self.lab.scratch / "results").mkdir()
        finished = [job for night in self.nights for job in night.jobs if job.state == "finished"]
        side_by_side(lambda each: self.fetch(*each), enumerate(finished), 3 * WORKERS)

    def fault(self, night: Night, job: Job) -> str | None:
        if job.state != "finished":
            return f"{job.state}: {job.reason}"
        try:
            return judge.difference(night, job.name, sorted(map(str, self.lab.scratch.glob(f"results/{job.id}/*.parquet"))))
        except sql.SQLError as error:
            return f"finished, but the check says: {error}"

    def faults(self) -> Iterator[str]:
        for night in self.nights:
            with night.gathered(self.lab.scratch):
                found = side_by_side(partial(self.fault, night), night.jobs, WORKERS)
            yield from (f"night {night.number}, {job.name}: {what}" for job, what in zip(night.jobs, found) if what)


def pairs(figures: dict[str, float]) -> str:
    return " ".join(f"{name}={round(value, 2 if value < 10 else 1)}" for name, value in figures.items())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--braid", default="braid", help="the binary to play it on")
    parser.add_argument("--timeout", type=float, default=1800, help="seconds, after which a night's jobs count as failed")
    parser.add_argument("--jobs", action="store_true", help="also print when each job ended")
    parser.add_argument("--links", action="store_true", help="also print each link's megabytes of each day and its night")
    parser.add_argument("--logs", type=Path, metavar="DIR", help="a folder in which to keep the nodes' logs")
    parser.add_argument("--midday", default="", metavar="SQL", help="a query to time at each site during each day")
    args = parser.parse_args()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    sql.program()
    with tempfile.TemporaryDirectory() as scratch:
        lab = Lab(os.path.abspath(shutil.which(args.braid) or sys.exit(f"there is no program {args.braid}")), Path(scratch))
        player = Player(args.dir.resolve(), lab, args.timeout, args.midday)
        with lab.up(player.root):
            player.play()
            player.fetch_all()
            for log in lab.scratch.glob("*/logs/*/*") if args.logs else []:
                shutil.copy(log, args.logs / "-".join(log.parts[-3:]))
        bad = list(player.faults())
    for night in player.nights if args.jobs else []:
        print(f"night {night.number}:", pairs({job.name: job.ended_s for job in sorted(night.jobs, key=lambda job: job.ended_s)}))
    for night in player.nights if args.links else []:
        print(f"night {night.number}:", pairs(night.links))
    for line in bad:
        print(line)
    scored = [night.figures for night in player.nights if night.day.get("scored", True)] or [player.nights[-1].figures]
    means = {name: statistics.mean(figures[name] for figures in scored)
             for name in ("night_s", "recurring_s", "night_mb", "all_mb", "slowest_link_mb", "cpu_s", "small_median_s")}
    print(pairs(means | {"jobs": sum(len(night.jobs) for night in player.nights), "bad": len(bad)}))
    return 1 if bad else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Refused as error:
        sys.exit(str(error))
