#!/usr/bin/env python3
"""The right answers to a night on separate machines, from plain DuckDB on all of them. README.md has the steps.

  serve DIR HOST WORK    let the other machines read WORK/outbox over HTTP, until it is killed
  expect DIR HOST WORK   for each key of DIR/oracle.json, cut the generated tables among the machines, and run its jobs on this one's share
  check DIR HOST WORK    after the night: fetch this machine's share of braid's outputs, and print verdicts and digests

Every machine runs each step, and in `expect` they wait for each other's files. Most outputs are compared row by row, by compare.py.
Those that no machine could hold are compared by their counts and sums of row hashes, which spread_judge.py adds up.
"""
import argparse
import functools
import http.server
import json
import os
import shutil
import subprocess
import tarfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO, NamedTuple

import compare
import spread
import sql

PORT = 7399
PATIENCE_S = 1800
POLL_S = .2
ASKED_A_SECOND = 100
CHECKS_AT_ONCE = 4
# A cut keeps a row group in memory for each machine, and this many rows in all.
BUFFERED_ROWS = 4_000_000

Files = list[list[tuple[Path, str]]]  # for each machine, files and the folders in which it is to find them


def views(folder: Path) -> str:
    """Defines a table for each subfolder."""
    def view(table: Path) -> str:
        partitions = "hive_types = {day: DATE, hour: BIGINT}" if any(table.glob("day=*")) else "hive_partitioning = false"
        return f"CREATE OR REPLACE TEMP VIEW {table.name} AS FROM read_parquet('{table}/**/*.parquet', {partitions});"
    return "".join(map(view, folder.glob("*")))


class Merged(NamedTuple):
    """All machines' results of one job, in the form in which compare.difference takes a scenario."""

    folder: Path
    merge: str

    def query(self, _: str) -> str:
        return self.merge

    def views(self, _: str) -> str:
        return f"CREATE VIEW shares AS FROM read_parquet('{self.folder}/*.parquet', hive_partitioning = false);"


class Machine:
    def __init__(self, root: Path, host: str, work: Path) -> None:
        self.root, self.work, self.host = root.resolve(), work.resolve(), host
        self.sites = spread.machines(self.root)
        self.hosts, self.site = list(self.sites), self.sites[host]
        self.number = self.hosts.index(host)
        self.passes = json.loads((root / "oracle.json").read_text())
        self.merges = {job: how["merge"] for each in self.passes for job, how in each["jobs"].items()}
        self.profile = self.root / f"cluster/profiles/{self.site}.yaml"
        self.outbox = self.work / "outbox"
        self.outbox.mkdir(parents=True, exist_ok=True)

    def judge_of(self, job: str) -> int:
        return list(self.merges).index(job) % len(self.hosts)

    def run(self, script: str) -> list[list[str]]:
        # The rest of the memory is left to the page cache and to the other scripts that run meanwhile.
        memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 3
        return sql.run(f"SET memory_limit = '{memory}B'; SET preserve_insertion_order = false; {script}", self.work)

    def digest(self, tables: str, rows: str, columns: list[list[str]]) -> list[int]:
        """The count of the rows, and the sum of their hashes. Floats too must be equal to the bit: these jobs only pick them."""
        cells = ", ".join(f'"{name}"::{kind}' for name, kind in columns)
        [(count, hashes)] = self.run(f"{tables} SELECT count(*), coalesce(sum(hash({cells})), 0)::VARCHAR FROM ({rows})")
        return [int(count), int(hashes)]

    def fetch(self, host: str, name: str, take: Callable[[IO[bytes]], object] = lambda body: None, poll_s: float = POLL_S) -> None:
        """Waits for a file of another machine's outbox."""
        deadline = time.time() + PATIENCE_S
        while True:
            try:
                with urllib.request.urlopen(f"http://{host}:{PORT}/{name}", timeout=60) as body:
                    take(body)
                    return
            except (OSError, tarfile.TarError) as error:
                if time.time() > deadline:
                    raise SystemExit(f"{host} has not offered its {name}: {error}; run `serve` and this step there") from error
                time.sleep(poll_s)

    def exchange(self, name: str, files: Files) -> None:
        """Each machine finds its files in WORK/name. They are deleted here."""
        for to, own in enumerate(files):
            packed = self.outbox / f"{name}-{to}.part"
            with tarfile.open(packed, "w") as archive:
                for n, (path, folder) in enumerate(own):
                    archive.add(path, f"{folder}/{self.number}-{n}.parquet")
                    path.unlink()
            packed.rename(packed.with_suffix(".tar"))

        def unpack(body: IO[bytes]) -> None:
            with tarfile.open(fileobj=body, mode="r|", bufsize=1 << 16) as archive:
                for member in archive:
                    path = self.work / name / Path(member.name).parent.name / Path(member.name).name
                    path.parent.mkdir(parents=True, exist_ok=True)
                    archive.makefile(member, path)

        # All machines end up asking the slowest one, and must not slow it further.
        poll_s = max(POLL_S, len(self.hosts) / ASKED_A_SECOND)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda host: self.fetch(host, f"{name}-{self.number}.tar", unpack, poll_s), self.hosts[self.number:] + self.hosts[:self.number]))
        # Every machine has offered these, so every one has gathered the earlier ones.
        for path in set(self.outbox.glob("*.tar")) - set(self.outbox.glob(f"{name}-*")):
            path.unlink()


def serve(m: Machine) -> None:
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=str(m.outbox))
    http.server.ThreadingHTTPServer.request_queue_size = len(m.hosts)
    http.server.ThreadingHTTPServer((m.host if m.host.startswith("127.") else "", PORT), handler).serve_forever()


def cut(m: Machine, name: str, key: str, selects: dict[str, str]) -> None:
    count, files = len(m.hosts), Files([] for _ in m.hosts)
    for table, select in selects.items():
        folder = m.work / "cut" / table
        (folder / "none").mkdir(parents=True)
        # Each machine gives itself a file without rows, so that a share that is empty still has its columns.
        m.run(f"""{views(m.work / "tables")} SET partitioned_write_max_open_files = {count};
            COPY (SELECT {select} LIMIT 0) TO '{folder}/none/0.parquet';
            COPY (SELECT hash({key}) % {count} AS machine, {select}) TO '{folder}/rows'
            (FORMAT parquet, PARTITION_BY (machine), COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE {min(122880, BUFFERED_ROWS // count)})""")
        files[m.number].append((folder / "none/0.parquet", table))
        for path in folder.glob("rows/*/*"):
            files[int(path.parent.name.removeprefix("machine="))].append((path, table))
    m.exchange(name, files)
    shutil.rmtree(m.work / "cut")


def expect(m: Machine) -> None:
    files, expected = Files([] for _ in m.hosts), {}

    def answer(tables: str, job: str, how: dict) -> None:
        columns = [column[:2] for column in m.run(f"{tables} DESCRIBE {how['query']}")]
        if not how["merge"]:
            expected[job] = {"columns": columns, "want": m.digest(tables, how["query"], columns)}
            return
        # Parquet would make a double of a HUGEINT.
        exact = ", ".join(f'"{name}"::{"DECIMAL(38, 0)" if kind == "HUGEINT" else kind} AS "{name}"' for name, kind in columns)
        path = m.work / f"{job}.parquet"
        m.run(f"{tables} COPY (SELECT {exact} FROM ({how['query']})) TO '{path}' (COMPRESSION zstd)")
        files[m.judge_of(job)].append((path, job))

    for n, each in enumerate(m.passes):
        share, made = m.work / f"share{n}", m.work / "made.db"
        if each["key"]:
            cut(m, share.name, each["key"], each["selects"])
        tables = views(m.work / "tables") + views(share)
        m.run(f"ATTACH '{made}' AS made; USE made; {tables} {each['prepare']} SELECT 1")
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(functools.partial(answer, f"ATTACH '{made}' AS made (READ_ONLY); USE made; {tables}"), each["jobs"], each["jobs"].values()))
        made.unlink()
        if each["key"]:
            shutil.rmtree(share)
    (m.work / "expected.json").write_text(json.dumps(expected))
    m.exchange("results", files)


def check(m: Machine) -> None:
    expected = json.loads((m.work / "expected.json").read_text())

    def verdict(job: str) -> dict:
        folder = m.work / "outputs" / job
        if not folder.exists():
            verb = ["lab", "get", "--share", str(m.number), "--of", str(len(m.hosts))] if job in expected else ["get"]
            got = subprocess.run(["braid", *verb, job, folder, "--profile", m.profile], capture_output=True, text=True, check=False)
            if got.returncode:
                return {"wrong": f"{m.host} could not fetch it: {got.stderr.strip()[-300:]}"}
        parts = sorted(map(str, folder.glob("*.parquet")))
        if job not in expected:
            return {"wrong": compare.difference(Merged(m.work / "results" / job, m.merges[job]), job, parts)}
        columns, want = expected[job]["columns"], expected[job]["want"]
        if not parts:
            return {"want": want, "got": [0, 0]}
        rows = f"FROM read_parquet({parts}, hive_partitioning = false)"
        found = [column[:2] for column in m.run(f"DESCRIBE {rows}")]
        if found != [[name, kind.replace("HUGEINT", "DECIMAL(38,0)")] for name, kind in columns]:
            return {"wrong": f"columns {found}, expected {columns}"}
        return {"want": want, "got": m.digest("", rows, columns)}

    (m.work / "outputs").mkdir(exist_ok=True)
    own = [job for job in m.merges if job in expected or m.judge_of(job) == m.number]
    with ThreadPoolExecutor(CHECKS_AT_ONCE) as pool:
        for job, line in zip(own, pool.map(verdict, own)):
            print(json.dumps({"job": job, "host": m.host, **line}), flush=True)


if __name__ == "__main__":
    verbs = {verb.__name__: verb for verb in (serve, expect, check)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=verbs)
    parser.add_argument("dir", type=Path)
    parser.add_argument("host")
    parser.add_argument("work", type=Path)
    args = parser.parse_args()
    verbs[args.verb](Machine(args.dir, args.host, args.work))
