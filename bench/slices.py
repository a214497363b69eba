#!/usr/bin/env python3
"""Plays one recurring rollup on a small cluster, and prints what each run cost. Checks every answer. Needs root.

rerun      days of 24 loads, and then a rerun after 100 late rows
lost-home  a window of 14 days; after some nights, the site that holds slices and no input is killed for good
nights     a window of 7 days over hundreds of tiny nights, whose old dates are dropped
"""
import argparse
import json
import os
import shutil
import statistics
import sys
import tempfile
import time
from contextlib import suppress
from datetime import date, timedelta
from itertools import combinations
from pathlib import Path

import judge
import sql
import yaml
from days import LIFTED_MBPS, Lab, Refused, pairs, side_by_side

FIRST_DAY = date(2025, 1, 1)
ROLLUP = """SELECT sensor, count(*) AS n, sum(grams) AS grams, max(frame) AS frame
FROM readings WHERE day BETWEEN DATE '{}' AND DATE '{}' GROUP BY sensor"""


class Trial(judge.Scenario):
    def __init__(self, lab: Lab, seed: int, loaders: str) -> None:
        super().__init__(lab.scratch / "scenario")
        self.lab, self.seed, self.loaders = lab, seed, loaders
        self.unchecked: dict[str, str] = {}  # SQL, by job

    def query(self, name: str) -> str:
        return self.unchecked[name]

    def load(self, day: int, batch: int, rows: int, sensors: int, sites: str = "") -> None:
        """A hundredth of the sensors have a fifth of the rows."""
        def at(site: str) -> None:
            path = self.root / f"later/{site}/readings/day={FIRST_DAY + timedelta(day)}/{batch}.parquet"
            path.parent.mkdir(parents=True, exist_ok=True)
            row = f"'{self.seed}-{site}-{day}-{batch}-' || range"
            sql.run(f"""COPY (SELECT hash(floor({sensors} * pow(hash({row}) / 2 ** 64, 3))) AS sensor, (hash({row}, 1) % 40000000)::BIGINT AS grams,
                unhex(sha256({row})) AS frame FROM range({rows})) TO '{path}'""", self.root)
            self.lab.at(site, "load", "readings", path)
            self.files["readings"].append((site, str(path)))
        side_by_side(at, sites or self.loaders)

    def run(self, first: int, last: int, *flags: str) -> dict[str, float]:
        query = ROLLUP.format(FIRST_DAY + timedelta(first), FIRST_DAY + timedelta(last))
        sent, began = sum(self.lab.megabytes().values()), time.monotonic()
        job = json.loads(self.lab.at("a", "submit", query, "--name", "rollup", "--wait", "--json", *flags).splitlines()[-1])
        self.unchecked[job["id"]] = query
        return {"seconds": time.monotonic() - began, "mb": sum(self.lab.megabytes().values()) - sent}

    def check(self) -> None:
        """Must come before a load changes the answers."""
        for job in self.unchecked:
            out = self.lab.scratch / job
            self.lab.at("a", "get", job, out)
            if wrong := judge.difference(self, job, sorted(map(str, out.glob("*.parquet")))):
                raise Refused(f"{self.unchecked[job]}: {wrong}")
            shutil.rmtree(out)
        self.unchecked.clear()

    def check_on_fast_links(self) -> None:
        side_by_side(lambda link: self.lab.event({"link": link["between"], "mbps": LIFTED_MBPS}), self.spec["links"])
        self.check()
        side_by_side(lambda link: self.lab.event({"link": link["between"], "mbps": link["mbps"]}), self.spec["links"])

    def used(self) -> dict[str, float]:
        """Disk leaves out the ledger's members, and memory is that of the nodes' own processes."""
        disk = memory = 0
        for path in self.lab.scratch.glob("braid-lab-*/nodes/*/*/data/**/*"):
            with suppress(OSError):
                disk += path.stat().st_size if path.is_file() and "ledger" not in path.parts else 0
        for node in self.lab.ticks if self.lab.cpu_seconds() else []:
            memory += int(Path(f"/proc/{node}/status").read_text().partition("RssAnon:")[2].split()[0]) * 1024
        backup = self.lab.scratch / "backup"
        self.lab.at("a", "backup", backup)
        ledger = backup.stat().st_size
        backup.unlink()
        return {"disk_mb": disk / 1e6, "memory_mb": memory / 1e6, "backup_mb": ledger / 1e6}


def rerun(trial: Trial, _: int) -> None:
    for day in range(3):
        dawn = time.monotonic()
        for hour in range(24):
            time.sleep(max(0, dawn + 3 * (hour + 1) - time.monotonic()) if day else 0)
            trial.load(day, hour, 10_000, 400_000)
        print(f"night {day + 1}:", pairs(trial.run(day, day)), flush=True)
    trial.check_on_fast_links()
    time.sleep(15)  # so the links' measured rates are those of the scenario again
    trial.load(2, 24, 100, 400_000, "b")
    print("rerun:", pairs(trial.run(2, 2)))
    trial.check()
    trial.load(2, 25, 100, 400_000, "c")
    print("rerun without slices:", pairs(trial.run(2, 2, "--placement", "priced,no-slices")))


def lost_home(trial: Trial, _: int) -> None:
    for day in range(23):
        trial.load(day, 0, 20_000, 2_000_000)
        if day >= 13:
            print(f"night {day - 12}:", pairs(trial.run(day - 13, day)), flush=True)
            if day == 18:
                trial.lab.event({"kill": "e"})
                print("site e is lost")
            time.sleep(60 if day <= 14 else 20)


def nights(trial: Trial, count: int) -> None:
    trial.lab.at("a", "policy", "--replaced", "30s", "--history", "1m")
    runs = []
    for day in range(count):
        trial.load(day, 0, 3000, 1_000_000)
        runs.append(trial.run(max(0, day - 6), day))
        trial.check()
        if day >= 8:
            old = f"day={FIRST_DAY + timedelta(day - 8)}"
            trial.lab.at("a", "drop", "--table", "readings", "--partition", old)
            trial.files["readings"] = [(site, path) for site, path in trial.files["readings"] if old not in path]
        time.sleep(1)
        if len(runs) == min(50, count):
            print(f"to night {day + 1}:", pairs({name: statistics.median(run[name] for run in runs) for name in runs[0]} | trial.used()), flush=True)
            runs.clear()


# The play, the sites, those that load, and the links' Mbps.
TRIALS = {"rerun": (rerun, "abcd", "abcd", 4), "lost-home": (lost_home, "abcde", "abcd", 4), "nights": (nights, "abc", "abc", 20)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("name", choices=TRIALS)
    parser.add_argument("--braid", default="braid", help="the binary to play it on")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nights", type=int, default=400, help="how many `nights` plays")
    args = parser.parse_args()
    play, sites, loaders, mbps = TRIALS[args.name]
    with tempfile.TemporaryDirectory() as scratch:
        lab = Lab(os.path.abspath(shutil.which(args.braid) or sys.exit(f"there is no program {args.braid}")), Path(scratch))
        root = lab.scratch / "scenario"
        root.mkdir()
        (root / "scenario.yaml").write_text(yaml.safe_dump({
            "sites": [{"name": site, "nodes": 1, "cores": 2} for site in sites],
            "links": [{"between": list(pair), "mbps": mbps, "rtt_ms": 30} for pair in combinations(sites, 2)]}))
        with lab.up(root):
            lab.at("a", "policy", "--replaced", "24h")
            trial = Trial(lab, args.seed, loaders)
            play(trial, args.nights)
            trial.check_on_fast_links()
    print("every answer was right")


if __name__ == "__main__":
    try:
        main()
    except Refused as error:
        sys.exit(str(error))
