"""Clients that load as people do: twice, from a copy, with a bad row, to correct an earlier load, or late."""

import datetime
import gzip
import itertools
import json
import shutil
import time

from answers import NAMINGS

FIRST_DAY = datetime.date(2024, 1, 1)
TALLY_DAY = datetime.date(1990, 1, 1)  # Far from the dates of the other tables, by which the judges know those.
BAD_LINE = 1500
# How each bad file is spoilt at that line. The last two are cut short instead.
BAD_FILES = {
    "long.csv": "{lot},Frankfurt, Oder,1",
    "short.csv": "{lot},Frankfurt",
    "word.csv": "{lot},Frankfurt,heavy",
    "broken.jsonl": '{{"lot": {lot}, "tag": ',
    "cut.csv.gz": None,
    "cut.parquet": None,
}


def prepare(client):
    """Each site that stays has one lot of `books`, and each site with input has the first day of `daily`."""
    for site in client.world.homes():
        swap(client, site, next(client.lab.serial))
    for site in client.world.holders:
        client.load("daily", f"day={FIRST_DAY}", site)
    client.load("tallies", f"day={TALLY_DAY}", client.world.homes()[0])


def swap(client, site, lot, *flags):
    """Makes a new lot all of a site's rows of `books`. It lies in two partitions, which must change together."""
    args = ["load", "books", client.world.write_book(lot), *flags]
    notes = {"what": "replace", "lot": lot, "step": next(client.lab.serial)}
    if flags and client.draw.random() < 0.3:
        client.lab.call(site, *args, kill_after=client.draw.uniform(0.1, 0.7), **notes)
    for _ in range(client.draw.choice([1, 1, 2])):
        client.ask(*args, site=site, **notes)


def revert(client, site, old):
    loads = client.ask("loads", "books", "--site", site)["got"]
    step = next(client.lab.serial)
    for load in (load for load in loads if not load["replaced_by"]):
        for _ in range(client.draw.choice([1, 2])):
            client.ask("revert", "books", load["id"], site=site, what="replace", lot=old, step=step)


def correct(client):
    """Replaces a site's rows, and may take that back, each time under a job that has just pinned them."""
    site, jobs = client.draw.choice(client.world.homes()), []

    def under_a_job(change, *args):
        if job := client.submit({"query": "books"}):
            jobs.append(job)
            client.await_pin(job)
        change(client, site, *args)

    old = client.lab.history().versions(site)[-1].lot
    under_a_job(swap, next(client.lab.serial), "--replace")
    if client.draw.random() < 0.5:
        under_a_job(revert, old)
    for job in jobs:
        client.collect(job)


def read_books(client):
    client.collect(client.submit({"query": "books"}))


def copy_of(client, folder, name):
    """The files of a folder, in a new one of that name."""
    return shutil.copytree(folder, client.world.folder / "copies" / str(next(client.lab.serial)) / name)


def load_again(client):
    """Offers a lot twice at once, and then again from other folders and sites. Jobs on `feed` must have it once."""
    lab, lot = client.lab, next(client.lab.serial)
    site, partition = client.draw.choice(client.world.homes()), f"batch={lot}"
    folder = client.world.write_lot("feed", partition, lot)
    rival = client.draw.choice([folder, copy_of(client, folder, partition)])
    notes = {"lot": lot, "partition": partition}
    raced = client.at_once(*(["load", "feed", path, notes | {"what": "race"}] for path in (folder, rival)), site=site)
    if client.ask("load", "feed", folder, "--skip-loaded", site=site, **notes)["exit"] != 0:
        return
    if rival != folder and raced[1]["exit"] not in (0, 3):  # Braid may not have read it, and names prove nothing.
        offer_copy(client, site, ["load", "feed", rival, "--skip-loaded"], lot)
    for at, name, flags in [
        (site, partition, []),
        (site, partition, ["--skip-loaded"]),
        (site, f"batch={next(lab.serial)}", []),
        (client.draw.choice(client.world.holders), partition, []),
    ]:
        offer_copy(client, at, ["load", "feed", copy_of(client, folder, name), *flags], lot)
    client.read_feed()


def offer_copy(client, site, args, lot):
    """Each try notes which nodes have the lot's files, since it may heal the load if all of those are down."""
    lab = client.lab

    def call():
        replies = [reply for entry in list(lab.entries) if entry.get("lot") == lot for reply in entry.get("got", [])]
        newest = [reply["load"] for reply in replies if reply.get("load")][-1:]  # A load that heals has a new id.
        return lab.call(site, *args, what="copy", lot=lot, holders=lab.sound_holders(site, newest))

    client.offer_loaded(call, site, "feed", args[2].name)


def write_bad_load(world, folder, lot, name):
    """A good file with a new column, and a bad one beside it. The oracle knows neither, so no row of them may show."""
    folder.mkdir(parents=True)
    rows = [{"lot": lot, "tag": f"tag-{lot}-{n}", "units": n} for n in range(2000)]
    (folder / f"{lot}.jsonl").write_text("".join(json.dumps(row | {"stray": 1}) + "\n" for row in rows[:300]))
    lines = [json.dumps(row) for row in rows]
    if ".csv" in name:
        lines = ["lot,tag,units", *("{lot},{tag},{units}".format(**row) for row in rows[300:])]
    if BAD_FILES[name]:
        lines[BAD_LINE - 1] = BAD_FILES[name].format(lot=lot)
        (folder / name).write_text("\n".join(lines) + "\n")
    elif name.endswith(".gz"):
        (folder / name).write_bytes(gzip.compress("\n".join(lines).encode())[:-200])
    else:
        world.write_rows_of(lot, folder / name)
        (folder / name).write_bytes((folder / name).read_bytes()[:-200])


def load_badly(client):
    """Adds a bad file to `feed`, or replaces rows of `books` with it."""
    lot, name = next(client.lab.serial), client.draw.choice(list(BAD_FILES))
    table, partition, *flags = client.draw.choice([["feed", f"batch={lot}"], ["books", "page=0", "--replace"]])
    write_bad_load(client.world, folder := client.world.folder / "bad" / str(lot) / partition, lot, name)
    site, notes = client.draw.choice(client.world.homes()), {"file": name, "line": BAD_FILES[name] and BAD_LINE}
    client.insist(
        lambda: client.lab.call(site, "load", table, folder, *flags, what="bad load", **notes),
        lambda reply: reply["exit"] in (0, 3) or name in reply["error"],
    )
    client.ask("tables")
    client.ask("forgo", table, partition, site=site)
    time.sleep(1)


def seal_after_failure(client):
    """A day's load fails. A script that seals regardless must be stopped, until it says that it means to."""
    lot, site, name = next(client.lab.serial), client.world.homes()[0], client.draw.choice(list(BAD_FILES))
    partition = f"day={TALLY_DAY + datetime.timedelta(lot)}"
    write_bad_load(client.world, folder := client.world.folder / "bad" / str(lot) / partition, lot, name)
    notes = {"what": "bad load", "file": name, "line": BAD_FILES[name] and BAD_LINE, "partition": partition}
    client.insist(
        lambda: client.lab.call(site, "load", "tallies", folder, **notes),
        lambda reply: reply["exit"] in (0, 3) or name in reply["error"],
    )
    for flags in ([], ["--despite-failure"]):
        client.ask("seal", "tallies", partition, *flags, site=site, what="seal after failure", partition=partition)
    time.sleep(3)


def late_sites(client):
    """Each day one site is late. Jobs wait for it, but for one that may be partial and one that reads that one."""
    draw = client.draw
    for n in itertools.count(1):
        if not client.shift.open:
            return
        day = str(FIRST_DAY + datetime.timedelta(n))
        ask, partition = {"query": "date", "date": day}, f"day={day}"
        *early, late = draw.sample(client.world.holders, len(client.world.holders))
        jobs = [client.submit(ask)] if draw.random() < 0.5 else []
        for site in early:
            load_or_seal(client, site, partition)
        jobs.append(client.submit(ask | {"query": draw.choice(["date", "dates since", "all dates"])}))
        if "dates" in client.world.extras:
            jobs += [client.submit(ask | {"query": naming}) for naming in draw.sample(list(NAMINGS), 3)]
        if by_retry := draw.random() < 0.4:
            partial = client.submit(ask | {"partial": True})
        else:
            partial = client.submit(ask | {"partial": True}, "--allow-partial")
        if partial:
            reader = client.submit(ask | {"query": "date again", "source": partial["name"]})
            if by_retry:
                client.ask("retry", partial["id"], "--allow-partial")
            client.collect(reader)
            client.collect(partial)
        load_or_seal(client, late, partition, has_rows=draw.random() < 0.75)
        for job in jobs:
            client.collect(job)


def load_or_seal(client, site, partition, has_rows=True):
    """A site that has nothing, or may load no more because it is being drained, says so."""
    if has_rows:
        lot = client.load("daily", partition, site, interrupt=client.draw.random() < 0.3, persist=True)
        if client.lab.history().all("load", lot=lot, exit=0):
            return
    client.ask("seal", "daily", partition, site=site, partition=partition)


def heal(client, site, job, blow):
    """Loads a wiped site's files again from a restored copy: first too few of them, and then all, under a fault."""
    origins = [site, *(at for at, heir in client.world.heirs.items() if heir == site and at in client.world.trips)]
    loads = [("trips", copy_of(client, client.world.folder / "data" / at / "trips", "trips")) for at in origins]
    for version in client.lab.history().versions(site)[-1:]:
        loads.append(("books", copy_of(client, client.world.folder / "lots" / "books" / str(version.lot), "books")))
    client.lab.call(site, "load", "trips", loads[0][1] / "0.parquet", what="part of a heal")
    client.collect(client.submit({"query": "rollup", "salt": 0, "lost": site, "deadline": False}))
    client.lab.call(site, "load", *loads[0], kill_after=client.draw.uniform(0.1, 0.7), what="heal")
    blow()
    for load in loads + loads[:1]:
        client.ask("load", *load, site=site, what="heal")
    client.ask("retry", job["id"], healed=True)
    client.collect(job)
    client.collect(client.submit(client.salted("rollup")))
    read_books(client)


CREW = [[correct], [load_again, load_badly, load_badly, read_books], [late_sites]]
