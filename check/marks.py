"""Searches a running lab's disks and logs for the mark that every restricted value has.

`python marks.py ROOT SITE...` searches until its standard input closes, and then prints what it found. The sites are the
region's. It is a process of its own so that the check's many threads do not slow it.
"""

import contextlib
import json
import os
import re
import select
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import zstandard

MARK = "#7391^0462="  # No change of case alters it, and neither CSV, JSON nor a log escapes it.
FRAME = re.compile(re.escape(zstandard.FRAME_HEADER))
CONTROLS = {"input", "output", "piece", "log"}  # A search that finds no mark in the region's own is blind to that kind.
SLOW_KINDS, SLOW_SECONDS = ("ledger", "log"), 20  # These are large, change all the time, and keep what they are given.
PIECE = b"br\x01"  # How the files of a shuffle begin.
CHUNK = 1 << 14


def has_mark(data: bytes) -> bool:
    """Parquet pages, pieces of long text and the ledger's records are all zstd frames, so no format needs to be parsed."""
    return MARK.encode() in data or any(MARK.encode() in plain for plain in frames(data))


def frames(data: bytes) -> Iterator[bytes]:
    """As much of each frame as can be decoded, since a file may be half written or corrupt."""
    decompressor = zstandard.ZstdDecompressor()
    for start in FRAME.finditer(data):
        decoder, plain = decompressor.decompressobj(), []
        with contextlib.suppress(zstandard.ZstdError):
            for at in range(start.start(), len(data), CHUNK):
                plain.append(decoder.decompress(data[at : at + CHUNK]))
                if decoder.eof:
                    break
        yield b"".join(plain)


def kind_of(name: str) -> str:
    kinds = {"/ledger/": "ledger", "/kept/load": "input", "/kept/": "output", "/scratch/": "scratch"}
    return "log" if name.startswith("logs/") else next((kinds[part] for part in kinds if part in name), "other")


def files_under(folder: str) -> Iterator[os.DirEntry]:
    with contextlib.suppress(FileNotFoundError, NotADirectoryError), os.scandir(folder) as entries:
        for entry in entries:
            if entry.is_dir(follow_symlinks=False):
                yield from files_under(entry.path)
            elif entry.is_file(follow_symlinks=False):
                yield entry


class Search:
    def __init__(self, root: Path, region: list[str]) -> None:
        self.root, self.region = root, region
        self.versions: dict[str, tuple] = {}
        self.leaks: dict[str, float] = {}  # When each file outside the region was first seen with a mark.
        self.controls: dict[str, str] = {}  # For each kind, a file of the region that has one.
        self.searched: Counter[str] = Counter()

    def sweep(self, skip: tuple[str, ...] = ()) -> None:
        for folder in [*self.root.glob("nodes/*"), *self.root.glob("logs/*/")]:
            is_inside = folder.name in self.region
            for entry in files_under(str(folder)) if not is_inside or CONTROLS - self.controls.keys() else ():
                name = entry.path.removeprefix(f"{self.root}/")
                if kind_of(name) not in skip:
                    with contextlib.suppress(FileNotFoundError):
                        self.look(entry, name, is_inside)

    def look(self, entry: os.DirEntry, name: str, is_inside: bool) -> None:
        stat, kind = entry.stat(), kind_of(name)
        version = (stat.st_ino, stat.st_size, stat.st_ctime_ns)
        if self.versions.get(name) == version or (is_inside and kind in ("ledger", *(CONTROLS & self.controls.keys()))):
            return
        data = Path(entry.path).read_bytes()
        self.versions[name] = version
        kind = "piece" if data.startswith(PIECE) else kind
        self.searched[kind] += not is_inside
        if not has_mark(data):
            return
        if is_inside:
            self.controls.setdefault(kind, name)
        else:
            self.leaks.setdefault(name, time.time())

    def report(self) -> dict:
        return {"leaks": self.leaks, "controls": self.controls, "searched": self.searched}


def main() -> None:
    search, due, sweeps = Search(Path(sys.argv[1]), sys.argv[2:]), 0.0, 0
    while not select.select([sys.stdin], [], [], 0.5 if "piece" in search.controls else 0.1)[0]:  # Pieces are short-lived.
        is_due = time.monotonic() > due
        search.sweep(() if is_due else SLOW_KINDS)
        due, sweeps = time.monotonic() + SLOW_SECONDS if is_due else due, sweeps + 1
    search.sweep()
    print(json.dumps(search.report() | {"sweeps": sweeps, "cpu seconds": time.process_time()}))


if __name__ == "__main__":
    main()
