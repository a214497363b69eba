#!/usr/bin/env python3
"""Compares a rollup that calls a Python function with its twin in SQL, and with one Python process.

    uv run --with scikit-learn,pyarrow bench/scored.py DIR --rows 10000000

It needs root, braid and uv on the PATH, and 7 GB of disk, or 3 without the function lookup and its model of 500 MB.
The lab has three sites of one node. Bytes are those that the job reports on its links.
CPU is that of every process of the lab, less the same time's idling. The one process is timed from its start, over the same batches.
"""

import argparse
import json
import os
import resource
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import joblib
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import sklearn
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.linear_model import LogisticRegression

SITES, ROUTES, BATCH = ("a", "b", "c"), 500, 2048
SCENARIO = """sites: [{name: a, nodes: 1}, {name: b, nodes: 1}, {name: c, nodes: 1}]
links: [{between: [a, b], mbps: 400, rtt_ms: 20}, {between: [a, c], mbps: 400, rtt_ms: 20}, {between: [b, c], mbps: 400, rtt_ms: 20}]
"""
PREDICT = """import joblib, numpy
model = joblib.load("%s.joblib")
def score(grams, route): return model.predict_proba(numpy.column_stack([grams, route]))[:, 1]"""
FUNCTIONS = {
    "trees": PREDICT % "trees",
    "logistic": PREDICT % "logistic",
    "lookup": """import joblib
table = joblib.load("lookup.joblib")
def score(grams, route): return table[(grams.to_numpy() * 7919 + route.to_numpy()) % len(table)]""",
    "arithmetic": """import pyarrow.compute as pc
def score(grams, route): return pc.divide(pc.add(grams, route), 9000.0)""",
}
ROLLUP = "SELECT route, count(*) FILTER (risk > 0.5) AS suspects, avg(risk) AS mean FROM (SELECT route, %s AS risk FROM parcels) GROUP BY route"
TWIN = "1 / (1 + exp(4 - grams * (1 + route % 4) / 5000))"
ALONE = """
import sys, pyarrow as pa
batches = pa.ipc.open_file(pa.memory_map(sys.argv[1]))
suspects = [score(*batches.get_batch(i).columns) for i in range(batches.num_record_batches)]
if len(sys.argv) > 2:
    import numpy
    print(sum(int((numpy.asarray(s) > 0.5).sum()) for s in suspects))
"""


def make(folder: Path, rows: int, seed: int, large: bool) -> None:
    """Writes the models, each site's parcels, and all of those as Arrow batches. The sites' shares are uneven."""
    random = np.random.default_rng(seed)

    def parcels(count: int) -> pa.Table:
        return pa.table({"grams": random.lognormal(7, 1, count).astype(np.int64), "route": (random.zipf(1.2, count) % ROUTES).astype(np.int32)})

    past = np.column_stack(parcels(50_000).columns)
    was_fraud = random.random(len(past)) < 1 / (1 + np.exp(4 - past[:, 0] * (1 + past[:, 1] % 4) / 5000))
    joblib.dump(HistGradientBoostingClassifier(max_iter=50).fit(past, was_fraud), folder / "trees.joblib")
    joblib.dump(LogisticRegression().fit(past, was_fraud), folder / "logistic.joblib")
    if large:
        joblib.dump(random.random(500_000_000 // 8), folder / "lookup.joblib")
    night = [parcels(int(rows * share)) for share in (0.6, 0.3, 0.1)]
    with pa.ipc.new_file(folder / "batches.arrow", night[0].schema) as batches:
        for site, table in zip(SITES, night, strict=True):
            pq.write_table(table, folder / f"{site}.parquet")
            batches.write_table(table, BATCH)
    (folder / "requirements.txt").write_text(f"scikit-learn=={sklearn.__version__}\n")
    (folder / "lab").mkdir(exist_ok=True)
    (folder / "lab" / "scenario.yaml").write_text(SCENARIO)


def braid(site: str, *args: str | Path) -> str:
    return subprocess.run(["braid", "lab", "exec", site, "--", "braid", *args], check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def lab(folder: Path) -> Iterator[str]:
    """Gives the folder that the command lines of the lab's nodes name."""
    said = subprocess.run(["braid", "lab", "up", folder / "lab"], check=True, stderr=subprocess.PIPE, text=True).stderr
    try:
        yield str(Path(said.split("its logs are in ")[1].split()[0]).parent)
    finally:
        subprocess.run(["braid", "lab", "down"], check=True)


def cpu_by_process(home: str) -> dict[int, float]:
    """Gives the seconds of each node, and of all that it has started."""
    parents, seconds, found = {}, {}, set()
    for path in Path("/proc").glob("[0-9]*"):
        try:
            stat, line = (path / "stat").read_text().rpartition(")")[2].split(), (path / "cmdline").read_text(errors="replace")
        except OSError:
            continue
        pid = int(path.name)
        parents[pid], seconds[pid] = int(stat[1]), (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
        if home in line and "\0node\0" in line:
            found.add(pid)
    while more := {pid for pid, parent in parents.items() if parent in found} - found:
        found |= more
    return {pid: seconds[pid] for pid in found}


def spent(before: dict[int, float], after: dict[int, float]) -> float:
    return sum(seconds - before.get(pid, 0) for pid, seconds in after.items())


def play(home: str, idling: float, sql: str) -> tuple[float, int, int]:
    """Gives a job's CPU seconds, its bytes, and its count of suspects. Its interpreters outlive it, and so are counted."""
    before, began = cpu_by_process(home), time.monotonic()
    job = json.loads(braid("a", "submit", "--wait", "--json", "--placement", "priced,no-slices", sql).splitlines()[-1])["id"]
    cpu = spent(before, cpu_by_process(home)) - idling * (time.monotonic() - began)
    sent = sum(int(link["bytes"]) for link in json.loads(braid("a", "status", "--json", job))["links"])
    return cpu, sent, sum(int(line.split(",")[1]) for line in braid("a", "get", job, "-").splitlines()[1:])


def alone(folder: Path, code: str) -> tuple[float, int]:
    """Gives one process's CPU seconds, and from a second run its count of suspects."""
    command = [sys.executable, "-c", code + ALONE, "batches.arrow"]
    environment = os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": ""}
    suspects = int(subprocess.check_output([*command, "count"], cwd=folder, env=environment))
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run(command, cwd=folder, env=environment, check=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, suspects


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--functions", default=",".join(FUNCTIONS))
    args = parser.parse_args()
    folder = args.folder.resolve()
    folder.mkdir(parents=True, exist_ok=True)
    make(folder, args.rows, args.seed, "lookup" in args.functions)
    os.environ["UV_OFFLINE"] = "1"  # a lab reaches no index, and uv has cached the packages for this script
    with lab(folder) as home:
        for site in SITES:
            braid(site, "load", "parcels", folder / f"{site}.parquet")
        began = time.monotonic()
        models = [word for model in sorted(folder.glob("*.joblib")) for word in ("--file", str(model))]
        said = braid("a", "environment", "add", "fraud", "--requirements", folder / "requirements.txt", *models)
        print(f"{said.strip()}, after {time.monotonic() - began:.0f} s")
        for name, code in FUNCTIONS.items():
            signature = f"{name}(grams BIGINT, route INT) RETURNS DOUBLE"
            braid("a", "sql", f"CREATE FUNCTION {signature} LANGUAGE PYTHON WITH (handler = 'score', environment = 'fraud') AS $${code}$$")
        print(f"the first job, which unpacks it: {play(home, 0, ROLLUP % 'arithmetic(grams, route)')[0]:.2f} s of CPU")
        before = cpu_by_process(home)
        time.sleep(3)
        idling = spent(before, cpu_by_process(home)) / 3
        print("function    CPU s   alone s  twin s  ratio  bytes   twin's  ratio")
        for turn in range(args.rounds):
            for i, name in enumerate(args.functions.split(",")):
                twin, twin_sent, _ = play(home, idling, ROLLUP % f"{TWIN} + {turn * 10 + i}e-9")  # which no node remembers
                cpu, sent, suspects = play(home, idling, ROLLUP % f"{name}(grams, route)")
                own, want = alone(folder, FUNCTIONS[name])
                if suspects != want:
                    sys.exit(f"{name} found {suspects} suspects, and one process {want}")
                print(f"{name:11} {cpu:<7.2f} {own:<8.2f} {twin:<7.2f} {cpu / (own + twin):<6.2f} {sent:<7} {twin_sent:<7} {sent / twin_sent:.2f}", flush=True)


if __name__ == "__main__":
    main()
