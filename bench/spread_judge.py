#!/usr/bin/env python3
"""Judges a night of spread.py. The jobs can be shared out, by name, among machines that each hold only their tables.

  expect DIR GLOB...   generate the jobs' tables here, and run the jobs in single-machine DuckDB
  sizes DIR GLOB...    after expect: print the sizes that the ideal needs
  fetch DIR GLOB...    after the night: get the jobs' outputs
  check DIR GLOB...    print what is wrong with each
  sum DIR FILE...      the figures, from report.json and all that watch, sizes and check printed
"""
import argparse
import json
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path

import ideal
import judge
import spread
import sql

# Larger outputs are compared by their digests, and not row by row.
MOST_ROWS = 2_000_000
# At full size these overflow one machine. They join and group by shipment, so DuckDB takes a quarter of the shipments at a time.
BY_SHIPMENT, SLICES = ("large-last-seen", "large-disputed-trail"), 4


def chosen(root, globs):
    return [path.stem for path in sorted(root.glob("jobs/*.sql")) if any(fnmatch(path.stem, glob) for glob in globs)]


def digest(views, rows, columns):
    """The count, a sum of the rows' hashes without their floats, and each float column's sum and magnitude, weighted by that hash."""
    floats = [name for name, kind in columns if kind in ("FLOAT", "DOUBLE")]
    hashed = "hash(" + ", ".join(["0"] + [f'"{name}"::{kind}' for name, kind in columns if name not in floats]) + ")"
    sums = "".join(f', fsum("{name}" * (1 + {hashed} % 16)), fsum(abs("{name}") * (1 + {hashed} % 16))' for name in floats)
    with tempfile.TemporaryDirectory() as scratch:
        return sql.run(f"{views} SELECT count(*), sum({hashed})::VARCHAR {sums} FROM ({rows})", scratch)[0]


def sliced_digest(views, rows, columns):
    slices = [digest(views.replace("WHERE True;", f"WHERE hash(shipment) % {SLICES} = {n};"), rows, columns) for n in range(SLICES)]
    return [str(sum(map(int, values))) for values in zip(*slices)]


def expect(root, globs):
    names, night = chosen(root, globs), spread.night(json.loads((root / "recipe.json").read_text()))
    text = " ".join(query for name, query, *_ in night.jobs if name in names)
    night.write_files(root, [file for file in night.files if file[0].split("/")[2] in text and not (root / file[0]).exists()])
    scenario = judge.Scenario(root)
    (root / "expected").mkdir(exist_ok=True)
    for name in names:
        query = scenario.query(name)
        views = scenario.views(query)
        columns = [column[:2] for column in sql.run(f"{views} DESCRIBE {query}", root)]
        want = (sliced_digest if name in BY_SHIPMENT else digest)(views, query, columns)
        (root / "expected" / name).write_text(json.dumps([columns, want]))


def sizes(root, globs):
    scenario = judge.Scenario(root)
    for name in chosen(root, globs):
        partials = (root / f"partials/{name}.sql").read_text().split(";\n")
        held = {site: scenario.megabytes(partials, site) for site in scenario.sites}
        print(json.dumps({"job": name, "held": held, "out": scenario.megabytes([scenario.query(name)])}), flush=True)


def fetch(root, globs):
    profile = min(root.glob("cluster/profiles/*"))
    with ThreadPoolExecutor(judge.WORKERS) as pool:
        pool.map(lambda name: subprocess.run(["braid", "get", name, root / "results" / name, "--profile", profile]), chosen(root, globs))


def check(root, globs):
    scenario = judge.Scenario(root)

    def verdict(name):
        columns, want = json.loads((root / "expected" / name).read_text())
        parts = sorted(map(str, root.glob(f"results/{name}/*.parquet")))
        if not parts or int(want[0]) <= MOST_ROWS and name not in BY_SHIPMENT:
            wrong = judge.difference(scenario, name, parts)
        else:
            got = digest("", f"FROM read_parquet({parts})", columns)
            near = all(a == b or abs(float(a) - float(b)) <= judge.OF_COLUMN * float(size) < float("inf")
                       for a, b, size in zip(want[2::2], got[2::2], want[3::2]))
            wrong = None if got[:2] == want[:2] and near else f"its digest is {got}, expected {want}"
        return {"job": name, "rows": int(want[0]), "wrong": wrong}

    with ThreadPoolExecutor(2) as pool:
        for line in pool.map(verdict, chosen(root, globs)):
            print(json.dumps(line), flush=True)


def busiest(samples, makespan):
    """Yields each node's mean and highest use of a core."""
    used = defaultdict(list)
    for sample in sorted(samples, key=lambda sample: sample["t"]):
        for node, usage in sample["nodes"].items():
            if usage:
                used[node].append(usage[0])
    for node, seconds in used.items():
        steps = [max(0, b - a) for a, b in zip(seconds, seconds[1:])]
        yield round(sum(steps) / makespan, 2), round(max(steps, default=0) / spread.SAMPLE_S, 2), node


def total(root, files):
    lines = [json.loads(line) for file in files for line in Path(file).read_text().splitlines()]
    having = lambda field: [line for line in lines if field in line]
    jobs, verdicts = having("jobs")[0]["jobs"], {line["job"]: line["wrong"] for line in having("wrong")}
    faults = {job["name"]: verdicts.get(job["name"], "not checked") if job["state"] == "finished" else job["state"] for job in jobs}
    makespan = max(job["ended_s"] for job in jobs)
    waits = sorted(job["ended_s"] - job["submitted_s"] for job in jobs if job["name"].startswith("small"))
    samples = [line for line in having("sent") if line["t"] < makespan + spread.SAMPLE_S]
    spec = judge.Scenario(root).spec
    sites = [site["name"] for site in spec["sites"]]
    figures = {"jobs": len(jobs), "bad": sum(map(bool, faults.values())), "makespan_s": makespan,
               "small_median_s": waits[len(waits) // 2], "small_p95_s": waits[len(waits) * 95 // 100], "small_slowest_s": waits[-1],
               "wan_mb": sum(n for s in samples for to, n in s["sent"].items() if to in sites and to != s["site"]) / 1e6,
               "fullest_disk_mb": max(s["disk_mb"] for s in samples), "sized_jobs": len(having("held"))}
    if having("held"):
        figures["ideal_s"] = ideal.ideal_seconds(spec, *({line["job"]: line[field] for line in having("held")} for field in ("held", "out")))
    print(*(f"{name}: {what}" for name, what in faults.items() if what), sep="\n")
    print("busiest nodes (mean cores, highest, name):", *sorted(busiest(samples, makespan), reverse=True)[:5])
    print(" ".join(f"{name}={round(value, 2)}" for name, value in figures.items()))
    sys.exit(figures["bad"] > 0)


if __name__ == "__main__":
    verbs = {"expect": expect, "sizes": sizes, "fetch": fetch, "check": check, "sum": total}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=verbs)
    parser.add_argument("dir", type=Path)
    parser.add_argument("words", nargs="+")
    args = parser.parse_args()
    verbs[args.verb](args.dir.resolve(), args.words)
