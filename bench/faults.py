#!/usr/bin/env python3
"""Measures what each kind of fault costs a job: plays one scenario without a fault, and then with each.

DIR is a scenario of one job from make.py. Its first site drives the job; node 0 of a site
starts as its voter, node 1 as its lead, and its last nodes as its gateways.
"""
import argparse
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import yaml

BENCH = Path(__file__).resolve().parent
FAULTS = {
    "none": None,
    "kill a worker": {"kill": "hamburg/2"},
    "pause a worker": {"pause": "hamburg/2"},
    "wipe a worker": {"wipe": "hamburg/2", "for": "2s"},
    "corrupt a worker": {"corrupt": "hamburg/2"},
    "kill a gateway": {"kill": "hamburg/9"},
    "pause a gateway": {"pause": "hamburg/9"},
    "kill a lead": {"kill": "chicago/1"},
    "pause a lead": {"pause": "chicago/1"},
    "kill the driver": {"kill": "hamburg/1"},
    "pause the driver": {"pause": "hamburg/1"},
    "rewind the driver's voter": {"rewind": "hamburg/0", "for": "2s"},
    "cut a link": {"link": ["hamburg", "chicago"], "mbps": 0},
    "cut a site for 10 s": {"cut": "osaka", "for": "10s"},
    "kill a site for 10 s": {"kill": "osaka", "for": "10s"},
    "cut the driver's site for 10 s": {"cut": "hamburg", "for": "10s"},
}


def play(root, event, at):
    """Returns the job's seconds, or None if the judge finds fault with the run."""
    spec = yaml.safe_load((root / "scenario.yaml").read_text())
    with tempfile.TemporaryDirectory() as work:
        night, out = Path(work, "night"), Path(work, "out")
        night.mkdir()
        for folder in ("data", "jobs"):
            (night / folder).symlink_to(root / folder)
        (night / "scenario.yaml").write_text(yaml.safe_dump(spec | {"events": [{"at": at, **event}] if event else []}))
        subprocess.run([BENCH.parent / "bin/braid", "lab", "run", night, "--out", out, "--timeout", "3m"], capture_output=True)
        if subprocess.run([sys.executable, BENCH / "judge.py", night, out], stdout=sys.stderr).returncode:
            return None
        return json.loads((out / "report.json").read_text())["jobs"][0]["ended_s"]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("faults", nargs="*", default=list(FAULTS), help="which faults; all by default")
    parser.add_argument("--at", default="5s", help="when the fault strikes")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_intermixed_args()
    for name in args.faults:
        runs = [play(args.dir.resolve(), FAULTS[name], args.at) for _ in range(args.runs)]
        print(f"{name}: {'BAD' if None in runs else round(statistics.median(runs), 1)} s, of {runs}", flush=True)
