"""Plays seeds against a braid binary, judges each history, and prints the totals."""

import argparse
import math
import os
import shutil
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from ailments import LASTING, PASSING
from answers import Oracle
from history import History
from judge import judge, outputs
from play import play
from proofs import unproved
from reach import reached

GROUPS = {
    "requests": ["folders", "dates", "failed-loads", "heir-replace"],
    "faults": ["unguarded", "rot-before-removal", "stopped-removal", *PASSING],
    "sick": list(LASTING),
    "shortcuts": ["slices", "small-jobs"],
    "features": ["slices", "small-jobs", "writers", "deletes", "residency"],
    "nothing": [],
}
EXTRAS = list(dict.fromkeys(extra for group in GROUPS.values() for extra in group))
EXTRAS += ["two-sites", "wipe-during-removal", "tills", "heir-tills", "watch", "shippers", "dark-loads", "alone", "folds", "restore", "followers", "rejects", "python", "compactions", "gateways"]


def extras(text):
    chosen = frozenset(extra for word in text.split(",") for extra in GROUPS.get(word, [word]))
    if unknown := chosen - set(EXTRAS):
        raise argparse.ArgumentTypeError(f"{', '.join(unknown)}: choose from {', '.join([*GROUPS, *EXTRAS])}")
    if "two-sites" in chosen and chosen & {"slices", "small-jobs", "deletes", "residency"}:
        raise argparse.ArgumentTypeError("of the features, a run with two sites has only writers")
    if chosen & {"dark-loads", "alone"} and "shippers" not in chosen:
        raise argparse.ArgumentTypeError("dark-loads and alone go with shippers")
    if chosen & {"folds", "restore", "followers", "rejects", "python", "compactions", "gateways"} and "alone" not in chosen:
        raise argparse.ArgumentTypeError("folds, restore, followers, rejects, python, compactions and gateways go with alone")
    return chosen


def tally(history):
    counts = Counter(("faults that landed", fault["kind"]) for fault in history.all("fault", landed=True))
    counts.update(("faults without proof, not counted", fault["kind"]) for fault in history.all("fault", landed=False))
    counts.update(("calls", entry["what"]) for entry in history.entries if "exit" in entry)
    counts.update(("jobs", job.sightings[-1]["state"]) for job in history.jobs.values())
    counts.update(("outputs compared with DuckDB", job.ask["query"]) for job, _ in outputs(history))
    counts.update(("outputs compared with DuckDB", "through psql") for _ in history.all("psql", exit=0))
    counts.update(("outputs compared with DuckDB", "through braid sql") for _ in history.all("sql", exit=0))
    counts.update(("outputs compared with DuckDB", "of folders") for _ in history.all("show", exit=0))
    counts.update(("outputs compared with DuckDB", "read directly") for _ in history.all("direct read", exit=0))
    counts.update(("reads of the written table", call["ask"]["how"]) for call in history.all("read writes", exit=0))
    counts.update(("paths provably taken", path) for path in reached(history))
    return counts


def one_seed(seed, options):
    """Returns the seed's counts and its problems. The folder is kept if there are any."""
    if time.time() > options.last_start:
        return None
    folder, began = options.out / str(seed), time.time()
    folder.mkdir()
    try:
        play(
            options.out / "braid",
            seed,
            folder,
            options.faults,
            options.only,
            options.long_cut,
            options.heal,
            options.extras,
            options.upgrade_from,
        )
        history = History.read(folder)
        counts, problems = tally(history), judge(history, Oracle(folder))
        if (landed := len(history.all("fault", landed=True, absence=None))) < options.faults:
            problems.append(("incomplete", f"only {landed} faults landed"))
        paths = [path for _, path in counts]
        problems += [("incomplete", f"the record shows no {path}") for path in unproved(options.extras, paths)]
    except Exception:  # noqa: BLE001 One broken run must not hide the others.
        counts, problems = Counter(), [("incomplete", traceback.format_exc())]
    lines = [f"  {check}: {text}" for check, text in problems]
    verdict = f"FAILED, see {folder}" if problems else "ok"
    cost = f"{time.time() - began:.0f} s, load average {os.getloadavg()[1]:.0f}"
    print("\n".join([f"seed {seed}: {verdict} ({cost})", *lines[:8]]), flush=True)
    if not problems and not options.keep:
        shutil.rmtree(folder)
    return seed, counts, problems


def summarise(results):
    total = sum((counts for _, counts, _ in results), Counter())
    total.update(("problems", check) for _, _, problems in results for check, _ in problems)
    for heading in dict.fromkeys(heading for heading, _ in total):
        counts = {name: count for (under, name), count in sorted(total.items()) if under == heading}
        print(f"\n{sum(counts.values())} {heading}: " + ", ".join(f"{name} {n}" for name, n in counts.items()))
    failed = sorted(seed for seed, _, problems in results if problems)
    print(f"\n{len(results)} seeds, {len(failed)} failed {failed or ''}")
    return bool(failed)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--braid", type=Path, default="bin/braid", help="the binary; it is copied first")
    parser.add_argument("--out", type=Path, required=True, help="a new folder, for the runs that fail")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=50, help="how many seeds")
    parser.add_argument("--jobs", type=int, default=5, help="how many labs at once")
    parser.add_argument("--faults", type=int, default=21, help="how many faults must land in each")
    parser.add_argument("--only", default="", help="rounds without rest, of the faults that have this word")
    parser.add_argument("--long-cut", action="store_true", help="also cut a site off until it reads without the ledger")
    parser.add_argument("--heal", action="store_true", help="the site that is wiped has input, and always comes back")
    more = f"further requests and faults, with commas between: {', '.join([*GROUPS, *EXTRAS])}"
    parser.add_argument("--with", dest="extras", type=extras, default="features", help=more)
    parser.add_argument("--upgrade-from", type=Path, help="with alone: an earlier release's binary, on which the run begins")
    parser.add_argument("--minutes", type=float, default=math.inf, help="start no seed after this long")
    parser.add_argument("--keep", action="store_true", help="keep the runs that pass, too")
    options = parser.parse_args()
    if options.upgrade_from and "alone" not in options.extras:
        parser.error("--upgrade-from goes with alone")
    options.out, options.last_start = options.out.resolve(), time.time() + 60 * options.minutes
    options.out.mkdir(parents=True)
    shutil.copy(options.braid, options.out / "braid")
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = [pool.submit(one_seed, options.first + i, options) for i in range(options.seeds)]
        results = [result for run in as_completed(runs) if (result := run.result())]
    (options.out / "braid").unlink()
    return summarise(results)


if __name__ == "__main__":
    sys.exit(main())
