"""Measures ingest on real processes, and checks that every confirmed file counts once. See README.md."""

import argparse
import collections
import datetime
import json
import os
import resource
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cliffs"))
from harness import REPOSITORY, Lab, fetching, now, say  # type: ignore[import-not-found]

SHIP = os.environ.get("SHIP", str(REPOSITORY / "bin/ship"))
ROWS = 200  # in each of the shippers' files


@dataclass
class Shipped:
    files: int = 0
    total: int = 0
    unloaded: int = 0
    seconds: list[float] = field(default_factory=list)
    errors: collections.Counter[str] = field(default_factory=collections.Counter)

    def add(self, printed: str) -> None:
        tally = json.loads(printed)
        self.files += tally["Files"]
        self.total += tally["Sum"]
        self.unloaded += tally["Unloaded"]
        self.seconds += tally["Seconds"]
        self.errors.update(tally["Errors"])

    def figures(self) -> dict[str, object]:
        seconds = sorted(self.seconds) or [float("nan")]
        slowest = seconds[len(seconds) * 99 // 100]
        failed = sum(self.errors.values())
        return {"median_s": statistics.median(seconds), "p99_s": slowest, "failed": failed, "unloaded": self.unloaded}


class Ingest:
    """Ships files into the table t of a lab, and remembers which were confirmed."""

    def __init__(self, lab: Lab) -> None:
        self.lab, self.confirmed, self.rounds = lab, Shipped(), 0

    def ship(self, sites: list[str], *flags: object) -> Shipped:
        self.rounds += 1
        numbers = {site: (self.rounds * 10 + self.lab.sites.index(site)) * 10**7 for site in sites}
        spools, shipped = self.lab.root / "spools", Shipped()

        def at(site: str) -> str:
            return self.lab.lab("exec", site, "--", SHIP, "-spools", spools, "-first", numbers[site], *flags)

        with ThreadPoolExecutor(len(sites)) as pool:
            for printed in pool.map(at, sites):
                shipped.add(printed)
                self.confirmed.add(printed)
        return shipped

    def count(self) -> tuple[float, int]:
        """Times a job that no cache has seen, and gives the number of files that it read, which must all be whole."""
        began, sql = now(), f"SELECT count(*), count(DISTINCT v) FROM t WHERE v <> -{time.time_ns()}"
        answer = self.lab.at("a", "sql", "--format", "csv", "--deadline", "20m", sql)  # if shippers give up, it waits
        rows, files = map(int, answer.splitlines()[-1].split(","))
        assert rows == ROWS * files, f"{files} files have given {rows} rows"
        return now() - began, files

    def check(self) -> float:
        """A file that was never confirmed may or may not be in the table, and holds the job."""
        if self.confirmed.unloaded:
            raise SystemExit(f"{self.confirmed.unloaded} files were never loaded: {dict(self.confirmed.errors)}")
        want = f"{ROWS * self.confirmed.files}/{ROWS * self.confirmed.total}"
        return self.lab.ask("a", "SELECT count(*) || '/' || sum(v) FROM t", want)


def far_apart(sites: dict[str, str], rtt_ms: int = 200) -> Lab:
    return Lab(sites, lambda a, b: (200, rtt_ms))


def alike(sites: int, nodes: int) -> dict[str, str]:
    return dict.fromkeys("abcdefg"[:sites], f"nodes: {nodes}, cores: 2, memory_mb: 512")


def ledger_mb(lab: Lab) -> float:
    script = fetching("metrics/cluster") + " | grep ^braid_ledger_used_bytes"
    return float(lab.lab("exec", "a", "--", "bash", "-c", script).split()[-1]) / 1e6


def live(shippers: int, sites: int, nodes: int, seconds: int, rtt: int) -> None:
    """Each shipper lands a file a minute, while a job counts the table again and again."""
    with far_apart(alike(sites, nodes), rtt) as lab, ThreadPoolExecutor() as pool:
        ingest = Ingest(lab)
        ingest.ship(lab.sites, "-files", 1)
        idle_s = min(ingest.count()[0] for _ in range(3))
        before, jobs_s, seen = lab.usage(), [], 0
        flags = "-shippers", shippers // sites, "-every", "60s", "-for", f"{seconds}s"
        shipping = pool.submit(ingest.ship, lab.sites, *flags)
        time.sleep(8)
        lab.profile("a", "live", 20)
        while not shipping.done():
            took, files = ingest.count()
            assert files >= seen, f"a job has read {files} files, and an earlier one {seen}"
            jobs_s.append(round(took, 1))
            seen = files
            time.sleep(8)
        shipped = shipping.result()
        say("a load", **shipped.figures(), **lab.since(before, shipped.files))
        say("a job", idle_s=idle_s, median_s=statistics.median(jobs_s), all_s=jobs_s)
        say("all rows are right", s=ingest.check())


def peak(shippers: int, sites: int, nodes: int, seconds: int) -> None:
    """The shippers load without a pause."""
    with far_apart(alike(sites, nodes)) as lab:
        ingest = Ingest(lab)
        ingest.ship(lab.sites, "-files", 1)
        before, own = lab.usage(), children_cpu_s()
        lab.profile("a", "peak", seconds // 2)
        shipped = ingest.ship(lab.sites, "-shippers", shippers // sites, "-for", f"{seconds}s")
        each = lab.since(before, shipped.files) | {"shippers_cpu_s": (children_cpu_s() - own) / shipped.files}
        say("a load", per_s=shipped.files / (now() - before.at), **shipped.figures(), **each)
        say("all rows are right", s=ingest.check())


def dark(shippers: int, seconds: int, every: int) -> None:
    """Site c is cut off while its shippers go on, each with a file every so many seconds. A job is submitted just before it returns.

    The shippers go on for another 70 s, since a job may wait for them to pause.
    """
    with far_apart(alike(2, 1) | {"c": "nodes: 3, memory_mb: 512"}) as lab, ThreadPoolExecutor() as pool:
        ingest = Ingest(lab)
        ingest.ship(lab.sites, "-files", 1)
        lab.lab("event", f"cut: c, for: {seconds}s")
        back, before = now() + seconds, lab.usage()
        flags = "-shippers", shippers, "-every", f"{every}s", "-for", f"{seconds + 70}s", "-patience", "3s", "-grace", "15m"
        shipping = pool.submit(ingest.ship, ["c"], *flags)
        time.sleep(seconds - 3)
        in_the_dark = lab.since(before, shippers * seconds / every)
        _, files = ingest.count()
        job_s = now() - back
        say("since the return", job_ended_s=job_s)
        shipped = shipping.result()
        say("a load", **shipped.figures(), **in_the_dark)
        say("files", in_the_job=files, in_all=ingest.confirmed.files)
        say("all rows are right", s=ingest.check())


def grow(totals: list[int]) -> None:
    """One node takes small loads into one partition. At each total, this measures 100 more, and a scan."""
    with Lab({"a": "nodes: 1, cores: 2, memory_mb: 1024"}) as lab:
        ingest = Ingest(lab)

        def scan(table: str) -> None:
            """The large table has the same rows, from one load. No cache has seen the query."""
            before, sql = lab.usage(), f"SELECT sum(v) FROM {table} WHERE tag <> 'scan-{time.time_ns()}'"
            say(f"  a scan of {table}", s=lab.ask("a", sql, ROWS * ingest.confirmed.total), **lab.since(before))

        for total in totals:
            ingest.ship(["a"], "-shippers", 8, "-slots", 4, "-files", total - 100 - ingest.confirmed.files)
            before = lab.usage()
            lab.profile("a", f"grow-{total}", 5)
            shipped = ingest.ship(["a"], "-files", 100)
            say(f"at {total}, a load", **shipped.figures(), **lab.since(before, 100), ledger_mb=ledger_mb(lab))
            ingest.check()
            scan("t")

        lab.at("a", "load", "large", lab.write("large.csv", lab.at("a", "sql", "FROM t", "--format", "csv") + "\n"))
        for table in ["large", "t"] * 3:
            scan(table)


def folded(loads: int) -> None:
    """A slice is made of some small loads. They are then folded with others, and one of them is dropped."""
    with Lab(alike(3, 1)) as lab:
        rows, ids = 3000, []
        sql = lab.write("keys.sql", "SELECT k, sum(v) AS v FROM t GROUP BY k")

        def load(n: int) -> None:
            lines = "".join(f"{n * rows + i:016x}-{hash(str(i)) * n},{n}\n" for i in range(rows))
            lab.at("a", "load", "t", lab.write(f"in/{n}/{n}.csv", "k,v\n" + lines))
            ids.append(lab.at("a", "loads", "t").splitlines()[-1].split()[0])  # a listing has it published by itself

        def check(step: str, total: int) -> None:
            lab.at("b", "submit", "--wait", "--name", "keys", sql)
            reuse = [line.strip() for line in lab.at("b", "explain", "keys").splitlines() if "slice" in line]
            lab.ask("b", "SELECT sum(v) FROM keys", rows * total)
            say(step, *reuse, ledger_mb=ledger_mb(lab))

        for n in range(loads):
            load(n)
            if n in (30, 31, 32):
                check(f"after {n + 1} loads", sum(range(n + 1)))
            if n == 60:
                time.sleep(20)
                lab.at("a", "policy", "--slice-bytes-per-day", "1")  # so that no slice has the later loads
        check("before the fold", sum(range(loads)))
        while not any("folded" in log.read_text() for log in lab.root.glob("disk/*/logs/a/0.log")):
            time.sleep(5)
        check("after the fold", sum(range(loads)))
        lab.at("c", "drop", "--table", "t", "--load", ids[40])
        check("after one load was dropped", sum(range(loads)) - 40)
        lab.at("a", "load", "t", lab.root / "in")
        check("after all files were offered again", sum(range(loads)))


def attached(totals: list[int]) -> None:
    """A folder has 1,000 small files for each hour, and a job reads the last hour."""

    def hour_of(n: int) -> tuple[datetime.date, int]:
        return datetime.date(2026, 1, 1) + datetime.timedelta(n // 24000), n // 1000 % 24

    with Lab({"a": "nodes: 1, cores: 2, memory_mb: 1024"}) as lab:
        (lab.root / "lake").mkdir()
        config = next(lab.root.glob("disk/*/nodes/a/0/node.yaml"))
        config.write_text(config.read_text() + f"attach:\n  folders: [{lab.root}/lake]\n")
        lab.lab("event", "kill: a/0, for: 1s")
        for done, total in zip([0, *totals], totals, strict=False):
            for n in range(done, total):
                lab.write("lake/day={}/hour={:02}/{}.csv".format(*hour_of(n), n), f"v\n{n}\n")
            time.sleep(5)  # a file that has just been written is read again by the next job
            lab.at("a", "attach", "t", lab.root / "lake")
            before = lab.usage()
            sql = "SELECT sum(v) FROM t WHERE day = '{}' AND hour::INT = {}".format(*hour_of(total - 1))
            took = lab.ask("a", sql, sum(range((total - 1) // 1000 * 1000, total)))
            say(f"among {total} files, a job on one hour", s=took, **lab.since(before))


def bulk(nodes: int, rows: int) -> None:
    """Each machine of a site loads one large file at once."""
    with Lab({"a": f"nodes: {nodes}, cores: 1, memory_mb: 256"}) as lab:
        ingest = Ingest(lab)
        ingest.ship(["a"], "-files", 1)
        before, own, read = lab.usage(), children_cpu_s(), bytes_written(lab)
        flags = "-shippers", nodes, "-files", nodes, "-rows", rows, "-noisy", "-slots", 4, "-every", "1s"
        shipped = ingest.ship(["a"], *flags)
        took, cpu_s = now() - before.at, lab.since(before)["cpu_s"] + children_cpu_s() - own
        say("all loads", s=took, cpu_needs_s=cpu_s / len(os.sched_getaffinity(0)), **lab.since(before))
        written = {node: round((total - read[node]) / 1e6) for node, total in sorted(bytes_written(lab).items())}
        say("MB that each node wrote to its disk and sockets", written)
        say("all rows are right", s=lab.ask("a", "SELECT count(*) FROM t", ROWS + rows * shipped.files))


def bytes_written(lab: Lab) -> dict[int, int]:
    written = {}
    for pid in subprocess.check_output(["pgrep", "-P", str(lab.process.pid), "-f", "node.yaml"], text=True).split():
        config = next(word for word in Path(f"/proc/{pid}/cmdline").read_text().split("\0") if "node.yaml" in word)
        counts = Path(f"/proc/{pid}/io").read_text()
        written[int(Path(config).parent.name)] = int(counts.split("wchar: ")[1].split()[0])
    return written


def children_cpu_s() -> float:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    return used.ru_utime + used.ru_stime


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    cases = parser.add_subparsers(required=True)
    for case, defaults in (
        (live, {"shippers": 1000, "sites": 3, "nodes": 1, "seconds": 120, "rtt": 200}),
        (peak, {"shippers": 224, "sites": 7, "nodes": 1, "seconds": 40}),
        (dark, {"shippers": 400, "seconds": 1800, "every": 20}),
        (grow, {"totals": [200, 1000, 3000]}),
        (folded, {"loads": 135}),
        (attached, {"totals": [1000, 10000]}),
        (bulk, {"nodes": 12, "rows": 5_000_000}),
    ):
        flags = cases.add_parser(case.__name__, help=case.__doc__)
        flags.set_defaults(case=case)
        for name, default in defaults.items():
            flags.add_argument(f"--{name}", type=int, default=default, nargs="+" if name == "totals" else None)
    options = vars(parser.parse_args())
    if "SHIP" not in os.environ:
        subprocess.run(["go", "build", "-o", SHIP, "./bench/ingest/ship"], cwd=REPOSITORY, check=True)
    options.pop("case")(**options)


if __name__ == "__main__":
    main()
