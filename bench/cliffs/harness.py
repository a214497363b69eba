"""Runs a lab of real node processes for the scripts in this folder, and measures what they use. See README.md."""

import collections
import functools
import itertools
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Self

REPOSITORY = Path(__file__).resolve().parents[2]
BRAID = os.environ.get("BRAID", str(REPOSITORY / "bin/braid"))
THREE_SITES = {site: "nodes: 1, cores: 2, memory_mb: 1024" for site in "abc"}
now = time.monotonic


def say(*words: object, **figures: object) -> None:
    shown = (f"{name}={round(value, 3) if isinstance(value, float) else value}" for name, value in figures.items())
    print(time.strftime("%T"), *words, *shown, flush=True)


@dataclass
class Process:
    pid: int
    parent: int
    cpu_s: float
    ended_children_cpu_s: float


@dataclass
class Usage:
    """CPU seconds and megabytes are by the kind of process: node, ledger (a member of it) or child (a task or a planner)."""

    at: float
    cpu_s: dict[str, float]
    largest_mb: dict[str, float]
    sent_bytes: int


def descendants(root: int) -> Iterator[Process]:
    children = collections.defaultdict(list)
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            fields = (folder / "stat").read_text().rsplit(")", 1)[1].split()
        except OSError:  # it has just ended
            continue
        cpu_s = [int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:15]]
        process = Process(int(folder.name), int(fields[1]), sum(cpu_s[:2]), sum(cpu_s[2:]))
        children[process.parent].append(process)
    parents = [root]
    for parent in parents:
        for process in children[parent]:
            parents.append(process.pid)
            yield process


@functools.cache
def built_duck() -> Path:
    subprocess.run(["go", "build", "-o", REPOSITORY / "bin/duck", "."], cwd=REPOSITORY / "bench/duck", check=True)
    return REPOSITORY / "bin/duck"


def fetching(page: str) -> str:
    """Gives a shell command that, at a site of a lab, prints a page of that site's first node."""
    return rf"""eval "$({BRAID} env)"; node=$(grep -oE '(198\.18|127\.[0-9]+)\.[0-9]+\.[0-9]+:[0-9]+' "$BRAID_PROFILE" | head -1)
        test -n "$node" && curl -sS --noproxy '*' --cacert "$PGSSLROOTCERT" --connect-to "braid:443:$node" -u ":$PGPASSWORD" \
        'https://braid/{page}'"""


class Lab:
    """Sites maps each name to its line of scenario.yaml. Link gives a pair's Mbps and its round trip in ms."""

    def __init__(
        self,
        sites: dict[str, str],
        link: Callable[[str, str], tuple[float, float]] = lambda a, b: (500, 20),
        loss_percent: float = 0,
    ) -> None:
        self.sites = list(sites)
        self.root = Path(tempfile.mkdtemp(prefix="cliff-"))
        self.root.chmod(0o755)
        (self.root / "disk").mkdir()
        self.env = {**os.environ, "BRAID_LAB": f"cliff-{os.getpid()}", "TMPDIR": str(self.root / "disk")}
        lines = ["sites:", *(f"- {{name: {name}, {rest}}}" for name, rest in sites.items()), "links:"]
        for a, b in itertools.combinations(sites, 2):
            mbps, rtt_ms = link(a, b)
            loss = f", loss_percent: {loss_percent}" if loss_percent else ""
            lines.append(f"- {{between: [{a}, {b}], mbps: {mbps}, rtt_ms: {rtt_ms}{loss}}}")
        self.write("spec/scenario.yaml", "\n".join(lines) + "\n")
        self.write("spec/jobs/none.sql", "SELECT 1")
        self.write(f"spec/data/{self.sites[0]}/other/0.csv", "k\n1\n")

    def __enter__(self) -> Self:
        subprocess.run(["go", "build", "-o", "bin/burst", "./bench/cliffs/burst"], cwd=REPOSITORY, check=True)
        with open(self.root / "lab.log", "w") as log:
            command = [BRAID, "lab", "up", "--foreground", str(self.root / "spec")]
            self.process = subprocess.Popen(command, env=self.env, stdout=log, stderr=log, stdin=subprocess.DEVNULL)
        while self.process.poll() is None:
            try:
                self.at(self.sites[0], "tables", "other", "--patience", "3s")
                return self
            except RuntimeError:
                time.sleep(0.5)
        raise RuntimeError((self.root / "lab.log").read_text()[-2000:])

    def __exit__(self, *_: object) -> None:
        self.lab("down")
        self.process.wait(60)
        shutil.rmtree(self.root)

    def write(self, name: str, text: str) -> Path:
        path = self.root / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return path

    def lab(self, *words: object) -> str:
        """Runs `braid lab`, and gives what it printed."""
        command = [BRAID, "lab", *map(str, words)]
        done = subprocess.run(
            command, env=self.env, text=True, capture_output=True, stdin=subprocess.DEVNULL, check=False
        )
        if done.returncode != 0:
            raise RuntimeError(f"{' '.join(command)}: {done.stderr[-2000:]}")
        return done.stdout.strip()

    def at(self, site: str, *words: object) -> str:
        """Runs `braid` at a site."""
        return self.lab("exec", site, "--", BRAID, *words)

    def burst(self, site: str, *words: object) -> None:
        """Runs burst/main.go at a site."""
        self.lab("exec", site, "--", REPOSITORY / "bin/burst", *words)

    def duck(self, sql: str) -> str:
        """Runs plain DuckDB, and gives what it printed."""
        script = f"SET memory_limit = '4GB'; SET threads = 4; SET temp_directory = '{self.root}/spill'; {sql}"
        return subprocess.check_output([built_duck()], input=script, text=True).strip()

    def load(self, site: str, select: str) -> None:
        """Adds a query's rows to the table t. Plain DuckDB can read all of them from *.parquet under the root."""
        self.duck(f"COPY ({select}) TO '{self.root}/{site}.parquet' (COMPRESSION zstd)")
        self.at(site, "load", "t", self.root / f"{site}.parquet")

    def plain_answer(self, sql: str) -> str:
        """Gives plain DuckDB's answer to a query of the table t."""
        return self.duck(f"CREATE VIEW t AS FROM '{self.root}/*.parquet'; {sql}")

    def ask(self, site: str, sql: str, want: object) -> float:
        """Runs a query of one value, checks it, and gives the seconds that it took."""
        began = now()
        got = self.at(site, "sql", "--format", "csv", sql).splitlines()[-1]
        if got != str(want):
            raise AssertionError(f"{sql} gave {got}, and not {want}")
        return now() - began

    def small_job_s(self, site: str) -> float:
        """Times a query that has nothing to do with the script's tables, and that no cache has seen."""
        stamp = time.time_ns()
        return self.ask(site, f"SELECT sum(k) + {stamp} FROM other", stamp + 1)

    def usage(self) -> Usage:
        usage, networks = Usage(now(), collections.defaultdict(float), collections.defaultdict(float), 0), set()
        for process in descendants(self.process.pid):
            folder = Path(f"/proc/{process.pid}")
            try:
                line, status = (folder / "cmdline").read_text(), (folder / "status").read_text()
                network, devices = (folder / "ns/net").readlink(), (folder / "net/dev").read_text()
            except OSError:
                continue
            if "delay-line" in line:  # the lab's own, which emulates distance
                continue
            kind = (
                "node"
                if process.parent == self.process.pid
                else "ledger"
                if re.search("ledger|voter|site-log", line)
                else "child"
            )
            usage.cpu_s[kind] += process.cpu_s
            usage.cpu_s["child"] += process.ended_children_cpu_s
            if memory := re.search(r"RssAnon:\s+(\d+)", status):
                usage.largest_mb[kind] = max(usage.largest_mb[kind], int(memory[1]) / 1024)
            if network not in networks and (device := re.search(r"eth0:(.*)", devices)):
                networks.add(network)
                usage.sent_bytes += int(device[1].split()[8])
        return usage

    def since(self, before: Usage, per: float = 1) -> dict[str, float]:
        """Gives what the cluster has used since, divided by a count of loads, jobs or seconds, and its memory now."""
        after = self.usage()
        cpu = {kind: (after.cpu_s[kind] - before.cpu_s[kind]) / per for kind in ("node", "ledger", "child")}
        return {
            "cpu_s": sum(cpu.values()),
            "of_it_nodes": cpu["node"],
            "of_it_ledger": cpu["ledger"],
            "link_mb": (after.sent_bytes - before.sent_bytes) / 1e6 / per,
            "largest_node_mb": round(after.largest_mb["node"]),
        }

    def profile(self, site: str, name: str, seconds: int = 10) -> None:
        """Begins a CPU profile of a site's first node, if $PROFILES names a folder for it."""
        if folder := os.environ.get("PROFILES"):
            script = fetching(f"debug/pprof/profile?seconds={seconds}") + f" > '{folder}/{name}.prof'"
            subprocess.Popen(
                [BRAID, "lab", "exec", site, "--", "bash", "-c", script], env=self.env, stdin=subprocess.DEVNULL
            )
