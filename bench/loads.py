#!/usr/bin/env python3
"""Measures `braid load`, and checks each table's rows against DuckDB's reading of the same files. Needs root.

hourly: small loads at seven distant sites, first one at a time and then five tables at every site at once.
large:  one large load in each format, at a site of three nodes.

CPU is that of the loaders and all nodes, with their children. What an idle cluster uses in as long is taken off, for CPU and links.
"""
import argparse
import json
import random
import statistics
import sys
import tempfile
import time
from itertools import combinations, product
from pathlib import Path

import sql
from days import Lab, side_by_side

ROWS = """SELECT range AS id, TIMESTAMP '2027-01-04' + to_milliseconds(range * 37) AS at_time,
    'depot-' || floor(pow(hash(range, {seed}) % 1000 / 1e3, 3) * 300)::INT AS depot, 'P' || hash(range, {seed}, 1) % 100000000 AS parcel,
    (hash(range, {seed}, 2) % 100000 / 100)::DOUBLE AS kg, ['in', 'out', 'held', NULL][1 + (hash(range, {seed}, 3) % 4)::INT] AS state,
    (hash(range, {seed}, 4) % 1000)::BIGINT AS route, hash(range, {seed}, 5) % 9 = 0 AS fragile FROM range({first}, {end})"""
DIGEST = "SELECT count(*), sum(hash(id, at_time::TIMESTAMP, depot, parcel, kg, state, route, fragile)) FROM "
TIMED = 'eval "$("$0" env)"; TIMEFORMAT="%R %U %S"; { time "$0" load "$@"; } 2>&1'


class Meter:
    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab, self.seed, self.written, self.idle = lab, seed, 0, [0.0, 0.0]

    def read(self) -> tuple[float, float, float]:
        return time.monotonic(), self.lab.cpu_seconds(), sum(self.lab.megabytes().values())

    def rest(self) -> None:
        before = self.read()
        time.sleep(3)
        seconds, *used = (now - then for now, then in zip(self.read(), before))
        self.idle = [amount / seconds for amount in used]

    def write(self, name: str, rows: int) -> Path:
        path = self.lab.scratch / "files" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        sql.run(f"COPY ({ROWS.format(seed=self.seed, first=self.written, end=self.written + rows)}) TO '{path}'", self.lab.scratch)
        self.written += rows
        return path

    def load(self, loads: list[tuple[str, str, Path]]) -> tuple[list[float], float, float, float]:
        """Runs loads side by side. Gives each one's seconds, the CPU seconds of all loaders and of all nodes, and the MB on links."""
        run = lambda load: self.lab.run("exec", load[0], "--", "bash", "-c", TIMED, self.lab.braid, *load[1:])
        before = self.read()
        times = [[float(word) for word in out.split()[-3:]] for out in side_by_side(run, loads)]
        seconds, *used = (now - then for now, then in zip(self.read(), before))
        nodes, links = (amount - rate * seconds for amount, rate in zip(used, self.idle))
        return [took for took, _, _ in times], sum(user + system for _, user, system in times), nodes, links

    def check(self, table: str, kind: str) -> None:
        want = ",".join(sql.run(f"{DIGEST} 'files/{table}/**/*.{kind}'", self.lab.scratch)[0])
        if self.lab.at("a", "sql", "--format", "csv", DIGEST + table).split()[-1] != want:
            sys.exit(f"table {table} has other rows than its files")


def hourly(meter: Meter, sites: str, args: argparse.Namespace) -> None:
    tables, kind = [f"t{n}" for n in range(args.tables)], args.formats[0]
    due = lambda site, table, hour: (site, table, meter.write(f"{table}/{site}/day=2027-01-04/hour={hour:02}/0.{kind}", args.rows).parent)
    meter.load([due(site, table, 0) for site, table in product(sites, tables)])  # makes the tables, and starts the nodes' kernels
    meter.rest()
    rounds = {"alone": [meter.load([due(site, tables[0], 1)]) for site in sites],
              "at once": [meter.load([due(site, table, 2) for site, table in product(sites, tables)])]}
    for name, results in rounds.items():
        took = [seconds for result in results for seconds in result[0]]
        loaders, nodes, links = (sum(amounts) / len(took) for amounts in list(zip(*results))[1:])
        print(f"{name:8} median {statistics.median(took):.2f} s, longest {max(took):.2f} s; a load's CPU: loader {loaders * 1e3:.0f} ms,",
              f"nodes {nodes * 1e3:.0f} ms; on links {links * 1e3:.0f} kB", flush=True)
    for table in tables:
        meter.check(table, kind)


def large(meter: Meter, _: str, args: argparse.Namespace) -> None:
    meter.rest()
    for kind in args.formats:
        paths = [meter.write(f"in_{kind}/{n}.{kind}", args.rows // 3) for n in range(3)]
        megabytes = sum(path.stat().st_size for path in paths) / 1e6
        (took,), loader, nodes, _links = meter.load([("a", f"in_{kind}", paths[0].parent)])
        meter.check(f"in_{kind}", kind)
        print(f"{kind:8} {megabytes:.0f} MB in {took:.1f} s; CPU: loader {loader:.2f} s, nodes {nodes:.2f} s;",
              f"{megabytes / (loader + nodes):.0f} MB a CPU second", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=["hourly", "large"])
    parser.add_argument("--braid", default=str(Path(__file__).parent.parent / "bin/braid"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--rows", type=int, help="of one load (default: 10,000 if hourly, and 3 million if large)")
    parser.add_argument("--rtt", type=int, help="of every link, in ms (default: from 30 to 250, by the seed)")
    parser.add_argument("--tables", type=int, default=5)
    parser.add_argument("--formats", nargs="+", choices=["parquet", "csv", "jsonl"], default=["parquet", "csv", "jsonl"])
    args = parser.parse_args()
    play, sites, nodes, rows = {"hourly": (hourly, "abcdefg", 1, 10_000), "large": (large, "a", 3, 3_000_000)}[args.mode]
    args.rows, chance = args.rows or rows, random.Random(args.seed)
    links = [{"between": pair, "mbps": 1000, "rtt_ms": args.rtt or chance.randint(30, 250)} for pair in combinations(sites, 2)]
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch) / "scenario"
        (root / "jobs").mkdir(parents=True)
        (root / "jobs/none.sql").write_text("SELECT 1")
        (root / "scenario.yaml").write_text(json.dumps({"sites": [{"name": site, "nodes": nodes} for site in sites], "links": links}))
        lab = Lab(args.braid, Path(scratch))
        with lab.up(root):
            print(f"seed {args.seed}")
            play(Meter(lab, args.seed), sites, args)


if __name__ == "__main__":
    main()
