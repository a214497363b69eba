#!/usr/bin/env python3
"""Writes a scenario without its data, but with its jobs' sizes, for `braid lab predict`.

The sizes are the judge's: each site's pre-reduced result, and the output, as sorted Parquet.
Prints the ideal time of the scenario that it wrote.
"""
import argparse
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import yaml

import ideal
import judge
import sql


def measure(scenario, name):
    partials = (scenario.root / f"partials/{name}.sql").read_text().split(";\n")
    query = scenario.query(name)

    def rows(site):
        counts = [f"(SELECT count(*) FROM {table})" for table in scenario.files if table in query]
        return int(sql.run(scenario.views(query, site) + f"SELECT {' + '.join(counts)}", scenario.root)[0][0])

    return {"rows": {site: rows(site) for site in scenario.sites},
            "held": {site: round(1e6 * scenario.megabytes(partials, site)) for site in scenario.sites},
            "out": round(1e6 * scenario.megabytes([query]))}


def scaled(size, times):
    return {"rows": {site: round(n * times) for site, n in size["rows"].items()},
            "held": {site: round(n * times) for site, n in size["held"].items()}, "out": round(size["out"] * times)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="written by make.py, or by this program")
    parser.add_argument("out", type=Path)
    parser.add_argument("--scale", type=float, default=1, help="multiplies every size")
    args = parser.parse_args()
    if (args.dir / "sizes.json").exists():
        sizes = json.loads((args.dir / "sizes.json").read_text())
    else:
        scenario = judge.Scenario(args.dir)
        names = [job["name"] for job in scenario.jobs]
        with ThreadPoolExecutor(judge.WORKERS) as pool:
            sizes = dict(zip(names, pool.map(lambda name: measure(scenario, name), names)))
    sizes = {name: scaled(size, args.scale) for name, size in sizes.items()}
    shutil.copytree(args.dir, args.out, ignore=shutil.ignore_patterns("data", "partials"))
    (args.out / "sizes.json").write_text(json.dumps(sizes, indent=1) + "\n")
    spec = yaml.safe_load((args.out / "scenario.yaml").read_text())
    held = {name: {site: n / 1e6 for site, n in size["held"].items()} for name, size in sizes.items()}
    print(f"ideal_s={ideal.ideal_seconds(spec, held, {name: size['out'] / 1e6 for name, size in sizes.items()}):.2f}")
