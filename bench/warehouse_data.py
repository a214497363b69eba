"""The files of `warehouse`, and when each reaches its site."""
import bisect
import itertools
import math
import multiprocessing
import os
import random
import shutil
import tempfile
from dataclasses import dataclass, field, replace
from datetime import date, datetime, timedelta
from pathlib import Path

import freight_days
import make_days
import pyarrow.parquet  # type: ignore[import-untyped]
import sql
from days import side_by_side
from make import SITES
from pyiceberg.catalog.memory import InMemoryCatalog
from pyiceberg.transforms import DayTransform
from warehouse_jobs import RAW, WINDOW_DAYS

CORES = len(os.sched_getaffinity(0))
NAMES = [name for name, _, _ in SITES]
LAST_DAY = date(2027, 1, 4)
SMALL_LOADS, FOLDER, ICEBERG = "readings", "scans", "payments"  # the other tables are loaded once an hour
FILES_AN_HOUR = 4  # of SMALL_LOADS
WINDOWED = ["payments", "shipments", "stock"]
LATE_SHARE, LATE_HOURS = .02, 3
RESENT_SHARE = .02
LUMPED_HOURS = 20
SMALL_TABLES = {
    "routes": freight_days.ROUTES,
    "depots": f"SELECT name || '-' || range AS depot, name || '-zone-' || range % 3 AS zone, range % 4 = 1 AS chilled FROM unnest({NAMES}) s(name), range(40)",
    "regions": f"SELECT name AS region, (.5 + length(name) / 10)::DECIMAL(6, 4) AS euro_rate FROM unnest({NAMES}) s(name)",
    "calendar": "SELECT range::DATE AS day, isodow(range) < 6 AS working, week(range) AS week FROM range(DATE '2026-01-01', DATE '2028-01-01', INTERVAL 1 DAY)",
}


@dataclass(frozen=True)
class File:
    """The rows of a period of one day, in the partition of its first hour."""

    path: Path
    day: date
    start: float  # in hours
    end: float

    def time(self, hours: float) -> str:
        return (datetime.fromordinal(self.day.toordinal()) + timedelta(hours=hours)).isoformat()


@dataclass
class Delivery:
    """Files that reach a site together: one load, one commit to the Iceberg table, or some files put in the attached folder."""

    night: int  # the first that reads them, from 1
    due: float  # in hours of that night's day
    site: str
    table: str
    files: list[File]
    replaces: list[File] = field(default_factory=list)  # all the files of one partition, which these correct
    resent: bool = False  # they are copies of files that have been delivered
    lane: int = 0  # a site's deliveries of a table keep their order within a lane
    commit: Path | None = None  # Iceberg's metadata file, which is held back until then


class Data(make_days.Days):
    """The rows of make_days.py, except that each site's last hour is a full 24th of its day."""

    def __init__(self, root: Path, seed: int, scale: float, nights: int) -> None:
        super().__init__(make_days.Shape(nights - 1, 0, 1, {}), seed, scale)
        self.root, self.nights, self.rng = root, nights, random.Random(f"deliveries {seed}")
        self.deliveries: list[Delivery] = []
        self.exports: list[tuple[str, list[File]]] = []

    def hours(self, table: str, n: int) -> list[int]:
        *others, last = super().hours(table, n)
        whole = sum(others) + last
        return [math.ceil(rows * whole * 23 / 24 / sum(others)) for rows in others] + [math.ceil(whole / 24)]

    def date(self, night: int) -> date:
        return LAST_DAY - timedelta(self.nights - night)

    def export(self, table: str, n: int, night: int, starts: list[float]) -> list[File]:
        """Plans the files of a site's day, one for each period, given the hours at which those start."""
        self.folder("later", table, n, (self.date(night) - make_days.FIRST_DAY).days)
        path, select = self.copies.pop()
        signed = "REPLACE ((card >> 1)::BIGINT AS card)" if table == ICEBERG else ""  # Iceberg has no unsigned type
        time = freight_days.TIMES[table]
        parts = [bisect.bisect(starts, turn / FILES_AN_HOUR) - 1 for turn in range(24 * FILES_AN_HOUR)]
        period = f"{parts}[1 + hour::INTEGER * {FILES_AN_HOUR} + minute({time}) * {FILES_AN_HOUR} // 60]"
        files = [File(self.root / f"{path}/hour={int(start):02}/{part}.parquet", self.date(night), start, end)
                 for part, (start, end) in enumerate(itertools.pairwise([*starts, 24]))]
        self.exports.append((f"SELECT * EXCLUDE hour {signed}, {period} AS part FROM ({select})", files))
        return files

    def deliver_day(self, table: str, n: int, night: int, lump: int) -> list[File]:
        """A file is due when its period ends, or if it is late three hours after that. An earlier day has four files."""
        starts: list[float] = [0, 6, 12, 18]
        if night == self.nights:
            each = FILES_AN_HOUR if table == SMALL_LOADS else 1
            lumped = LUMPED_HOURS if lump else 0
            starts = [*range(0, lumped, lump or 1), *(part / each for part in range(lumped * each, 24 * each))]
        files = self.export(table, n, night, starts)
        for turn, file in enumerate(files):
            due = min(24, file.end + LATE_HOURS * (self.rng.random() < LATE_SHARE))
            lane = turn % FILES_AN_HOUR if table == SMALL_LOADS else 0
            self.deliveries.append(Delivery(night, due, NAMES[n], table, [file], lane=lane))
            if table not in (FOLDER, ICEBERG) and due < 23 and self.rng.random() < RESENT_SHARE:
                self.deliveries.append(Delivery(night, due + .5, NAMES[n], table, [self.moved(file, "again")], resent=True, lane=lane))
        return files

    def moved(self, file: File, top: str) -> File:
        return replace(file, path=self.root.joinpath(top, *file.path.parts[-5:]))

    def plan(self, lump: int) -> None:
        """The first day also brings the windows' history. In the last day's afternoon, three of its early hours and one of the day before are corrected."""
        files = {}
        for table, n in itertools.product(RAW, range(len(SITES))):
            older = range(self.nights - WINDOW_DAYS + 1, 1) if table in WINDOWED else []
            if history := [file for night in older for file in self.export(table, n, night, [0])]:
                self.deliveries.append(Delivery(1, 0, NAMES[n], table, history))
            for night in range(1, self.nights + 1):
                files[table, n, night] = self.deliver_day(table, n, night, lump)
        for table, night in ((SMALL_LOADS, self.nights), (FOLDER, self.nights), (ICEBERG, self.nights), ("stock", self.nights - 1)):
            n, hour = self.rng.randrange(len(SITES)), self.rng.randrange(4)
            wrong = [file for file in files[table, n, night] if file.start < hour + 1 and file.end > hour]
            self.deliveries.append(Delivery(self.nights, self.rng.uniform(13, 19), NAMES[n], table, [self.moved(file, "fixed") for file in wrong], wrong))
        self.deliveries.sort(key=lambda delivery: (delivery.night, delivery.due))

    def write_export(self, select: str, files: list[File]) -> None:
        with tempfile.TemporaryDirectory(dir=self.root) as scratch:
            sql.run(f"SET threads = 1; {self.macros} COPY ({select}) TO '.' (PARTITION_BY part, FORMAT parquet, COMPRESSION zstd)", scratch)
            for part, file in enumerate(files):
                file.path.parent.mkdir(parents=True, exist_ok=True)
                Path(scratch, f"part={part}/data_0.parquet").rename(file.path)

    def write_again(self, delivery: Delivery) -> None:
        """A file that is sent twice has the same bytes. A correction lacks a twentieth of the rows."""
        for file in delivery.files:
            file.path.parent.mkdir(parents=True, exist_ok=True)
            first = self.moved(file, "later").path
            if delivery.resent:
                shutil.copy(first, file.path)
            else:
                sql.run(f"""COPY (FROM read_parquet('{first}', hive_partitioning = false) WHERE hash({freight_days.TIMES[delivery.table]}) % 20 > 0)
                    TO '{file.path}' (COMPRESSION zstd)""", self.root)

    def write_small_tables(self) -> None:
        for table, select in SMALL_TABLES.items():
            (folder := self.root / "data" / NAMES[0] / table).mkdir(parents=True)
            sql.run(f"{self.macros} COPY ({select}) TO '0.parquet'", folder)

    def write_files(self) -> None:
        largest_first = sorted(self.exports, key=lambda export: NAMES.index(export[1][0].path.parts[-5]))
        side_by_side(lambda export: self.write_export(*export), largest_first, CORES)
        side_by_side(self.write_again, [delivery for delivery in self.deliveries if delivery.resent or delivery.replaces], CORES)
        commits = [[delivery for delivery in self.deliveries if (delivery.site, delivery.table) == (site, ICEBERG)] for site in NAMES]
        with multiprocessing.get_context("spawn").Pool(min(CORES, len(NAMES))) as pool:
            held = pool.starmap(write_iceberg, [(self.root, each) for each in commits])
        for delivery, path in zip(itertools.chain(*commits), itertools.chain(*held)):
            delivery.commit = path


def lake(root: Path, site: str, table: str) -> Path:
    """The place that a site attaches."""
    return root / "lake" / site / table


def write_iceberg(root: Path, deliveries: list[Delivery]) -> list[Path]:
    """Makes all of a site's commits now, so that they take no time from the day. Each is hidden until its metadata file is put back."""
    site = deliveries[0].site
    catalog = InMemoryCatalog("lake", warehouse=str(root))
    catalog.create_namespace("raw")
    table = catalog.create_table("raw.rows", pyarrow.parquet.read_schema(deliveries[0].files[0].path), str(lake(root, site, ICEBERG)))
    with table.update_spec() as spec:
        spec.add_field("paid_at", DayTransform(), "paid_at_day")
    versions = []
    for delivery in deliveries:
        with table.transaction() as commit:
            for old in delivery.replaces:
                commit.delete(f"paid_at >= '{old.time(old.start)}' AND paid_at < '{old.time(old.end)}'")
            commit.add_files([str(file.path) for file in delivery.files], check_duplicate_files=False)
        versions.append(Path(table.metadata_location))
    (held := root / "commits" / site).mkdir(parents=True)
    paths = [version.rename(held / f"v{n + 1}.metadata.json") for n, version in enumerate(versions)]
    for draft in versions[0].parent.glob("*.metadata.json"):
        draft.unlink()
    return paths
