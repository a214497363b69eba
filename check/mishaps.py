"""Loads that fail in many ways. Each site loads its whole folder of `cargo` every time, as a nightly script does."""

import datetime
import gzip
import itertools
import os
import shutil
import time

from clients import Client
from history import PATIENCE

SEALED, WHOLE = (datetime.date(2022, 1, day) for day in (1, 2))  # Every site has both, and has sealed the first.
CUT = 33  # Seconds: longer than the check lets a loader try.
DAYS = (WHOLE + datetime.timedelta(n) for n in itertools.count(1))


def crashed_spark(path):
    (path / "0").mkdir(parents=True)
    (path / "0" / "part-0.csv").write_text("lot,tag,units\n0,half written,0\n")


# The name of what spoils a load, and how it is made. A straggler is a sound file in the sealed day.
SPOILERS = {
    "row.csv": lambda path: path.write_text("lot,tag,units\n0,Frankfurt, Oder,1\n"),
    "cut.csv.gz": lambda path: path.write_bytes(gzip.compress(b"lot,tag,units\n0,cut short,0\n")[:-12]),
    "_temporary": crashed_spark,
    "dangling.csv": lambda path: path.symlink_to("gone.csv"),
    "pipe.csv": os.mkfifo,
    "straggler.csv": lambda path: path.write_text("lot,tag,units\n0,late,0\n"),
}


class Haul:
    """A new lot in a site's folder. Each client has its own folders, so that none loads what another has spoilt."""

    def __init__(self, client, site, day):
        self.client, self.site, self.day, self.partition = client, site, day, f"day={day}"
        self.lot, self.folder = next(client.lab.serial), client.world.folder / "cargo" / client.name / site
        lot = client.world.write_lot("cargo", self.partition, self.lot)
        shutil.copytree(lot, self.folder / self.partition, dirs_exist_ok=True)
        self.notes = {"lot": self.lot, "partition": self.partition}
        self.loader, self.tries = ["--loader", f"haul-{client.name.replace(' ', '-')}"], 0

    def call(self, spoiler=None):
        self.tries += 1
        args = ["load", "cargo", self.folder, *self.loader]
        return self.client.lab.call(self.site, *args, what="haul", spoiler=spoiler, **self.notes)

    def forgo_broken_tries(self) -> None:
        """A try that broke off in its search owes every day of the folder, and a later failure pays nothing."""
        self.client.ask("forgo", "cargo", *self.loader, site=self.site)

    def fail(self, spoiler: str) -> dict:
        """Goes on until the only debt is that of one try which has met the spoiler."""
        while True:
            self.tries = 0
            reply = self.client.insist(
                lambda: self.call(spoiler), lambda reply: self.is_over(reply) or spoiler in reply["error"]
            )
            if reply["exit"] == 0 or self.tries == 1 or self.site not in self.client.world.sites:
                return reply
            self.forgo_broken_tries()

    def is_over(self, reply):
        return reply["exit"] in (0, 3) or self.site not in self.client.world.sites

    def load(self):
        """A site that is being drained may load no more, and says so."""
        self.tries = 0
        if self.client.insist(self.call, self.is_over)["exit"] == 3:
            self.give_up("seal", "--despite-failure")
            if self.tries > 1:
                self.forgo_broken_tries()

    def give_up(self, verb, *flags):
        for file in (self.folder / self.partition).glob(f"{self.lot}-*"):
            file.unlink()
        self.client.ask(verb, "cargo", self.partition, *flags, site=self.site, what="give up", **self.notes)

    def is_sealed(self):
        """Whether the site has closed this day already, on giving up an earlier lot. It then owes no more of it."""
        calls = self.client.lab.history().all("give up", site=self.site, partition=self.partition, exit=0)
        return any(call["sent"][0] == "seal" for call in calls)

    def try_to_slip_past(self):
        """The load has failed. Jobs on its day must wait and a seal must be refused, but a job on a whole day must run."""
        client, ask = self.client, {"query": "cargo", "date": str(self.day)}
        if self.is_sealed():  # The failure must then hold nothing. Another client asks, so this one's draws stay.
            other = Client(client.lab, client.shift, f"sealed {self.lot}")
            for day in (self.day, WHOLE):
                other.collect(other.submit(ask | {"date": str(day)}, "--deadline", f"{PATIENCE}s"))
            return None
        client.lab.record("owed", client.lab.now(), site=self.site, **self.notes)
        held = client.submit(ask)
        client.collect(client.submit(ask | {"deadline": True}, "--deadline", "2s"))
        client.collect(client.submit(ask | {"date": str(WHOLE)}, "--deadline", f"{PATIENCE}s"))
        client.ask("seal", "cargo", self.partition, site=self.site, what="seal after failure", partition=self.partition)
        return held


def load_everywhere(client, day):
    for site in client.world.holders:
        Haul(client, site, day).load()
    return day


def prepare(client):
    for day in (SEALED, WHOLE):
        load_everywhere(client, day)
    for site in client.world.holders:
        client.ask("seal", "cargo", f"day={SEALED}", site=site, what="seal cargo")


def spoil(client):
    """Every site has a part of the day, so only the failure itself shows that rows are missing."""
    day, name = load_everywhere(client, next(DAYS)), client.draw.choice(list(SPOILERS))
    haul = Haul(client, client.draw.choice(client.world.holders), day)
    path = haul.folder / f"day={SEALED if name == 'straggler.csv' else day}" / name
    SPOILERS[name](path)
    reply = haul.fail(name)
    held = haul.try_to_slip_past() if reply["exit"] != 0 and haul.site in client.world.sites else None
    shutil.rmtree(path) if path.is_dir() else path.unlink()
    if name == "straggler.csv":
        client.ask("forgo", "cargo", f"day={SEALED}", site=haul.site)
    haul.load() if reply["exit"] == 0 or client.draw.random() < 0.7 else haul.give_up("forgo")
    if name in ("row.csv", "cut.csv.gz"):  # A file that was found is owed though it is deleted. Mere debris is not.
        client.ask("forgo", "cargo", haul.partition, site=haul.site)
    client.collect(held)


def cut_off(client, nemesis):
    """A loader runs out of patience, or is killed, while its site is cut off. The site's own nodes are well, and have heard of it."""
    haul = Haul(client, client.draw.choice(client.world.holders), load_everywhere(client, next(DAYS)))
    until = client.lab.now() + CUT
    nemesis.inject(nemesis.make("cut site", CUT, haul.site))
    reply = haul.call()
    time.sleep(max(0, until - client.lab.now()))
    held = haul.try_to_slip_past() if reply["exit"] != 0 else None
    haul.load()
    client.collect(held)
