"""One client keeps a small table of its own, a till, and changes it in every documented way, one step at a time.

So the table's rows are known exactly after each step. A job pins them before each step, and must have just those.
"""

import gzip
import itertools
import shutil
from dataclasses import dataclass

import duckdb

from history import HALF_HANDED, OUTDATED, REMOVED

STEPS = 6
SHELVES = 3  # The first partition is never dropped, so the table never empties.
FORMATS = ["parquet", "csv", "csv", "csv.gz", "jsonl"]


@dataclass
class Lot:
    number: int
    site: str
    partition: str
    files: dict  # The bytes at each path.
    load: str | None = None  # Unknown if the answer that named it was lost.
    has_memo: bool = True

    def put(self):
        for path, data in self.files.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)

    def take_away(self):
        for path in self.files:
            path.unlink()


class Refused(Exception):
    """The rows are no longer known. The judge says whether the refusal had a cause."""


class Till:
    def __init__(self, client):
        self.client, self.lab, self.draw = client, client.lab, client.draw
        self.homes = client.world.homes() or client.world.holders  # Of two sites, neither retires.
        self.name, self.lots = f"till_{next(client.lab.serial)}", []

    def folder(self, site):
        """It lies where the nodes may read it, so that they can convert its files."""
        return self.client.world.shelf(site) / self.name

    def rows(self):
        return [[lot.number, lot.site, lot.has_memo] for lot in self.lots]

    def write(self, site, partition):
        number, suffix = next(self.lab.serial), self.draw.choice(FORMATS)
        lot = Lot(number, site, partition, {})
        for source in sorted(self.client.world.write_lot("till", "all", number, files=4).iterdir()):
            draft = self.lab.folder / f"{source.stem}.{suffix.removesuffix('.gz')}"
            with duckdb.connect(config={"threads": 1}) as db:
                db.execute(f"COPY (SELECT *, 'm' || units AS memo FROM '{source}') TO '{draft}'")
            data = gzip.compress(draft.read_bytes()) if suffix.endswith(".gz") else draft.read_bytes()
            lot.files[self.folder(site) / partition / f"{source.stem}.{suffix}"] = data
            draft.unlink()
        lot.put()
        return lot

    def change(self, *args, site=None):
        """A first try may be killed. A drop that has then been made is rightly refused when it is repeated."""
        notes = {"what": "till change", "step": next(self.lab.serial)}
        if self.draw.random() < 0.3:
            self.lab.call(site or self.client.site(), *args, kill_after=self.draw.uniform(0.1, 1.5), **notes)
        reply = self.client.ask(*args, site=site, **notes)
        if reply["exit"] != 0 and ((args[0], reply["exit"]) != ("drop", 3) or HALF_HANDED in reply["error"]):
            raise Refused
        return reply

    def load(self, lot, folder, *flags):
        reply = self.change("load", self.name, folder, "--workers", self.draw.choice([1, 8]), *flags, site=lot.site)
        lot.load = next((line.get("load") for line in reply["got"] if not line.get("healed_files")), None)
        self.lots.append(lot)

    def forget(self, lots):
        self.lots = [lot for lot in self.lots if lot not in lots]
        for lot in lots:
            lot.take_away()

    def beside(self, lot):
        return [other for other in self.lots if (other.site, other.partition) == (lot.site, lot.partition)]

    def at_home(self):
        """The lots whose site can load them again at any time."""
        return [lot for lot in self.lots if lot.site in self.homes]

    # The steps. Each returns whether it took rows away.

    def add(self, partition=None, site=None):
        """The site loads its whole folder again, as a nightly script does."""
        site = site or self.draw.choice(self.homes)
        self.load(self.write(site, partition or f"shelf={self.draw.randrange(SHELVES)}"), self.folder(site))

    def drop(self):
        if not (spare := [lot for lot in self.lots if lot.partition != "shelf=0"]):
            return self.add("shelf=1")
        lot = self.draw.choice(spare)
        ways = [
            (["--partition", lot.partition], [other for other in spare if other.partition == lot.partition]),
            (["--partition", lot.partition, "--site", lot.site], self.beside(lot)),
        ]
        flags, lots = self.draw.choice(ways + [(["--load", lot.load], [lot])] * bool(lot.load))
        self.change("drop", "--table", self.name, *flags)
        self.forget(lots)
        return True

    def drop_column(self):
        self.change("drop", "--table", self.name, "--column", "memo")
        for lot in self.lots:
            lot.has_memo = False
        self.add()

    def replace(self):
        self.old = self.beside(first := self.draw.choice(self.at_home()))
        self.forget(self.old)
        self.load(self.write(first.site, first.partition), self.folder(first.site) / first.partition, "--replace")
        return True

    def revert(self):
        new = self.lots[-1]
        loads = self.client.ask("loads", self.name, "--site", new.site, "--partition", new.partition)["got"]
        # A load with an origin was inherited from a retiring site. It is not this site's, and replaced nothing here.
        for load in (load for load in loads if not load["replaced_by"] and not load["origin"]):
            self.change("revert", self.name, load["id"], site=new.site)
        self.forget([new])
        for lot in self.old:
            lot.put()
        self.lots += self.old
        return True

    def offer_doubtful(self):
        """A loaded file has grown, has other rows, or has moved."""
        lot, how = self.draw.choice(self.at_home()), self.draw.choice(["grown", "rewritten", "moved"])
        (path, data), (_, other), *_ = lot.files.items()
        moved = path.with_name(f"moved-{path.name}")
        if how == "moved":
            path.rename(moved)
        elif how == "grown" and path.suffix in (".csv", ".jsonl"):
            path.write_bytes(data + b"".join(other.splitlines(keepends=True)[1:20]))
        else:
            path.write_bytes(other)
        self.client.ask("load", self.name, self.folder(lot.site), site=lot.site, what="doubtful load", how=how)
        moved.unlink(missing_ok=True)
        lot.put()
        self.client.ask("forgo", self.name, site=lot.site)

    # What is asked around each step.

    def under_a_job(self, step):
        client = self.client
        if not (job := client.submit({"query": "till", "till": self.name, "rows": self.rows()})):
            raise Refused
        client.await_pin(job)
        began = self.lab.now()
        took_rows = step()
        self.lab.record("till step", began, job=job["id"], step=step.__name__, rows=self.rows())
        client.ask("tables", self.name, what="till listing", rows=self.rows())
        if client.wait(job):
            client.get(job["id"])
            self.export(job)
            self.repeat(job, bool(took_rows))
            client.ask("drop", job["id"])

    def export(self, job):
        for kill_after in (self.draw.uniform(0.2, 1.5), 30):
            self.lab.export(self.client.site(), job["id"], self.draw.choice(["csv", "jsonl"]), kill_after)

    def repeat(self, job, is_stale):
        request = job["request_id"]
        first = next(entry for entry in self.lab.entries if entry.get("request") == request)
        args = first["sent"] + self.draw.choice([[], ["--retry"]])
        notes = {"what": "repeat", "request": request, "job": job["id"], "stale": is_stale}
        self.client.insist(
            lambda: self.lab.call(self.client.site(), *args, **notes),
            lambda reply: reply["exit"] in (0, 3) or OUTDATED in reply["error"] or REMOVED in reply["error"],
        )

    def steps(self):
        for _ in range(STEPS):
            step = self.draw.choice(
                [self.add, self.add, self.drop, self.drop, self.replace, self.drop_column, self.offer_doubtful]
            )
            yield step
            if step == self.replace and self.draw.random() < 0.5:
                yield self.revert


def keep_till(client):
    till, world = Till(client), client.world
    try:
        for shelf in range(SHELVES):
            till.add(f"shelf={shelf}")
        for shelf in range(SHELVES) if "heir-tills" in world.extras else []:
            if world.retiree in world.holders and world.leaving.isdisjoint(world.nodes(world.retiree)):
                till.add(f"shelf={shelf}", world.retiree)  # Its heir may come to hold these.
        for step in itertools.takewhile(lambda _: client.shift.open, till.steps()):
            till.under_a_job(step)
        client.collect(client.submit({"query": "till", "till": till.name, "rows": till.rows()}))
    except Refused:
        pass
    client.ask("drop", "--table", till.name)
    for site in [*world.homes(), world.retiree]:
        shutil.rmtree(till.folder(site), ignore_errors=True)


def crew(world):
    return [[keep_till]] * (2 if world.extras & {"tills", "heir-tills"} else 0)
