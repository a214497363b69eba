"""An in-house pipeline of plain DuckDB and plain TCP, as a guest of the lab. It has one process at each site.

Before time 0 it rehearses every extract to learn its size, and reads every link's future rates. From those it plans the
whole night, once. A job is finished when its output is synced at the site that made it, and again at other sites.
"""
import argparse
import heapq
import itertools
import json
import multiprocessing
import os
import re
import socket
import struct
import tempfile
import threading
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from typing import Any, NamedTuple

import duckdb
import hosted
import numpy as np
from by_hand import BROADCASTS, KEYS, PACKED, Extract, Recipe, choices
from scipy.optimize import Bounds, LinearConstraint, milp
from scipy.sparse import lil_matrix

PORT, STREAMS, WORKERS, RANGES = 7500, 4, 3, 24
ANYWHERE = ""  # where a second copy goes
Placement = tuple[float, dict, dict]  # as `solve` returns it
NARROWER = {"HUGEINT": "BIGINT", "DECIMAL(38,2)": "DECIMAL(18,2)"}
names = lambda sql, word: re.search(rf"\b{word}\b", sql)


class Duck:
    """DuckDB over one site's files, or over all."""

    def __init__(self, night: hosted.Night, options: argparse.Namespace, site: str = "*", threads: int = 2) -> None:
        self.options = options
        self.db = duckdb.connect(config={"threads": threads, "autoinstall_known_extensions": False, "allocator_background_threads": True,
                                         "enable_external_file_cache": False, "temp_directory": tempfile.mkdtemp(dir=night.scratch)})
        for table in night.tables:
            if files := night.files(table, site):
                self.db.execute(f"CREATE VIEW {table} AS FROM read_parquet({files})")

    def recode(self, session: duckdb.DuckDBPyConnection, sql: str, way: int | None) -> str:
        rows = session.sql(sql)
        columns = [(PACKED[c][way] if way is not None and self.options.pack and c in PACKED else f"@::{NARROWER.get(str(t), t)}")
                   .replace("@", f'"{c}"') + f' AS "{c}"' for c, t in zip(rows.columns, rows.types)]
        return f"SELECT {', '.join(columns)} FROM ({sql})"

    def run(self, sql: str, inputs: dict, outputs: list, pack: bool) -> Iterator[str]:
        """Reads lists of files under their names. Writes the rows that meet each output's condition, and yields its path."""
        with self.db.cursor() as session:
            for name, files in inputs.items():
                session.execute(f"CREATE TEMP VIEW {name} AS {self.recode(session, f'FROM read_parquet({files})', 1)}")
            if len(outputs) > 1:
                session.execute(f"CREATE TEMP TABLE sorted AS {sql}")
            for path, condition in outputs:
                rows = self.recode(session, f"FROM sorted WHERE {condition}" if len(outputs) > 1 else sql, 0 if pack else None)
                # With these encodings, level 1 was the smallest of 1, 3, 6 and 15, or within 1% of it.
                session.execute(f"""COPY ({rows}) TO '{path}' (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1,
                                PARQUET_VERSION v2, WRITE_BLOOM_FILTER false, ROW_GROUP_SIZE 1000000)""")
                yield path


class Rehearsal:
    """What last night's run would have shown, but exact. It is kept in the scenario's partials/ folder."""

    def __init__(self, night: hosted.Night, options: argparse.Namespace) -> None:
        self.night, self.options, self.all = night, options, Duck(night, options, threads=4)
        self.ducks = {site: Duck(night, options, site) for site in night.sites}
        self.kept = night.dir / "partials/rehearsed"
        self.kept.mkdir(parents=True, exist_ok=True)

    def remember(self, what: object, find: Callable[[], Any]) -> Any:
        path = self.kept / f"{Extract(repr(what)).name}.json"
        if not path.exists():
            with tempfile.NamedTemporaryFile("w", dir=self.kept, delete=False) as new:
                json.dump(find(), new)
            os.rename(new.name, path)
        return json.loads(path.read_text())

    def ranges(self, key: str | None) -> list[str]:
        """Conditions that cut a key into ranges of like size, none of which spans two home sites."""
        if not key:
            return ["true"]

        def find() -> list:
            table, home = KEYS[key]
            cuts = [cut for cut, in self.all.db.cursor().sql(f"""WITH few AS (SELECT DISTINCT {key} FROM {table} USING SAMPLE 200000 ROWS)
                SELECT unnest(quantile_disc({key}, {[n / RANGES for n in range(1, RANGES)]})) FROM few
                UNION SELECT {home} FROM few WHERE {home} > (SELECT min({key}) FROM few) ORDER BY 1""").fetchall()]
            return [f"{low} AND {high}" for low, high in zip(["true", *(f"{key} >= {cut!r}" for cut in cuts)], [*(f"{key} < {cut!r}" for cut in cuts), "true"])]
        return self.remember(key, find)

    def holders(self, extract: Extract) -> list[str]:
        return [site for site in self.night.sites if all(self.night.files(t, site) for t in self.night.tables if names(extract.sql, t))]

    def weigh(self, duck: Duck, sql: str, inputs: dict, conditions: list[str], pack: bool) -> list[int]:
        with tempfile.TemporaryDirectory(dir=self.night.scratch) as folder:
            return [os.path.getsize(path) for path in duck.run(sql, inputs, [(f"{folder}/{n}", c) for n, c in enumerate(conditions)], pack)]

    def size(self, extract: Extract, site: str) -> list[int]:
        """Bytes in each range."""
        def find() -> list:
            with tempfile.TemporaryDirectory(dir=self.night.scratch) as folder:
                inputs = {name: list(self.all.run(b.sql, {}, [(f"{folder}/{name}", "true")], True)) for name, b in BROADCASTS.items() if names(extract.sql, name)}
                return self.weigh(self.ducks[site], ordered(extract), inputs, self.ranges(extract.key), True)
        return self.remember((extract, site, self.options.pack), find)

    def total(self, extract: Extract) -> int:
        return sum(sum(self.size(extract, site)) for site in self.holders(extract))

    def output(self, sql: str) -> int:
        return self.remember(sql, lambda: self.weigh(self.all, f"FROM ({sql}) ORDER BY ALL", {}, ["true"], False)[0])

    def warm(self, extracts: Collection[Extract]) -> None:
        for key in {extract.key for extract in extracts}:
            self.ranges(key)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda pair: self.size(*pair), [(extract, site) for extract in extracts for site in self.holders(extract)]))


def ordered(extract: Extract) -> str:
    return f"FROM ({extract.sql}) ORDER BY {extract.order}" if extract.order else extract.sql


def haul(night: hosted.Night, rehearsal: Rehearsal) -> dict[str, Recipe]:
    """Each table's columns that any job reads, in whichever order is smallest. The jobs run unchanged."""
    extracts = {}
    for table in night.tables:
        read = " ".join(sql for sql in night.jobs.values() if names(sql, table))
        if columns := [c for c in rehearsal.all.db.table(table).columns if names(read, c)]:
            sql, times = f"SELECT {', '.join(columns)} FROM {table}", [c for c in columns if c.endswith("_at")]
            orders = [Extract(sql, order=order) for order in ["", *(", ".join([c, *times]) for c in columns if c not in times)]]
            holders = rehearsal.holders(orders[0])
            extracts[table] = min(orders, key=lambda extract: rehearsal.size(extract, holders[len(holders) // 2]))
    return {name: Recipe({t: e for t, e in extracts.items() if names(sql, t)}, sql if "LIMIT" in sql else f"FROM ({sql}) ORDER BY ALL")
            for name, sql in night.jobs.items()}


def push_down(night: hosted.Night, rehearsal: Rehearsal) -> dict[str, Recipe]:
    """For each kind of job, the hand-written way that sends least."""
    kinds, extracts = list(choices(night.jobs)), lambda way: {e for recipe in way.values() for e in recipe.inputs.values()}
    rehearsal.warm({e for ways in kinds for way in ways for e in extracts(way)})
    return {name: recipe for ways in kinds for name, recipe in min(ways, key=lambda way: sum(map(rehearsal.total, extracts(way)))).items()}


def solve(sites: list[str], rates: dict, held: dict, out: dict, fixed: dict, allowed: list[str], relay: bool, whole: int) -> Placement:
    """Places each unit at an allowed site, and routes its bytes, so that the busiest link is done soonest.

    held[unit][site] and out[unit] are megabytes, as is fixed[site, to]. Returns the seconds, the places, and the bytes for each link and destination.
    """
    links = list(rates)
    flows = [(link, to) for link in links for to in [*sites, ANYWHERE] if to != link[0] and (relay or to in (link[1], ANYWHERE))]
    column = {name: n for n, name in enumerate([*itertools.product(held, allowed), *flows, "time"])}
    rows: list[tuple[dict, float, float]] = [({(unit, site): 1 for site in allowed}, 1, 1) for unit in held]
    for site, to in itertools.product(sites, repeat=2):
        if site == to:
            rows.append(({**{(unit, to): -out[unit] for unit in held}, **{(l, ANYWHERE): 1 for l in links if l[0] == site}}, 0, 0))
        else:
            rows.append(({**{(unit, to): -held[unit][site] for unit in held}, **{(l, to): (l[0] == site) - (l[1] == site) for l in links}}, fixed[site, to], fixed[site, to]))
    rows += [({**{(link, to): 1e6 / rates[link] for to in [*sites, ANYWHERE]}, "time": -1}, -np.inf, 0) for link in links]
    matrix, cost, integral = lil_matrix((len(rows), len(column))), np.zeros(len(column)), np.zeros(len(column))
    for r, (terms, _, _) in enumerate(rows):
        for name in terms.keys() & column.keys():
            matrix[r, column[name]] = terms[name]
    cost[[column[flow] for flow in flows]], cost[-1] = 0.1e6 / sum(rates.values()), 1  # of equal plans, the one that sends least
    integral[:len(held) * len(allowed)] = whole
    x = milp(cost, constraints=LinearConstraint(matrix.tocsr(), [r[1] for r in rows], [r[2] for r in rows]), integrality=integral,
             bounds=Bounds(0, np.inf), options={"time_limit": 15, "mip_rel_gap": 0.01}).x
    return x[-1], {unit: max(allowed, key=lambda site: x[column[unit, site]]) for unit in held}, {flow: x[column[flow]] * 1e6 for flow in flows}


class Task(NamedTuple):
    rank: tuple  # lower goes first
    site: str
    sql: str
    inputs: dict  # a name, and its files
    outputs: list  # a file, its rows' condition, where it goes, and its rank
    job: str | None = None  # whose output this is


def plan(night: hosted.Night, options: argparse.Namespace) -> tuple[list[Task], dict, dict]:
    """Returns every task, the bytes that each link should carry for each destination, and the links' rates."""
    rehearsal, sites = Rehearsal(night, options), list(night.sites)
    recipes = (haul if options.send == "columns" else push_down)(night, rehearsal)
    users = Counter(e for recipe in recipes.values() for e in recipe.inputs.values())
    broadcasts = {name: b for name, b in BROADCASTS.items() if any(names(e.sql, name) for e in users)}
    rehearsal.warm([*users, *broadcasts.values()])

    # Jobs that share an extract are merged at the same place.
    group = {e: e.name for e in users}
    for recipe in recipes.values():
        joined = {group[e] for e in recipe.inputs.values()}
        group = {e: min(joined) if g in joined else g for e, g in group.items()}
    unit = lambda e, n: (group[e], n if options.merge == "ranges" else 0)
    held: dict[tuple, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    out, fixed, taken, made = (defaultdict[Any, float](float) for _ in range(4))
    for e in users:
        taken[group[e]] += rehearsal.total(e)
        for site in rehearsal.holders(e):
            for n, size in enumerate(rehearsal.size(e, site)):
                held[unit(e, n)][site] += size / 1e6
    for name, recipe in recipes.items():
        made[group[next(iter(recipe.inputs.values()))]] += rehearsal.output(night.jobs[name])
    for u, by_site in held.items():
        out[u] = made[u[0]] * sum(by_site.values()) / taken[u[0]]
    for b in broadcasts.values():
        for site, to in itertools.product(rehearsal.holders(b), sites):
            fixed[site, to] += sum(rehearsal.size(b, site)) / 1e6

    def best(allowed: list[str]) -> Placement:
        horizon = 100.0
        for whole in (0, 0, 0, 0, 1):
            seconds, places, quotas = solve(sites, night.rates(horizon), held, out, fixed, allowed, options.relay, whole)
            horizon = (horizon * max(1, seconds * 1.1)) ** .5
        return seconds, places, quotas
    seconds, places, quotas = min(map(best, [[site] for site in sites] if options.merge == "site" else [sites]), key=lambda found: found[0])
    print(f"the links need {seconds:.1f} s; extracts have {sum(taken.values()) / 1e6:.0f} MB and outputs {sum(made.values()) / 1e6:.0f} MB;",
          f"merges at {dict(Counter(places.values()))}")
    for e in sorted(users, key=rehearsal.total)[-12:]:
        print(f"{rehearsal.total(e) / 1e6:7.1f} MB for {users[e]} jobs: {' '.join(ordered(e).split())[:160]}")

    def rank(e: Extract, n: int) -> tuple:
        """What is cheap for each job it serves goes first. Of the rest, what makes the most output does, so that its copy overlaps."""
        each = rehearsal.total(e) / users[e]
        return (1, each, n, 0) if each < sum(taken.values()) / 100 else (2, -made[group[e]] / taken[group[e]], n, each)

    files = lambda e, n: [f"{e.name}-{site}-{n}" for site in rehearsal.holders(e)]
    tasks = [Task((0,), site, ordered(b), {}, [(f"{b.name}-{site}-0", "true", sites, (0,))]) for b in broadcasts.values() for site in rehearsal.holders(b)]
    for e in users:
        inputs, ranges = {name: files(b, 0) for name, b in broadcasts.items() if names(e.sql, name)}, rehearsal.ranges(e.key)
        for site in rehearsal.holders(e):
            unsorted = options.send == "columns" and places[unit(e, 0)] == site  # it crosses no link
            tasks.append(Task(rank(e, 0), site, e.sql if unsorted else ordered(e), inputs,
                              [(f"{e.name}-{site}-{n}", condition, [places[unit(e, n)]], rank(e, n)) for n, condition in enumerate(ranges)]))
    for name, recipe in recipes.items():
        e = next(iter(recipe.inputs.values()))
        count, last = len(rehearsal.ranges(e.key)), Counter(places[unit(e, n)] for n in range(len(rehearsal.ranges(e.key)))).most_common(1)[0][0]
        for n in range(count):
            tasks.append(Task(rank(e, n), places[unit(e, n)], recipe.merge, {alias: files(source, n) for alias, source in recipe.inputs.items()},
                              [(f"{name}-{n:04}.parquet", "true", [last if recipe.final else ANYWHERE], rank(e, n))], None if recipe.final else name))
        if recipe.final:
            tasks.append(Task((0,), last, recipe.final, {"parts": [f"{name}-{n:04}.parquet" for n in range(count)]},
                              [(f"{name}.parquet", "true", [ANYWHERE], (0,))], name))
    return tasks, quotas, night.rates(max(1, seconds))


class Site:
    """Runs each of its tasks once the inputs are here. Files travel in chunks, which each link takes as fast as it can send them."""

    def __init__(self, night: hosted.Night, options: argparse.Namespace, name: str, tasks: list[Task], quotas: dict, rates: dict, news: SimpleQueue) -> None:
        self.night, self.name, self.news, self.folder = night, name, news, night.scratch / name
        self.duck = Duck(night, options, name, threads=min(night.sites[name]["slots"], len(os.sched_getaffinity(0))))
        self.tasks = sorted((task for task in tasks if task.site == name), key=lambda task: task.rank)
        self.quotas = {peer: Counter({to: size for (link, to), size in quotas.items() if link == (name, peer) and size > 1}) for peer in night.sites if peer != name}
        self.chunk = int(min(1 << 20, max(16 << 10, min(rates.values()) / 8)))
        self.here, self.received, self.serial = set[str](), Counter[str](), itertools.count()
        self.queues: dict[str, list[tuple]] = defaultdict(list)
        self.arrived, self.queued = threading.Condition(), threading.Condition()
        self.folder.mkdir()

    def spawn(self, work: Callable, *arguments: object) -> None:
        def guarded() -> None:
            try:
                work(*arguments)
            except Exception:  # noqa: BLE001 - any failure must end the run, which would otherwise wait for ever
                self.news.put(("error", traceback.format_exc(), 0))
        threading.Thread(target=guarded, daemon=True).start()

    def have(self, file: str) -> None:
        with self.arrived:
            self.here.add(file)
            self.arrived.notify_all()

    def work(self, large_first: bool) -> None:
        """One worker begins with the large extracts, so that the links are not idle while the others do the small ones."""
        def ready() -> Task | None:
            able = [task for task in self.tasks if all(self.here.issuperset(files) for files in task.inputs.values())]
            return min(able, key=lambda task: large_first and task.rank[0] == 1, default=None)
        while True:
            with self.arrived:
                while not (task := ready()):
                    self.arrived.wait()
                self.tasks.remove(task)
            folder = self.night.out / "results" / task.job if task.job else self.folder
            folder.mkdir(parents=True, exist_ok=True)
            inputs = {name: [str(self.folder / file) for file in files] for name, files in task.inputs.items()}
            written = self.duck.run(task.sql, inputs, [(folder / file, condition) for file, condition, _, _ in task.outputs], not task.job)
            for path, (file, _, destinations, rank) in zip(written, task.outputs):
                with open(path, "rb") as opened:
                    if task.job:
                        os.fsync(opened.fileno())
                    data = memoryview(opened.read() if destinations != [self.name] else b"")
                for to in destinations:
                    if to == self.name:
                        self.have(file)
                    else:
                        self.enqueue([((rank, to, file, at, len(data)), data[at:at + self.chunk]) for at in range(0, len(data), self.chunk)])

    def enqueue(self, chunks: list[tuple]) -> None:
        with self.queued:
            for head, data in chunks:
                heapq.heappush(self.queues[head[1]], (tuple(head[0]), next(self.serial), head, data))
            self.queued.notify_all()

    def next_for(self, peer: str) -> tuple | None:
        """The first chunk that the plan gives this link. Failing that, any that the link delivers directly."""
        heads = {to: queue[0] for to, queue in self.queues.items() if queue}
        direct = [to for to in (peer, ANYWHERE) if to in heads]
        planned = [to for to in heads if self.quotas[peer][to] > 0 or to in direct and heads[to][2][4] <= self.chunk]
        if planned or direct:
            to = min(planned or direct, key=lambda to: heads[to][:2])
            self.quotas[peer][to] -= len(heads[to][3])
            return heapq.heappop(self.queues[to])
        return None

    def send(self, peer: str, stream: socket.socket) -> None:
        while True:
            with self.queued:
                while not (chunk := self.next_for(peer)):
                    self.queued.wait()
            _, _, head, data = chunk
            text = json.dumps(head).encode()
            stream.sendall(struct.pack("HI", len(text), len(data)) + text + data)

    def receive(self, stream: socket.socket) -> None:
        read = stream.makefile("rb").read
        while True:
            text_size, data_size = struct.unpack("HI", read(8))
            head, data = json.loads(read(text_size)), read(data_size)
            _, to, file, at, size = head
            if to not in (self.name, ANYWHERE):
                self.enqueue([(head, data)])
                continue
            descriptor = os.open(self.folder / (file if to else f"copy-{file}"), os.O_WRONLY | os.O_CREAT)
            os.pwrite(descriptor, data, at)
            if to == ANYWHERE:
                os.fsync(descriptor)
                self.news.put((file, size, len(data)))
            else:
                with self.arrived:
                    self.received[file] += len(data)
                    if self.received[file] == size:
                        self.have(file)
            os.close(descriptor)

    def connect(self, peer: str, n: int) -> None:
        stream = socket.create_connection((self.night.sites[peer]["addr"], PORT))
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, [b"bbr", b"cubic"][n % 2])
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, self.chunk // 2)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.spawn(self.send, peer, stream)

    def serve(self, together: Barrier) -> None:
        hosted.enter(self.night.sites[self.name])
        listener = socket.create_server((self.night.sites[self.name]["addr"], PORT), backlog=256)
        together.wait()
        for peer, n in itertools.product(self.quotas, range(STREAMS)):
            self.spawn(self.connect, peer, n)
        for _ in range(len(self.quotas) * STREAMS):
            self.spawn(self.receive, listener.accept()[0])
        together.wait()
        together.wait()
        for n in range(WORKERS):
            self.spawn(self.work, n == 0)
        threading.Event().wait()


def serve(together: Barrier, *arguments: Any) -> None:
    Site(*arguments).serve(together)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--send", choices=["columns", "partials"], default="partials", help="haul the columns that jobs read, or send by_hand.py's extracts")
    parser.add_argument("--merge", choices=["site", "jobs", "ranges"], default="site", help="choose one site for all, one for each job, or one for each range of keys")
    parser.add_argument("--relay", action="store_true", help="let bytes pass through other sites")
    parser.add_argument("--pack", action="store_true", help="recode text and times as integers, by hand")
    options, night = parser.parse_args(), hosted.Night()
    tasks, quotas, rates = plan(night, options)

    context = multiprocessing.get_context("spawn")
    news, together = context.SimpleQueue(), context.Barrier(len(night.sites) + 1)
    processes = [context.Process(target=serve, args=(together, night, options, name, tasks, quotas, rates, news)) for name in night.sites]
    for process in processes:
        process.start()
    together.wait(120)
    together.wait(120)
    night.begin([process.pid for process in processes])
    together.wait()

    job_of = {task.outputs[0][0]: task.job for task in tasks if task.job}
    left, copied = Counter(job_of.values()), Counter[str]()
    while +left:
        file, size, more = news.get()
        if file == "error":
            print(size)
            os._exit(1)
        copied[file] += more
        if copied[file] == size:
            left[job_of[file]] -= 1
            if not left[job_of[file]]:
                night.end(job_of[file])
    time.sleep(60)  # the lab ends it


if __name__ == "__main__":
    main()
