#!/usr/bin/env python3
"""Sets braid's CPU time beside that of plain DuckDB on one thread, a job at a time, and checks every answer.

`large-splits` is two rollups and a join over splits of up to 256 MB. `tpch` is TPC-H's 22 queries, at 3 times --scale.
Both run on three unshaped sites of one node each. Exits 1 if any answer is wrong.
"""
import argparse
import contextlib
import json
import os
import random
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import freight
import judge
import make
import sql
import yaml

REPOSITORY = Path(__file__).resolve().parent.parent
SITES = "abc"


def large_splits(root: Path, seed: int, scale: float) -> dict[str, str]:
    """Deals the tables of `common-keys` and `night` 2:1:1, and returns the jobs."""
    scenario = make.Scenario(seed, scale, 1)
    freight.tables(scenario)
    scenario.files = [file for file in scenario.files if file[0].split("/")[2] in ("scans", "shipments", "payments")]
    make.common_keys(scenario)
    dealt = [(f"data/{'aabc'[n % 4]}/{path.split('/')[2]}/{n:04}.parquet", rows) for n, (path, rows) in enumerate(scenario.files)]
    scenario.write_files(root, dealt)
    jobs = {name: query for name, query, *_ in freight.JOINS + freight.LARGE}
    return {name: jobs[f"large-{name}"] for name in ("sensor-rollup", "last-seen", "unpaid")}


def tpch(root: Path, seed: int, scale: float) -> dict[str, str]:
    """Deals each table's files to the sites in turn, and returns the jobs. The seed draws only where each table begins."""
    tables = ["customer", "lineitem", "nation", "orders", "part", "partsupp", "region", "supplier"]
    copies = "".join(f"COPY {table} TO '{table}' (FORMAT parquet, COMPRESSION zstd, FILE_SIZE_BYTES '16MB');" for table in tables)
    queries = sql.run(f"CALL dbgen(sf = {3 * scale}); {copies} SELECT query_nr, to_json(query)::VARCHAR FROM tpch_queries()", root)
    for first, table in enumerate(tables, seed):
        for n, path in enumerate(sorted((root / table).iterdir()), first):
            folder = root / "data" / SITES[n % len(SITES)] / table
            folder.mkdir(parents=True, exist_ok=True)
            path.rename(folder / path.name)
    return {f"q{int(number):02}": json.loads(query) for number, query in queries}


WORKLOADS = {"large-splits": large_splits, "tpch": tpch}


def write(root: Path, workload: str, seed: int, scale: float) -> None:
    (root / "jobs").mkdir(parents=True)
    for name, query in WORKLOADS[workload](root, seed, scale).items():
        (root / f"jobs/{name}.sql").write_text(query)
    (root / "scenario.yaml").write_text(yaml.safe_dump({
        "sites": [{"name": site, "nodes": 1, "cores": 2, "memory_mb": 4096} for site in SITES],
        "links": [{"between": list(pair), "mbps": 10000, "rtt_ms": 1} for pair in ("ab", "ac", "bc")]}))


def build(binary: Path, workload: str) -> None:
    """A load makes splits of 256 MB only if it has 128 GB. For `large-splits` the build lifts that rule, and changes nothing else."""
    source, changed, overlay = REPOSITORY / "internal/run/load/batch.go", binary.with_suffix(".txt"), binary.with_suffix(".json")
    before, after = source.read_text().split("max(enoughSplits, s.Slots)")
    changed.write_text(before + "1" + after)
    overlay.write_text(json.dumps({"Replace": {str(source): str(changed)} if workload == "large-splits" else {}}))
    subprocess.run(["go", "build", "-overlay", overlay, "-o", binary, "./cmd/braid"], cwd=REPOSITORY, check=True)


def processes() -> Iterator[tuple[int, int, float, float, bytes]]:
    """Yields each one's id, its parent's, its CPU seconds, those of its children that have ended, and its command."""
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            fields = (folder / "stat").read_text().rsplit(")", 1)[1].split()
            own, ended = (sum(map(int, fields[at:at + 2])) / os.sysconf("SC_CLK_TCK") for at in (11, 13))
            yield int(folder.name), int(fields[1]), own, ended, (folder / "cmdline").read_bytes()


def cluster_seconds(scratch: Path) -> tuple[float, float]:
    """Returns the CPU time so far of the nodes whose files are in a folder, and that of their children."""
    found = list(processes())
    nodes = {pid: (own, ended) for pid, _, own, ended, command in found if b"\0node\0" in command and bytes(scratch) in command}
    assert len(nodes) == len(SITES), f"found {len(nodes)} nodes"
    running = sum(own + ended for _, parent, own, ended, _ in found if parent in nodes)
    return sum(own for own, _ in nodes.values()), running + sum(ended for _, ended in nodes.values())


def plain_seconds(scenario: judge.Scenario, name: str, scratch: Path) -> float:
    """Like braid, it writes the answer as zstd Parquet."""
    query = scenario.query(name)
    views = scenario.views(query).replace(", union_by_name = true", "")
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    sql.run(f"SET threads = 1; {views} COPY ({query}) TO 'plain.parquet' (COMPRESSION zstd, COMPRESSION_LEVEL 1)", scratch)
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before


def measure(binary: Path, scenario: judge.Scenario, names: list[str], scratch: Path) -> int:
    """Prints a line for each job and one for all, and returns how many were wrong."""
    def lab(*words: str | Path) -> None:
        done = subprocess.run([binary, "lab", *words], env=os.environ | {"BRAID_LAB": f"cpu{os.getpid()}", "TMPDIR": str(scratch)},
                              capture_output=True, text=True, check=False)
        if done.returncode:
            sys.exit(done.stderr)

    total, total_plain, worst, bad = 0.0, 0.0, 0.0, 0
    lab("up", scenario.root, "--unshaped")
    try:
        for name in names:
            before, start = cluster_seconds(scratch), time.monotonic()
            lab("exec", "a", "--", binary, "submit", "--name", name, scenario.query(name))
            lab("exec", "a", "--", binary, "wait", name)
            wall = time.monotonic() - start
            nodes, tasks = (now - then for now, then in zip(cluster_seconds(scratch), before))
            lab("exec", "a", "--", binary, "get", name, scratch / name)
            wrong = judge.difference(scenario, name, sorted(map(str, (scratch / name).glob("*.parquet"))))
            shutil.rmtree(scratch / name)
            cpu, plain = nodes + tasks, plain_seconds(scenario, name, scratch)
            print(f"{name} wall_s={wall:.1f} cpu_s={cpu:.2f} tasks_s={tasks:.2f} nodes_s={nodes:.2f} duckdb_s={plain:.2f} "
                  f"ratio={cpu / plain:.2f} {wrong or ''}", flush=True)
            total, total_plain, worst, bad = total + cpu, total_plain + plain, max(worst, cpu / plain), bad + bool(wrong)
    finally:
        lab("down")
    print(f"cpu_s={total:.1f} duckdb_s={total_plain:.1f} ratio={total / total_plain:.2f} worst={worst:.2f} bad={bad}")
    return bad


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows")
    parser.add_argument("--data", type=Path, help="keep the input in this folder, or use what is there")
    parser.add_argument("--braid", type=Path, help="keep the program that is built at this path, or use the one that is there")
    parser.add_argument("--only", default="", help="a pattern for the jobs' names")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        data, binary = args.data or scratch / "in", (args.braid or scratch / "braid").resolve()
        if not data.exists():
            print(f"seed={args.seed}")
            write(data, args.workload, args.seed, args.scale)
        if not binary.exists():
            build(binary, args.workload)
        scenario = judge.Scenario(data)
        names = [job["name"] for job in scenario.jobs if re.search(args.only, job["name"])]
        sys.exit(bool(measure(binary, scenario, names, scratch)))


if __name__ == "__main__":
    main()
