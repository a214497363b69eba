#!/usr/bin/env python3
"""Checks that a success outlives a power cut everywhere. You cut the power; README.md has the steps.

  load SITE          load the site's rows, with $BRAID_PROFILE pointing at it
  stream OUT         keep jobs finishing for --seconds; then fetch each, and compare it with DuckDB
  census NODE DATA   after a cut and before the node starts: hash the files that its data folder keeps
  judge FILE...      read the stream's record and all censuses
"""
import argparse
import hashlib
import itertools
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import sql

STREAMS = 6


def rows(site):
    return f"SELECT range AS k, hex(hash(range, '{site}')) AS v FROM range(200000)"


def query(n):
    """No two jobs share a file, and their outputs are of several sizes."""
    return f"SELECT k, max(v) AS v, count(*) + {n} AS n FROM power WHERE k % {(1, 10, 50, 1000)[n % 4]} = 0 GROUP BY k"


def braid(*args):
    return subprocess.run(["braid", *map(str, args), "--patience", "2m"], stdout=subprocess.PIPE, text=True, check=True).stdout


def sha256(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


def load(args):
    with tempfile.TemporaryDirectory() as work:
        sql.run(f"COPY ({rows(args.site)}) TO 'rows.parquet'", work)
        print(braid("load", "power", work), end="")


def stream(args):
    numbers, end = itertools.count(), time.time() + args.seconds

    def submit(_):
        done = []
        while time.time() < end:
            n = next(numbers)
            job = json.loads(braid("submit", "--name", f"power-{end:.0f}-{n}", "--wait", "--json", query(n)).splitlines()[-1])
            done.append({"n": n, "heard": time.time(), "job": job})
        return done

    def fetch(record):
        folder = args.out / str(record["n"])
        braid("get", record["job"]["id"], folder)
        return record | {"parts": [sha256(path) for path in folder.iterdir()]}

    with ThreadPoolExecutor(STREAMS) as pool:
        records = list(pool.map(fetch, itertools.chain(*pool.map(submit, range(STREAMS)))))
    # A success that was lost, and then earned again, would have another end.
    now = [json.loads(line) for line in braid("jobs", "--limit", 0, "--json").splitlines()]
    script = f"CREATE TABLE power AS {' UNION ALL '.join(map(rows, args.sites))}; CREATE TABLE wrong (n INT);"
    for record in records:
        want, got = query(record["n"]), f"FROM '{record['n']}/*.parquet'"
        script += f"INSERT INTO wrong SELECT {record['n']} FROM (({want} EXCEPT ALL {got}) UNION ALL ({got} EXCEPT ALL {want})) LIMIT 1;"
    wrong = {int(n) for n, in sql.run(script + "FROM wrong", args.out)}
    for record in records:
        print(json.dumps(record | {"right": record["n"] not in wrong, "unchanged": record["job"] in now}))


def census(args):
    whole = {path.name for path in args.data.glob("store/kept/*/*") if sha256(path) == path.name}
    print(json.dumps({"node": args.node, "at": time.time(), "whole": sorted(whole)}))


def judge(args):
    lines = [json.loads(line) for path in args.files for line in path.read_text().splitlines()]
    jobs, by_node = [line for line in lines if "job" in line], defaultdict(list)
    for line in sorted((line for line in lines if "node" in line), key=lambda line: line["at"]):
        by_node[line["node"]].append(line)
    bad = [f"job {job['n']} is not {what}" for job in jobs for what in ("right", "unchanged") if not job[what]]
    for cut, disks in enumerate(zip(*by_node.values(), strict=True), 1):
        copies = defaultdict(Counter)
        for disk in disks:
            for part in disk["whole"]:
                copies[part][disk["node"].split("/")[0]] += 1
        before = [job for job in jobs if job["heard"] < min(disk["at"] for disk in disks)]
        bad += [f"cut {cut}: part {part} of job {job['n']} is whole only at {dict(copies[part])}" for job in before for part in job["parts"]
                if sum(nodes >= 2 for nodes in copies[part].values()) < 2]
        print(f"cut {cut}: {len(before)} successes before it, the last at {max(job['heard'] for job in before):.3f}")
    print(*bad, f"jobs={len(jobs)} bad={len(bad)}", sep="\n")
    sys.exit(bool(bad))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(required=True)
    for verb, fields in ((load, {"site": {}}), (census, {"node": {}, "data": {"type": Path}}), (judge, {"files": {"type": Path, "nargs": "+"}}),
                         (stream, {"out": {"type": Path}, "--seconds": {"type": float, "default": 60}, "--sites": {"nargs": "+", "required": True}})):
        own = verbs.add_parser(verb.__name__)
        own.set_defaults(verb=verb)
        for name, how in fields.items():
            own.add_argument(name, **how)
    args = parser.parse_args()
    args.verb(args)
