#!/usr/bin/env python3
"""Times reads of a finished table: ten rows at each of some distant sites, and all its rows by each client. Needs root and psql.

A time is that of the whole client command, but Polars's leaves out Python's start and its imports. Every answer is checked against DuckDB's.
"""
import argparse
import random
import shutil
import statistics
import sys
import tempfile
from pathlib import Path

import sql
from days import Lab
from trips import TIMED, write_scenario

TABLE = """SELECT k, v, 'customer-' || hash(k, v) % 1000000 AS name, (hash(v, k) % 100000 / 100)::DECIMAL(12, 2) AS price,
    TIMESTAMP '2027-01-04' + to_seconds(hash(v) % 86400) AS seen FROM t"""
VIEWS = f"CREATE VIEW t AS FROM 'data/*/t/0.parquet'; CREATE TABLE made AS {TABLE};"
DIGEST = "SELECT count(*), sum(hash(k::BIGINT, v::BIGINT, name, price::DECIMAL(12, 2), seen::TIMESTAMP)) FROM {}"
FEW = {"sql": '"$0" sql "$1" >"$2"', "psql": 'psql -X --csv -c "$1" >"$2"'}
POLARS = """
import json, os, sys, time, polars, pyarrow, adbc_driver_flightsql.dbapi as flight, adbc_driver_postgresql.dbapi as postgres
began = time.time()
frame = polars.read_database("FROM made", {})
ended = time.time()
frame.write_parquet(sys.argv[1])
print(began, ended)
"""
CONNECTIONS = {
    "polars-flight": "flight.connect(os.environ['BRAID_FLIGHT_URI'], json.loads(os.environ['BRAID_FLIGHT_OPTIONS']), autocommit=True)",
    "polars-postgres": "postgres.connect('postgresql://', autocommit=True)",
}
ALL = {"get": '"$0" get made "$2"', "psql": 'psql -X -c "COPY ($1) TO STDOUT (FORMAT csv, HEADER)" >"$2"'}


def seconds(printed: str) -> float:
    began, ended = map(float, printed.split()[-2:])
    return ended - began


def read_few(lab: Lab, sites: str, turns: int) -> None:
    answers = lab.scratch / "scenario/answers"
    answers.mkdir()
    for turn in range(turns):  # the first also starts processes and opens connections
        for way, command in FEW.items():
            took = [seconds(lab.run("exec", site, "--", "bash", "-c", TIMED.format(command), lab.braid,
                                    f"FROM made AS {way}{turn} LIMIT 10", answers / f"{turn}{way}{site}.csv")) for site in sites]
            print(f"ten rows, {way:5} turn {turn}: median {statistics.median(took):.2f} s; by site", *(f"{t:.2f}" for t in took), flush=True)
    right = "SELECT count(*) FROM 'answers/*.csv' SEMI JOIN made USING (k, v, name, price, seen)"
    if int(sql.run(VIEWS + right, answers.parent)[0][0]) != 10 * turns * len(FEW) * len(sites):
        sys.exit("a wrong answer")


def read_all(lab: Lab, site: str, args: argparse.Namespace) -> None:
    root = lab.scratch / "scenario"
    want = sql.run(VIEWS + DIGEST.format("made"), root)
    for way in args.ways * args.turns:
        (root / "all").mkdir()
        path, before = root / "all" / {"get": "parts", "psql": "rows.csv"}.get(way, "rows.parquet"), sum(lab.megabytes().values())
        if way in ALL:
            printed = lab.run("exec", site, "--", "bash", "-c", TIMED.format(ALL[way]), lab.braid, "FROM made", path)
        else:
            printed = lab.at(site, "env", "--", args.python, "-c", POLARS.format(CONNECTIONS[way]), path)
        print(f"all rows, {way:16} {seconds(printed):6.2f} s, {sum(lab.megabytes().values()) - before:6.1f} MB on the links", flush=True)
        if sql.run(DIGEST.format(f"'{path}/*.parquet'" if way == "get" else f"'{path}'"), root) != want:
            sys.exit(f"a wrong answer by {way}")
        shutil.rmtree(root / "all")


def main() -> None:
    top, ways = Path(__file__).parent.parent, [*ALL, *CONNECTIONS]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--braid", default=str(top / "bin/braid"))
    parser.add_argument("--python", default=str(top / "bin/tools/python/bin/python"), help="one that has Polars and ADBC's drivers")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    for flag, default in {"rtt": 200, "mbps": 1000, "sites": 7, "nodes": 1, "rows": 6_000_000, "keys": 100_000, "turns": 3}.items():
        parser.add_argument("--" + flag, type=int, default=default)
    parser.add_argument("--ways", nargs="*", choices=ways, default=ways, help="of reading all rows")
    args = parser.parse_args()
    sites = "abcdefghijklmnop"[:args.sites]
    args.rows //= args.sites
    with tempfile.TemporaryDirectory() as scratch:
        write_scenario(Path(scratch) / "scenario", sites, args)
        lab = Lab(args.braid, Path(scratch))
        with lab.up(Path(scratch) / "scenario"):
            print(f"seed {args.seed};", lab.at(sites[0], "sql", f"CREATE TABLE made AS {TABLE}"), end="")
            read_few(lab, sites, args.turns)
            read_all(lab, sites[-1], args)


if __name__ == "__main__":
    main()
