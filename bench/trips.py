#!/usr/bin/env python3
"""Times small jobs on idle sites that are all one round trip apart, submitted at each site in turn. Needs root and psql.

A time is that of the whole client command, from its start to its exit. Every answer is checked against DuckDB's.
"""
import argparse
import json
import random
import statistics
import sys
import tempfile
import time
from itertools import combinations
from pathlib import Path

import sql
from days import Lab

QUERIES = {
    "rollup": "SELECT k, sum(v)::BIGINT AS v FROM t WHERE v > {least} GROUP BY k",
    "top": "SELECT k, sum(v)::BIGINT AS v FROM t WHERE v > {least} GROUP BY k ORDER BY v DESC, k LIMIT 20",
    "join": "SELECT name, sum(v)::BIGINT AS v FROM t JOIN d USING (k) WHERE v > {least} GROUP BY name",
    "step": "SELECT k % 10 AS k, sum(v)::BIGINT AS v FROM made WHERE v > {least} GROUP BY ALL",  # as in a dbt project
}
MADE = QUERIES["rollup"].format(least=0)
VIEWS = f"CREATE VIEW t AS FROM 'data/*/t/0.parquet'; CREATE VIEW d AS FROM 'data/*/d/0.parquet'; CREATE VIEW made AS {MADE};"
# Each is run by bash, with the query as $1 and a new name as $2.
WAYS = {
    "submit": '"$0" submit --wait --name "$2" - <<<"$1"',
    "sql": '"$0" sql "$1"',
    "psql": 'psql -X --csv -c "$1"',
    "create": '"$0" sql "CREATE TABLE $2 AS $1"',
    "pgmake": 'psql -X -c "CREATE TABLE $2 AS $1"',
}
TIMED = 'set -e; eval "$("$0" env)"; began=$EPOCHREALTIME; {}; echo; echo $began $EPOCHREALTIME'


def write_scenario(root: Path, sites: str, args: argparse.Namespace) -> None:
    files = {f"{sites[0]}/d": f"SELECT range AS k, 'n' || range % 7 AS name FROM range({args.keys})"}
    for n, site in enumerate(sites):  # low keys are the most common
        files[f"{site}/t"] = f"""SELECT floor(pow(hash(range, {n}, {args.seed}) % 1000000 / 1e6, 2) * {args.keys})::BIGINT AS k,
            range + {n} AS v FROM range({args.rows})"""
    for folder, query in files.items():
        (root / "data" / folder).mkdir(parents=True)
        sql.run(f"COPY ({query}) TO 'data/{folder}/0.parquet'", root)
    (root / "jobs").mkdir()
    (root / "jobs/none.sql").write_text("SELECT 1")
    links = [{"between": pair, "mbps": args.mbps, "rtt_ms": args.rtt} for pair in combinations(sites, 2)]
    (root / "scenario.yaml").write_text(json.dumps({"sites": [{"name": site, "nodes": args.nodes} for site in sites], "links": links}))


def timed(lab: Lab, site: str, way: str, query: str) -> float:
    name = f"n{time.time_ns()}"
    *lines, times = lab.run("exec", site, "--", "bash", "-c", TIMED.format(WAYS[way]), lab.braid, query, name).splitlines()
    if way not in ("sql", "psql"):
        lines = lab.at(site, "get", name, "-", "--format", "csv", "--unconfirmed").splitlines()
    if sorted(filter(None, lines[1:])) != sorted(",".join(row) for row in sql.run(VIEWS + query, lab.scratch / "scenario")):
        sys.exit(f"a wrong answer at {site}, by {way}, to {query}")
    began, ended = map(float, times.split())
    return ended - began


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--braid", default=str(Path(__file__).parent.parent / "bin/braid"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    for flag, default in {"rtt": 200, "mbps": 1000, "sites": 7, "nodes": 1, "rows": 20_000, "keys": 100}.items():
        parser.add_argument("--" + flag, type=int, default=default)
    parser.add_argument("--ways", nargs="+", choices=list(WAYS), default=list(WAYS))
    parser.add_argument("--queries", nargs="+", choices=list(QUERIES), default=list(QUERIES))
    args = parser.parse_args()
    sites, chance = "abcdefghijklmnop"[:args.sites], random.Random(args.seed)
    with tempfile.TemporaryDirectory() as scratch:
        write_scenario(Path(scratch) / "scenario", sites, args)
        lab = Lab(args.braid, Path(scratch))
        with lab.up(Path(scratch) / "scenario"):
            lab.at(sites[0], "sql", f"CREATE TABLE made AS {MADE}")
            for site in sites:  # starts the planners' and the kernels' processes
                timed(lab, site, "submit", QUERIES["join"].format(least=0))
            print(f"seed {args.seed}")
            for way in args.ways:
                for kind in args.queries:
                    took = [timed(lab, site, way, QUERIES[kind].format(least=chance.randrange(10, args.rows // 2))) for site in sites]
                    print(f"{way:7}{kind:7} median {statistics.median(took):.2f} s; by site", *(f"{t:.2f}" for t in took), flush=True)


if __name__ == "__main__":
    main()
