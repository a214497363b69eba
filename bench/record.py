#!/usr/bin/env python3
"""Keeps what model.py needs of a run in one small file.

The run is what `BRAID_LOG=debug bench/run NAME --keep RUN` left.
"""
import argparse
import json
import lzma
import re
import sys
from pathlib import Path

LINE = re.compile(r'msg="profile (\w+)" (.*)')


def read(run):
    """A run's processor seconds and, by site, the lines of its profile. The run is a folder, or this script's file."""
    if run.is_file():
        return json.loads(lzma.decompress(run.read_bytes()))
    logs = {}
    for path in sorted(run.glob("logs/*/*")):
        logs.setdefault(path.parent.name, []).extend(LINE.findall(path.read_text(errors="replace")))
    if not any(logs.values()):
        sys.exit(f"{run} has no profile in its logs; run it with BRAID_LOG=debug")
    return {"cpu_s": json.loads((run / "report.json").read_text())["cpu_s"], "logs": logs}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("file", type=Path)
    args = parser.parse_args()
    args.file.write_bytes(lzma.compress(json.dumps(read(args.run)).encode(), preset=9 | lzma.PRESET_EXTREME))
