"""Clients whose loads and outputs have lists that are files, whose rows expire, and whose downloads are cut short."""

import datetime
import functools
import itertools
import shutil
import time

from answers import job_of
from history import KEPT_DAYS
from loaders import copy_of

FIRST_DAY = datetime.date(2023, 1, 1)  # The judges know a partition of `daily` by its date, so these must be others.
FILES = 48  # A list of this many source files is too long for the ledger, and becomes a file at every site.


def prepare(client):
    for site in client.world.homes():
        load_crates(client, site)
    load_day(client, 0)
    client.ask("retain", "aging", "--days", KEPT_DAYS)
    client.ask("user", "cap", "analyst", "--max-priority", 0)


def load_crates(client, site):
    lot = next(client.lab.serial)
    folder = client.world.write_lot("crates", partition := f"batch={lot}", lot, FILES)
    for reply in client.ask("load", "crates", folder, site=site, lot=lot, partition=partition)["got"]:
        if "load" in reply:
            client.world.mirrored = reply["load"].rsplit("-", 1)[0]


def crates_of(client, sites):
    loads = client.lab.history().all("load", exit=0)
    return [load for load in loads if load["sent"][1] == "crates" and load["site"] in sites]


def offer_again(client, load):
    """Only the load's list of source files can tell any site that these rows are in the table already."""
    for flags in ([], ["--skip-loaded"]):
        folder = copy_of(client, client.world.folder / load["sent"][2], load["partition"])
        homes = [site for site in client.world.homes() if site in client.shift.sites]
        site = client.draw.choice(homes or [load["site"]])  # The only site with input may be the one that was healed.
        call = functools.partial(client.lab.call, site, "load", "crates", folder, *flags, what="copy", lot=load["lot"])
        client.offer_loaded(call, site, "crates", load["partition"])


def many_files(client):
    load_crates(client, client.draw.choice(client.world.homes()))
    offer_again(client, client.draw.choice(crates_of(client, client.world.homes())))
    client.collect(client.submit({"query": "crates"}))
    time.sleep(10)


def heal(client, site):
    """A wiped site has lost its splits and their lists. The lists of source files must have outlived it elsewhere."""
    for load in (loads := crates_of(client, [site])):
        folder = copy_of(client, client.world.folder / load["sent"][2], load["partition"])
        client.ask("load", "crates", folder, site=site, what="heal")
    for load in loads[:1]:
        offer_again(client, load)
    client.collect(client.submit({"query": "crates"}))


def resume(client):
    """Keeps an output whose manifest is a file. Its download is killed later and later, until one ends."""
    job = client.submit(client.salted("long manifest"))
    if not job or not client.wait(job):
        return
    target = client.lab.folder / f"resumed-{next(client.lab.serial)}" / "rows"
    target.parent.mkdir()
    for step in range(12):
        arrived = sum(path.stat().st_size for path in target.parent.rglob("*") if path.is_file())
        notes = {"target": target, "kill_after": 0.2 * 1.3**step, "arrived": arrived}
        if client.lab.get(client.site(), job["id"], **notes)["exit"] == 0:
            break
    shutil.rmtree(target.parent)
    client.get(job["id"])
    time.sleep(5)


def usurp(client):
    """Another user asks for a name whose output has been dropped, and for a priority above their cap."""
    job = client.submit(ask := client.salted("median"))
    if job and client.wait(job) and client.ask("drop", job["id"])["exit"] == 0:
        for flags in (["--name", job["name"]], ["--priority", 5]):
            args = ["submit", *job_of(ask), *flags]
            client.lab.call(client.site(), *args, user="analyst", what="usurp", forbidden="analyst")


def load_day(client, n):
    client.load("aging", f"day={FIRST_DAY + datetime.timedelta(n)}", client.world.homes()[0])


def age(client):
    """Loads one day after another, so that earlier ones expire under the jobs that read them."""
    for n in itertools.count(1):
        if not client.shift.open:
            return
        job = client.submit({"query": "aging"})
        load_day(client, n)
        client.collect(job)
        time.sleep(5)


CREW = [[many_files, resume, usurp], [age]]
