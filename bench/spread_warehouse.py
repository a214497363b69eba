#!/usr/bin/env python3
"""Plays a `warehouse` that spread_warehouse_plan.py has written, on one of its machines. README.md has the steps.

  generate DIR HOST WORK               write this machine's files into WORK/tables
  prepare DIR HOST WORK [POLICY...]    on one machine: make and declare the tables, and set the policy
  day DIR HOST WORK NIGHT DAWN         load each file at its time. A site's first machine then seals the day
  at-once DIR HOST WORK NIGHT DAWN     like `day`, but load each table's files with one command, at dawn
  night DIR HOST WORK NIGHT DAWN       on one machine: submit the jobs when the last log is due, and print how they ended
"""
import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from spread_oracle import Machine
from warehouse_jobs import RAW

TRIES = 5


class Shipper:
    def __init__(self, root: Path, host: str, work: Path) -> None:
        self.m = Machine(root, host, work)
        self.plan = json.loads((root / "days.json").read_text()) | json.loads((root / f"shippers/{host}.json").read_text())

    def braid(self, *words: object) -> int:
        """Runs a command that is safe to repeat, and that a fault may interrupt. Returns how often it failed."""
        for failed in range(TRIES):
            done = subprocess.run(["braid", *map(str, words), "--profile", self.m.profile], cwd=self.m.work, capture_output=True, text=True, check=False)
            if not done.returncode:
                return failed
            print("braid", *words, "failed:", done.stderr[-500:], file=sys.stderr, flush=True)
            time.sleep(2)
        raise SystemExit(f"braid {words[0]} failed {TRIES} times")

    def export(self, select: str, files: list[str]) -> None:
        with tempfile.TemporaryDirectory(dir=self.m.work) as scratch:
            self.m.run(f"SET threads = 1; {self.plan['macros']} COPY ({select}) TO '{scratch}' (PARTITION_BY part, FORMAT parquet, COMPRESSION zstd)")
            for part, name in enumerate(files):
                if not (written := Path(scratch, f"part={part}/data_0.parquet")).exists():
                    raise SystemExit(f"{name} would have no rows: raise the scale, or give its site fewer machines")
                (self.m.work / name).parent.mkdir(parents=True, exist_ok=True)
                written.rename(self.m.work / name)

    def generate(self) -> None:
        """The oracle needs the small tables at every machine."""
        small = [{"select": f"SELECT *, 0 AS part FROM ({select})", "files": [f"tables/{table}/0.parquet"]} for table, select in self.plan["small_tables"].items()]
        largest_first = sorted(self.plan["exports"], key=lambda export: -len(export["files"]))
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(lambda export: self.export(**export), largest_first + small))

    def prepare(self, policy: list[str]) -> None:
        for table in self.plan["small_tables"]:
            self.braid("load", table, f"tables/{table}")
        for table in RAW:
            self.braid("declare", table, "--sites", ",".join(dict.fromkeys(self.m.sites.values())), "--seal-by", "day")
        self.braid("sql", ";".join(self.plan["creates"]))
        self.braid("policy", *policy)

    def ship(self, ships: list[dict], dawn: float) -> None:
        for ship in ships:
            time.sleep(max(0, dawn + ship["at"] - time.time()))
            # Every machine's folder has the same path, and lacks the others' files. Without --append that looks like a folder that was written again.
            failed = self.braid("load", "--append", ship["table"], *ship["files"], *["--skip-loaded"] * ship["resent"])
            size = 0 if ship["resent"] else sum((self.m.work / file).stat().st_size for file in ship["files"])
            print(json.dumps({"table": ship["table"], "loaded": size, "late_s": time.time() - dawn - ship["at"], "failed": failed}) + "\n", end="", flush=True)

    def deliver(self, table: str, night: int, dawn: float) -> None:
        """A seal speaks for the whole site, so it waits until every machine there has shown that it is done."""
        lanes, done = defaultdict(list), f"delivered-{table}-{dawn}"
        for ship in self.plan["ships"]:
            if (ship["night"], ship["table"]) == (night, table):
                lanes[ship["lane"]].append(ship)
        with ThreadPoolExecutor(len(lanes)) as pool:
            list(pool.map(lambda ships: self.ship(ships, dawn), lanes.values()))
        (self.m.outbox / done).touch()
        first, *others = (host for host, site in self.m.sites.items() if site == self.m.site)
        if self.m.host == first:
            for host in others:
                self.m.fetch(host, done)
            date = self.plan["days"][str(night)]["date"]
            self.braid("seal", table, f"day={self.plan['first_date']}..day={date}" if night == 1 else f"day={date}")

    def day(self, night: int, dawn: float) -> None:
        with ThreadPoolExecutor(len(RAW)) as pool:
            list(pool.map(lambda table: self.deliver(table, night, dawn), RAW))

    def at_once(self, night: int, dawn: float) -> None:
        ships = [ship for ship in self.plan["ships"] if ship["night"] == night and not ship["resent"]]
        self.plan["ships"] = [{"night": night, "at": 0, "table": table, "lane": 0, "resent": False,
                               "files": [file for ship in ships if ship["table"] == table for file in ship["files"]]} for table in RAW]
        self.day(night, dawn)

    def night(self, night: int, dawn: float) -> None:
        """The jobs wait for the seals, so the last loads count toward the night. A statement has no name, so its file has that of its table."""
        day, folder = self.plan["days"][str(night)], self.m.root / f"nights/{night}"
        due = dawn + day["day_s"]
        time.sleep(max(0, due - time.time()))
        jobs = {path.stem: {"state": "unfinished", "reason": "the client did not tell of it", "ended_s": 0.} for path in folder.glob("*.sql")}
        words = ["submit", str(folder), "--json", "--patience=0", "--param", f"day={day['date']}", "--request-id", f"night-{night}", "--profile", str(self.m.profile)]
        with subprocess.Popen(["braid", *words], stdout=subprocess.PIPE) as client:
            for told in map(json.loads, client.stdout or ()):
                jobs[told["name"] or told["table"]] = {"state": told["state"], "reason": told["reason"], "ended_s": time.time() - due}
        print(json.dumps({"jobs": [{"name": name, "submitted_s": 0, **job} for name, job in jobs.items()]}))
        sys.exit(client.returncode)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=["generate", "prepare", "day", "at-once", "night"])
    parser.add_argument("dir", type=Path)
    parser.add_argument("host")
    parser.add_argument("work", type=Path)
    parser.add_argument("rest", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    shipper = Shipper(args.dir, args.host, args.work)
    if args.verb == "generate":
        shipper.generate()
    elif args.verb == "prepare":
        shipper.prepare(args.rest)
    else:
        night, dawn = map(int, args.rest)
        {"day": shipper.day, "at-once": shipper.at_once, "night": shipper.night}[args.verb](night, dawn)


if __name__ == "__main__":
    main()
