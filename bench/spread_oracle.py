#!/usr/bin/env python3
"""The right answers to a night of spread.py, from plain DuckDB on all of its machines. README.md has the steps.

  serve DIR HOST WORK    let the other machines read WORK/outbox over HTTP, until it is killed
  cut DIR HOST WORK      cut the generated tables by a hash of their keys, and gather this machine's share
  expect DIR HOST WORK   run the jobs on that share, and gather the results of the jobs that this machine judges
  check DIR HOST WORK    after the night: fetch its share of braid's outputs, and print verdicts and digests

Every machine runs each step, and `cut` and `expect` wait for each other's files.
A job's own SQL runs on a share wherever it can, so that little is written twice. Most outputs are then compared row by row,
by judge.py. The six that no machine could hold are compared by their counts and sums of row hashes, which spread_judge.py adds up.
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import judge
import spread
import sql

PORT = 7399
PATIENCE_S = 1800
# A cut keeps a row group in memory for each machine, and this many rows in all.
BUFFERED_ROWS = 4_000_000

# For each way to cut the tables: the key, and the columns and rows that its jobs read.
CUTS = {
    "shipment": ("shipment", {"scans": "shipment, scanned_at, status, label FROM scans",
                              "payments": "shipment, card, amount, disputed FROM payments",
                              "shipments": "shipment, route, price FROM shipments"}),
    "card": ("card", {"payments": "card, region, paid_at, amount, disputed FROM payments"}),
    "sensor": ("sensor", {"readings": "sensor, read_at, grams, celsius, frame FROM readings"}),
    "shelf": ("sku, depot", {"stock": "* FROM stock"}),
    "customer": ("customer", {"shipments": "customer, booked_at, price FROM shipments"}),
    "route": ("route", {"shipments": "route, customer, service, booked_at, grams FROM shipments WHERE service IN ('sea', 'air')"}),
}


class Method(NamedTuple):
    """How one kind of job is answered."""
    cut: str | None  # None runs it on the files that each machine generated.
    merge: str | None  # Over all machines' results, as `shares`. None compares digests.
    edit: tuple[str, str] = ("", "")  # Replaces a part of the job's SQL whose results could not be merged.


METHODS = {
    "large-wrong-amount": Method("shipment", None),
    "large-disputed-trail": Method("shipment", None),
    "large-last-seen": Method("shipment", None),
    "large-card-in-two-places": Method("card", None),
    "large-sensor-rollup": Method("sensor", None),
    "large-inventory": Method("shelf", None),
    "large-unpaid": Method("shipment", "SELECT route, sum(n) AS n, sum(owed) AS owed FROM shares GROUP BY route"),
    "large-card-jumps": Method("card", "SELECT region, sum(jumps) AS jumps FROM shares GROUP BY region"),
    "medium-stock": Method(None, "SELECT sku, sum(change) AS change, sum(moves) AS moves FROM shares GROUP BY sku"),
    "medium-top-customers": Method("customer", "FROM shares ORDER BY spent DESC, customer LIMIT 1000"),
    "medium-customers-by-route": Method("route", "FROM shares"),
    "medium-median-weight": Method("route", "FROM shares"),
    "medium-roaming-cards": Method("card", "FROM shares"),
    "small-statuses": Method(None, "SELECT depot, status, sum(n) AS n FROM shares GROUP BY ALL"),
    "small-routes": Method(None, "SELECT route, sum(s.n) AS n, sum(revenue) AS revenue, sum(grams)::DOUBLE / sum(s.n) AS grams FROM shares s GROUP BY route",
                           ("avg(grams)", "sum(grams)")),
    "small-corridors": Method(None, "SELECT corridor, service, sum(gram_km) AS gram_km FROM shares GROUP BY ALL"),
    "small-heaviest": Method(None, "SELECT route, sum(grams) AS grams FROM shares GROUP BY route ORDER BY grams DESC, route LIMIT 20",
                             (" ORDER BY grams DESC, route LIMIT 20", "")),
    "small-skus": Method(None, "SELECT sku, depot, sum(on_hand) AS on_hand FROM shares GROUP BY ALL"),
    "small-cold-chain": Method(None, """SELECT depot, any_value(pooled) AS mean,
        sqrt(sum((n - 1) * coalesce(s.spread, 0) ** 2 + n * (s.mean - pooled) ** 2) / nullif(sum(n) - 1, 0)) AS spread
        FROM (SELECT *, sum(n * mean) OVER same / sum(n) OVER same AS pooled FROM shares WINDOW same AS (PARTITION BY depot)) s GROUP BY depot""",
                               ("depot, avg", "depot, count(*) AS n, avg")),
}


def method_of(job):
    return METHODS[job.rstrip("-0123456789")]


def views(folder):
    """Defines a table for each subfolder."""
    return "".join(f"CREATE VIEW {table.name} AS FROM read_parquet('{table}/*.parquet', hive_partitioning = false);"
                   for table in folder.iterdir())


class Merged(NamedTuple):
    """All machines' results of one job, in the form in which judge.difference takes a scenario."""
    folder: Path

    def query(self, job):
        return method_of(job).merge

    def views(self, _):
        return f"CREATE VIEW shares AS FROM read_parquet('{self.folder}/*.parquet', hive_partitioning = false);"


class Machine:
    def __init__(self, args):
        self.root, self.work, self.host = args.dir.resolve(), args.work.resolve(), args.host
        self.sites = spread.machines(self.root)
        self.hosts = list(self.sites)
        self.number = self.hosts.index(self.host)
        self.jobs = sorted(path.stem for path in self.root.glob("jobs/*.sql"))
        self.outbox = self.work / "outbox"

    def judge_of(self, job):
        return self.jobs.index(job) % len(self.hosts)

    def run(self, script):
        # Half of the memory is left to the page cache and to a load that runs meanwhile.
        memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2
        return sql.run(f"SET memory_limit = '{memory}B'; SET preserve_insertion_order = false; {script}", self.work)

    def digest(self, tables, rows, columns):
        """The count of the rows, and the sum of their hashes. Floats too must be equal to the bit: these jobs only pick them."""
        cells = ", ".join(f'"{name}"::{kind}' for name, kind in columns)
        [(count, hashes)] = self.run(f"{tables} SELECT count(*), coalesce(sum(hash({cells})), 0)::VARCHAR FROM ({rows})")
        return [int(count), int(hashes)]

    def exchange(self, name, files):
        """files[n] lists (path, folder) pairs for machine n, which finds them in WORK/name/folder. They are deleted here."""
        self.outbox.mkdir(exist_ok=True)
        for to, own in enumerate(files):
            packed = self.outbox / f"{name}-{to}.part"
            with tarfile.open(packed, "w") as archive:
                for n, (path, folder) in enumerate(own):
                    archive.add(path, f"{folder}/{self.number}-{n}.parquet")
                    path.unlink()
            packed.rename(packed.with_suffix(".tar"))

        def gather(host):
            deadline = time.time() + PATIENCE_S
            while True:
                try:
                    with urllib.request.urlopen(f"http://{host}:{PORT}/{name}-{self.number}.tar", timeout=60) as body, \
                            tarfile.open(fileobj=body, mode="r|", bufsize=1 << 16) as archive:
                        return archive.extractall(self.work / name, filter="data")
                except (OSError, tarfile.TarError) as error:
                    if time.time() > deadline:
                        raise SystemExit(f"{host} has not offered its {name}: {error}; run `serve` and this step there")
                    time.sleep(1)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(gather, self.hosts[self.number:] + self.hosts[:self.number]))


def serve(m):
    m.outbox.mkdir(parents=True, exist_ok=True)
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=m.outbox)
    http.server.ThreadingHTTPServer.request_queue_size = len(m.hosts)
    http.server.ThreadingHTTPServer((m.host if m.host.startswith("127.") else "", PORT), handler).serve_forever()


def cut(m):
    count, tables = len(m.hosts), views(m.work / "tables")
    files = [[] for _ in m.hosts]
    for name, (key, selects) in CUTS.items():
        for table, select in selects.items():
            folder = m.work / "cut" / name / table
            (folder / "none").mkdir(parents=True)
            # Each machine gives itself a file without rows, so that a share that is empty still has its columns.
            m.run(f"""{tables} SET partitioned_write_max_open_files = {count};
                COPY (SELECT {select} LIMIT 0) TO '{folder}/none/0.parquet';
                COPY (SELECT hash({key}) % {count} AS machine, {select}) TO '{folder}/rows'
                (FORMAT parquet, PARTITION_BY (machine), COMPRESSION zstd, COMPRESSION_LEVEL 1, ROW_GROUP_SIZE {min(122880, BUFFERED_ROWS // count)})""")
            files[m.number].append((folder / "none/0.parquet", f"{name}/{table}"))
            for path in folder.glob("rows/*/*"):
                files[int(path.parent.name.removeprefix("machine="))].append((path, f"{name}/{table}"))
    m.exchange("share", files)
    shutil.rmtree(m.work / "cut")


def expect(m):
    files, expected = [[] for _ in m.hosts], {}

    def answer(job):
        method = method_of(job)
        tables = views(m.work / "share" / method.cut if method.cut else m.work / "tables")
        query = (m.root / f"jobs/{job}.sql").read_text().replace(*method.edit)
        columns = [column[:2] for column in m.run(f"{tables} DESCRIBE {query}")]
        if not method.merge:
            expected[job] = {"columns": columns, "want": m.digest(tables, query, columns)}
            return
        # Parquet would make a double of a HUGEINT.
        exact = ", ".join(f'"{name}"::{"DECIMAL(38, 0)" if kind == "HUGEINT" else kind} AS "{name}"' for name, kind in columns)
        path = m.work / f"{job}.parquet"
        m.run(f"{tables} COPY (SELECT {exact} FROM ({query})) TO '{path}' (COMPRESSION zstd)")
        files[m.judge_of(job)].append((path, job))

    for size, at_once in (("large", 1), ("medium", 2), ("small", 4)):
        with ThreadPoolExecutor(at_once) as pool:
            list(pool.map(answer, [job for job in m.jobs if job.startswith(size)]))
    (m.work / "expected.json").write_text(json.dumps(expected))
    m.exchange("results", files)
    # Every machine has sent its results, so every one has gathered its share.
    shutil.rmtree(m.work / "share")
    for path in m.outbox.glob("share-*"):
        path.unlink()


def check(m):
    expected = json.loads((m.work / "expected.json").read_text())
    profile = m.root / f"cluster/profiles/{m.sites[m.host]}.yaml"

    def verdict(job):
        folder = m.work / "outputs" / job
        if not folder.exists():
            verb = ["lab", "get", "--share", str(m.number), "--of", str(len(m.hosts))] if job in expected else ["get"]
            got = subprocess.run(["braid", *verb, job, folder, "--profile", profile], capture_output=True, text=True)
            if got.returncode:
                return {"wrong": f"{m.host} could not fetch it: {got.stderr.strip()[-300:]}"}
        parts = sorted(map(str, folder.glob("*.parquet")))
        if job not in expected:
            return {"wrong": judge.difference(Merged(m.work / "results" / job), job, parts)}
        columns, want = expected[job]["columns"], expected[job]["want"]
        if not parts:
            return {"want": want, "got": [0, 0]}
        rows = f"FROM read_parquet({parts}, hive_partitioning = false)"
        found = [column[:2] for column in m.run(f"DESCRIBE {rows}")]
        if found != [[name, kind.replace("HUGEINT", "DECIMAL(38,0)")] for name, kind in columns]:
            return {"wrong": f"columns {found}, expected {columns}"}
        return {"want": want, "got": m.digest("", rows, columns)}

    (m.work / "outputs").mkdir(exist_ok=True)
    own = [job for job in m.jobs if job in expected or m.judge_of(job) == m.number]
    with ThreadPoolExecutor(judge.WORKERS) as pool:
        for job, line in zip(own, pool.map(verdict, own)):
            print(json.dumps({"job": job, "host": m.host, **line}), flush=True)


if __name__ == "__main__":
    verbs = {verb.__name__: verb for verb in (serve, cut, expect, check)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=verbs)
    parser.add_argument("dir", type=Path)
    parser.add_argument("host")
    parser.add_argument("work", type=Path)
    args = parser.parse_args()
    verbs[args.verb](Machine(args))
