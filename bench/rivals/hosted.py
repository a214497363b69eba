"""What every guest of the lab needs (bench/lab.md, "Guests"): its sites' networks, its links' rates, and its report."""
import ctypes
import itertools
import json
import os
import re
import sys
import time
from pathlib import Path

import yaml

CLONE_NEWNET = 0x40000000
libc = ctypes.CDLL(None, use_errno=True)


def enter(site: dict) -> None:
    """Moves this thread, and all that it starts from now on, into the site's network."""
    with open(site["namespace"]) as namespace:
        if libc.setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"enter the network of {site['name']}")


def seconds(text: str) -> float:
    return sum(float(n) * {"ms": .001, "s": 1, "m": 60, "h": 3600}[unit] for n, unit in re.findall(r"([\d.]+)(ms|s|m|h)", text))


def cpu_seconds(pid: int) -> float:
    clock = ctypes.c_int()
    libc.clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)


class Night:
    def __init__(self) -> None:
        given = json.load(sys.stdin)
        self.dir, self.out, self.scratch = (Path(given[folder]).resolve() for folder in ("dir", "out", "scratch"))
        self.sites = {site["name"]: site for site in given["sites"]}
        self.jobs = {job["name"]: job["sql"].strip() for job in given["jobs"]}
        self.tables = sorted({folder.name for folder in self.dir.glob("data/*/*")})
        if any(job["at_s"] for job in given["jobs"]):
            sys.exit("this guest plans the whole night at once, so every job must wait at time 0")
        spec = yaml.safe_load((self.dir / "scenario.yaml").read_text())
        self.changes: dict[tuple, list[tuple[float, float]]] = {
            pair: [(0, link["mbps"])] for link in spec["links"] for pair in itertools.permutations(link["between"])}
        for event in spec.get("events") or []:
            for pair in list(itertools.permutations(event.get("link", ()), 2))[:1 if event.get("one_way") else 2]:
                self.changes[pair].append((seconds(event["at"]), event["mbps"]))
        self.lab, self.ended = os.dup(1), 0
        log = os.open(self.out / "logs/guest.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.dup2(log, 1)
        os.dup2(log, 2)
        sys.stdout = os.fdopen(1, "w", buffering=1, closefd=False)

    def files(self, table: str, site: str = "*") -> list[str]:
        return sorted(map(str, self.dir.glob(f"data/{site}/{table}/*.parquet")))

    def rates(self, horizon: float) -> dict[tuple, float]:
        """Each directed link's mean bytes a second until the horizon. It foresees every change."""
        def mean(changes: list[tuple[float, float]]) -> float:
            ends = [at for at, _ in changes[1:]] + [horizon]
            return sum(max(0, min(end, horizon) - at) * mbps for (at, mbps), end in zip(changes, ends)) * 125e3 / horizon
        return {pair: mean(changes) for pair, changes in self.changes.items()}

    def begin(self, pids: list) -> None:
        """Time 0. The CPU time of these processes is counted from now."""
        self.cpu = lambda: sum(map(cpu_seconds, [os.getpid(), *pids]))
        self.cpu_before, self.zero = self.cpu(), time.monotonic()
        os.write(self.lab, b"ready\n")

    def end(self, name: str, reason: str | None = None) -> None:
        self.ended += 1
        print(f"{time.monotonic() - self.zero:.1f} {name} {reason or 'finished'}")
        if self.ended == len(self.jobs):
            (self.out / "logs/cpu.json").write_text(json.dumps({"cpu_s": self.cpu() - self.cpu_before}))
        state = {"state": "failed", "reason": reason[:500]} if reason else {"state": "finished"}
        os.write(self.lab, f"{json.dumps({'name': name, **state})}\n".encode())
