"""Plays a plan of `warehouse` through the commands that operators, loaders and analysts use."""
import itertools
import shutil
import subprocess
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from days import LIFTED_MBPS, WORKERS, Job, Lab, Refused, pairs, side_by_side
from warehouse_data import FOLDER, ICEBERG, NAMES, Delivery, lake
from warehouse_jobs import RAW, WINDOW_DAYS, Model, with_filters
from warehouse_plan import DARK_FROM, DARK_UNTIL, MIDDAY_HOURS, MIDDAYS, Plan

KEPT_NIGHTS = 3  # whose outputs are fetched at the end
SAMPLE_EVERY_S = 5


@dataclass
class Reading:
    """The kernel's counts since the lab came up."""

    links_mb: dict[tuple[int, int], float]
    cpu_s: float


@dataclass
class Night:
    """A night and the day before it. Times are Unix times."""

    number: int
    models: list[Model]
    results: Path
    dawn: float = 0
    due: float = 0  # when the last log was
    dusk: float = 0  # when the last seal was acknowledged
    jobs: list[Job] = field(default_factory=list)
    middays: list[Job] = field(default_factory=list)
    loads_s: list[float] = field(default_factory=list)
    figures: dict[str, float] = field(default_factory=dict)
    links_mb: dict[str, float] = field(default_factory=dict)
    night_links_mb: dict[str, float] = field(default_factory=dict)
    unchecked: set[str] = field(default_factory=set)  # tables that a later night changed before they could be fetched

    def outputs(self) -> list[Job]:
        """The jobs whose rows are checked, and all that failed."""
        return [job for job in self.jobs + self.middays if job.name not in self.unchecked or job.state != "finished"]


def put(source: Path, target: Path) -> None:
    """Makes a file appear whole."""
    target.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(source, target.with_name(f".{target.name}")).rename(target)


class Loaders:
    """Deliver one day's files at every site, each at its time."""

    def __init__(self, plan: Plan, lab: Lab, night: Night) -> None:
        self.plan, self.lab, self.night = plan, lab, night

    def deliver(self, delivery: Delivery) -> None:
        site, table, root, paths = delivery.site, delivery.table, self.plan.root, [file.path for file in delivery.files]
        if delivery.commit:
            put(delivery.commit, lake(root, site, table) / "metadata" / delivery.commit.name)
        elif table == FOLDER:
            for path in paths:
                put(path, lake(root, site, table).joinpath(*path.parts[-3:]))
        elif delivery.replaces:
            self.lab.repeat(site, "load", table, paths[0].parent, "--replace", "--drop-unmatched")
        else:
            self.lab.repeat(site, "load", table, *paths, *["--skip-loaded"] * delivery.resent)

    def play_lane(self, deliveries: list[Delivery]) -> None:
        """A load's time counts from when it was due. Those that the dark site could not have ended sooner are left out."""
        for delivery in deliveries:
            due = self.night.dawn + self.plan.seconds(self.night.number, delivery.due)
            self.lab.over.wait(due - time.time())
            self.deliver(delivery)
            is_dark = delivery.site == self.plan.dark and DARK_FROM - .5 <= delivery.due <= DARK_UNTIL
            if delivery.table not in (FOLDER, ICEBERG) and not is_dark:
                self.night.loads_s.append(time.time() - due)

    def play_table(self, site: str, table: str) -> None:
        """The loader seals its day after the last file, so that no job has to guess whether more will come."""
        lanes, day = defaultdict(list), self.plan.data.date(self.night.number)
        for delivery in self.plan.data.deliveries:
            if (delivery.night, delivery.site, delivery.table) == (self.night.number, site, table):
                lanes[delivery.lane].append(delivery)
        side_by_side(self.play_lane, lanes.values())
        if self.night.number == 1 and table in (FOLDER, ICEBERG):
            self.lab.repeat(site, "attach", table, lake(self.plan.root, site, table))
        self.lab.repeat(site, "seal", table, f"{'paid_at_day' if table == ICEBERG else 'day'}={day}")


class Player:
    def __init__(self, plan: Plan, lab: Lab, timeout: float) -> None:
        self.plan, self.lab, self.timeout = plan, lab, timeout
        self.nights: list[Night] = []

    def set_up(self, policy: list[str]) -> None:
        """The lab's nodes may attach nothing, so this does as an operator would: it edits their configuration, and restarts them."""
        for config in self.lab.scratch.glob("*/nodes/*/*/node.yaml"):
            config.write_text(f"{config.read_text()}attach:\n  folders: [{self.plan.root}]\n")
        side_by_side(lambda site: self.lab.event({"kill": site, "for": "100ms"}), NAMES)
        side_by_side(lambda site: self.lab.repeat(site, "tables"), NAMES)
        self.lab.repeat(NAMES[0], "sql", ";".join(model.create for model in self.plan.recurring if model.create))
        if policy:
            self.lab.repeat(NAMES[0], "policy", *policy)

    def submit(self, night: Night, site: str, folder: str, queries: dict[str, str], since: float) -> list[Job]:
        (path := self.lab.scratch / "nights" / folder).mkdir(parents=True)
        for name, query in queries.items():
            (path / f"{name}.sql").write_text(with_filters(query) + "\n")
        jobs = [Job(name) for name in queries]
        flags = ["--param", f"day={self.plan.data.date(night.number)}", "--request-id", folder]
        self.lab.submit(site, path, jobs, since - time.time() + time.monotonic(), self.timeout, *flags)
        return jobs

    def ask_at_midday(self, night: Night, turn: int) -> None:
        model, due = MIDDAYS[turn], night.dawn + self.plan.seconds(night.number, MIDDAY_HOURS[turn])
        self.lab.over.wait(due - time.time())
        night.middays += self.submit(night, NAMES[turn % len(NAMES)], model.name, {model.name: model.rows}, due)

    def play_events(self, night: Night, stop: threading.Event) -> None:
        for at, events in itertools.groupby(self.plan.events(), key=lambda event: event[0]):
            if stop.wait(night.due + at - time.time()):
                return
            now = [event for _, event in events]
            if any("kill" in event for event in now):
                self.lab.cpu_seconds()  # before a node dies with its count
            side_by_side(self.lab.event, now)

    def sample(self, peaks: dict[str, float], stop: threading.Event) -> None:
        disks = list(self.lab.scratch.glob("*/nodes/*/*/data"))
        while True:
            # du fails if a file goes while it counts, and still prints its sums.
            used = subprocess.run(["du", "-scm", *disks], capture_output=True, text=True, check=False).stdout.split()[-2]
            for name, mb in (("peak_disk_mb", int(used) * 2**20 / 1e6), ("peak_memory_mb", self.lab.memory_mb())):
                peaks[name] = max(peaks.get(name, 0), mb)
            if stop.wait(SAMPLE_EVERY_S):
                return

    def play_day(self, night: Night) -> None:
        loaders = Loaders(self.plan, self.lab, night)
        work = [partial(loaders.play_table, site, table) for site in NAMES for table in RAW]
        if night.number == self.plan.last:
            work += [partial(self.ask_at_midday, night, turn) for turn in range(len(MIDDAY_HOURS))]
        side_by_side(lambda do: do(), work)

    def play_night(self, night: Night) -> None:
        queries = {model.name: model.statement() for model in night.models}
        stop, peaks = threading.Event(), dict[str, float]()

        def meter(at: float = 0) -> Reading:
            stop.wait(at - time.time())
            return Reading(self.lab.megabytes(), self.lab.cpu_seconds())

        at_dawn, night.dawn = meter(), time.time()
        night.due = night.dawn + self.plan.seconds(night.number, 24)
        with ThreadPoolExecutor() as pool:
            helpers = [pool.submit(self.sample, peaks, stop)]
            if night.number == self.plan.last:
                helpers.append(pool.submit(self.play_events, night, stop))
            try:
                at_due = pool.submit(meter, night.due)
                self.play_day(night)
                night.dusk = time.time()
                night.jobs = self.submit(night, NAMES[0], f"night-{night.number}", queries, night.due)
                at_end = meter()
                if night.number == self.plan.last:
                    self.lab.event({"kill": self.plan.killed})
            finally:
                stop.set()
        for helper in helpers:
            helper.result()
        self.count(night, at_dawn, at_due.result(), at_end)
        night.figures |= peaks

    def count(self, night: Night, at_dawn: Reading, at_due: Reading, at_end: Reading) -> None:
        since = lambda then: {f"{NAMES[a]}>{NAMES[b]}": mb - then.links_mb[a, b] for (a, b), mb in sorted(at_end.links_mb.items())}
        night.links_mb, night.night_links_mb = since(at_dawn), since(at_due)
        all_mb, night_mb, slowest = sum(night.links_mb.values()), sum(night.night_links_mb.values()), self.plan.slowest
        night.figures = {
            "night_s": max(job.ended_s for job in night.jobs), "last_seal_s": night.dusk - night.due,
            "night_mb": night_mb, "day_mb": all_mb - night_mb, "all_mb": all_mb,
            "slowest_link_mb": max(night.links_mb[">".join(way)] for way in (slowest, slowest[::-1])),
            "night_cpu_s": at_end.cpu_s - at_due.cpu_s, "cpu_s": at_end.cpu_s - at_dawn.cpu_s}

    def fetch(self, night: Night, sites: list[str]) -> None:
        """A name means the newest job's output, so an earlier night's is fetched by its job's id."""
        newest = night is self.nights[-1] or not self.nights[night.number].jobs
        night.unchecked = set() if newest else {model.name for model in night.models if model.create}
        night.results.mkdir(parents=True)

        def get(turn: int, job: Job) -> None:
            try:
                self.lab.repeat(sites[turn % len(sites)], "get", job.name if newest else job.id, night.results / job.name)
            except Refused as error:
                job.state, job.reason = "finished, but cannot be fetched", str(error)
        side_by_side(lambda each: get(*each), enumerate(job for job in night.outputs() if job.state == "finished"), 3 * WORKERS)

    def play(self) -> None:
        """The last nights are fetched at the end, since a pause between them would let work ahead go uncounted."""
        self.nights = [Night(number, models, self.lab.scratch / f"results/{number}") for number, models in self.plan.nights.items()]
        side_by_side(lambda pair: self.lab.event({"link": pair, "mbps": self.plan.lifted(pair)}), self.plan.relative)
        for night in self.nights:
            if night.number == max(1, self.plan.last - KEPT_NIGHTS + 2):
                self.lab.repeat(NAMES[0], "policy", "--replaced", "6h")
            self.play_night(night)
            print(f"night {night.number}:", pairs(night.figures), f"failed={sum(job.state != 'finished' for job in night.jobs)}", flush=True)
            if night.number <= self.plan.last - KEPT_NIGHTS:
                self.fetch(night, NAMES)
            if night.number == 1:
                side_by_side(lambda table: self.lab.repeat(NAMES[0], "retain", table, "--days", WINDOW_DAYS + 1), set(RAW) - {FOLDER, ICEBERG})
        began, left = time.monotonic(), [site for site in NAMES if site != self.plan.killed]
        side_by_side(lambda pair: self.lab.event({"link": pair, "mbps": LIFTED_MBPS}), self.plan.relative)
        self.fetch(self.nights[-1], left)
        self.nights[-1].figures["fetch_s"] = time.monotonic() - began
        side_by_side(lambda night: self.fetch(night, left), self.nights[-KEPT_NIGHTS:-1])

    def keep_logs(self, folder: Path) -> None:
        site = next(site for site in NAMES if site != self.plan.killed)
        shutil.copytree(next(self.lab.scratch.glob("*/logs")), folder, dirs_exist_ok=True)
        (folder / "jobs").mkdir(exist_ok=True)

        def explain(job: Job) -> None:
            shutil.copy(self.lab.scratch / f"nights/night-{self.plan.last}/{job.name}.sql", folder / "jobs")
            with suppress(Refused):  # a job that was refused has no plan
                (folder / "jobs" / f"{job.name}.txt").write_text(self.lab.at(site, "explain", job.id, "--patience", "5s"))
        side_by_side(explain, [job for night in self.nights[-1:] for job in night.jobs], WORKERS)
