"""Shows whether a busy site returns to its calm speed after a cut and an overload. See README.md.

Site c's shippers and the jobs never pause, and its lead has one core. Every job must have, once and whole, each file
that was confirmed before its submission.
"""

import argparse
import json
import os
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from run import ROWS, SHIP, Ingest, alike, far_apart

# isort: split
from harness import REPOSITORY, Lab, descendants, say  # type: ignore[import-not-found]

JOB_EVERY_S = 30  # for each of the askers, unless its last job takes longer


@dataclass
class Timed:
    ended: float
    seconds: float


def confirmed(record: Path) -> list[tuple[Timed, list[int]]]:
    lines = record.read_text().split("\n")[:-1]  # the last may be half written
    return [(Timed(ended, seconds), files) for ended, seconds, files in map(json.loads, lines)]


def checked_job(lab: Lab, record: Path) -> Timed:
    due, began = {file for _, files in confirmed(record) for file in files}, time.time()
    sql = f"SELECT v, count(*) FROM t WHERE v <> -{time.time_ns()} GROUP BY v"
    lines = lab.at("a", "sql", "--format", "csv", "--deadline", "20m", sql).splitlines()[1:]
    rows = {int(file): int(count) for file, count in (line.split(",") for line in lines)}
    assert set(rows.values()) == {ROWS}, f"files have {set(rows.values())} rows"
    assert due <= rows.keys(), f"a job lacks {len(due - rows.keys())} confirmed files"
    return Timed(time.time(), time.time() - began)


def confine_lead(lab: Lab, core: int) -> Path:
    """The tasks that it starts from now on share its core."""
    [lead] = [log.stem for log in lab.root.glob("disk/*/logs/c/*.log") if "leading the site" in log.read_text()]
    for process in descendants(lab.process.pid):
        folder = Path(f"/proc/{process.pid}")
        if process.parent == lab.process.pid and f"/c/{lead}/node.yaml" in (folder / "cmdline").read_text():
            subprocess.run(["taskset", "-apc", str(core), str(process.pid)], check=True, capture_output=True)
            return folder
    raise RuntimeError("site c's lead does not run")


def usage_of(process: Path) -> tuple[float, int]:
    """Gives its CPU seconds so far, and its megabytes."""
    fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
    memory = (process / "status").read_text().split("RssAnon:")[1].split()[0]
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(memory) // 1024


def median_s(timed: list[Timed]) -> float | None:
    return statistics.median(t.seconds for t in timed) if timed else None


def recover(rate: int, jobs: int, span: int, cut: int, overload: int) -> None:
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    sites = alike(2, 1) | {"c": "nodes: 3, cores: 2, memory_mb: 512"}
    with far_apart(sites) as lab, ThreadPoolExecutor(jobs + 3) as pool:
        ingest, record, over = Ingest(lab), lab.write("record", ""), threading.Event()
        common = "-period", "45s", "-record", record, "-grace", "10m", "-patience", "2m"
        ingest.ship(lab.sites, "-files", 1, *common)
        lab.at("a", "declare", "t", "--irregular")
        lead, ended = confine_lead(lab, core), list[Timed]()

        def ask_until_over(after_s: float) -> None:
            over.wait(after_s)
            while not over.is_set():
                ended.append(job := checked_job(lab, record))
                over.wait(JOB_EVERY_S - job.seconds)

        def ship(site: str, shippers: int, seconds: int, crew: str = "") -> object:
            flags = "-shippers", shippers, "-every", "10s", "-for", f"{seconds}s", "-crew", crew
            return ingest.ship([site], *flags, *common).figures()

        def watch(name: str, seconds: int) -> None:
            """Its figures are of what has ended meanwhile."""
            began, (before, _) = time.time(), usage_of(lead)
            time.sleep(seconds)
            loads = [load for load, _ in confirmed(record) if load.ended > began]
            answers, (cpu_s, mb) = [job for job in ended if job.ended > began], usage_of(lead)
            of_loads = {"loads_per_s": len(loads) / seconds, "load_s": median_s(loads)}
            of_lead = {"lead_cores": (cpu_s - before) / seconds, "lead_mb": mb}
            say(name, **of_loads, jobs=len(answers), job_s=median_s(answers), **of_lead)

        length = 6 * span + cut + overload
        work = []
        for site, shippers in ("c", 10 * rate), ("b", 10):
            work.append(pool.submit(ship, site, shippers, length))
            time.sleep(0.5)  # each takes the next numbers for its files
        asking = [pool.submit(ask_until_over, n * JOB_EVERY_S / jobs) for n in range(jobs)]
        try:
            watch("warming", span)
            watch("calm", span)
            lab.lab("event", f"cut: c, for: {cut}s")
            watch("cut", cut)
            for n in 1, 2:
                watch(f"after the cut {n}", span)
            work.append(pool.submit(ship, "c", 30 * rate, overload, "extra"))
            watch("overload", overload)
            for n in 1, 2:
                watch(f"after the overload {n}", span)
        finally:
            over.set()
        for shipping in work:
            say("shippers", shipping.result())
        for asker in asking:
            asker.result()
        say("all rows and answers are right", jobs=len(ended), files=ingest.confirmed.files, s=ingest.check())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"rate": 12, "jobs": 15, "span": 30, "cut": 240, "overload": 30}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = vars(parser.parse_args())
    if "SHIP" not in os.environ:
        subprocess.run(["go", "build", "-o", SHIP, "./bench/ingest/ship"], cwd=REPOSITORY, check=True)
    recover(**options)


if __name__ == "__main__":
    main()
