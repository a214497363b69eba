"""The clients that run during the faults. They judge nothing; the history has all that they saw."""

import math
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import debts
from answers import HEAVY, PROGRAMS, STATEMENTS, STEADY, job_of
from history import FOUND_PARTIAL, OUTDATED, REMOVED
from searches import late_search, named_debt
from world import NEW_SITE

ENDED = ("finished", "failed", "cancelled")
SHARED_NAMES = ["nightly", "hourly"]
BULK = ["parcels sorted", "parcels tagged", "fickle mapper of parcels"]
# `cramped` has a site combine a small share as it would a huge one.
PLACEMENTS = ["priced", "priced", "priced,cramped", "matching", "single", "hash"]


class Shift:
    """What all clients share: whether to start more work, when to give up, and which sites to call."""

    def __init__(self, sites):
        self.open, self.give_up, self.sites = True, math.inf, list(sites)


class Client:
    def __init__(self, lab, shift, name):
        self.lab, self.shift, self.world, self.name = lab, shift, lab.world, str(name)
        self.draw = random.Random(f"client {name} {lab.world.seed}")

    def work(self, *tasks):
        while self.shift.open:
            self.draw.choice(tasks)(self)

    def site(self):
        return self.draw.choice(self.shift.sites)

    def patience_ends(self):
        return self.shift.give_up

    def insist(self, call, settled=lambda reply: reply["exit"] in (0, 3)):
        """Repeats a call until its answer is definite, or the shift's patience is over."""
        began = self.lab.now()
        while (reply := call()).get("what") == "no room" or not settled(reply):
            if self.lab.now() > self.patience_ends():
                self.lab.record("gave up", began, error=f"{reply['what']}: {reply.get('error')}")
                break
            time.sleep(0.3)
        return reply

    def ask(self, *args, site=None, **notes):
        """A call that is meant for one site ends with that site."""
        return self.insist(
            lambda: self.lab.call(site or self.site(), *args, **notes),
            lambda reply: reply["exit"] in (0, 3) or (site and site not in self.world.sites),
        )

    def offer_loaded(self, call, site, table, partition):
        """Repeats a load of files that the table has. A try that broke off may owe them unread, and a refusal pays nothing."""
        tries = []

        def counted():
            tries.append(call())
            return tries[-1]

        reply = self.insist(counted, lambda reply: reply["exit"] in (0, 3) or site not in self.world.sites)
        if reply["exit"] == 3 and len(tries) > 1:
            self.ask("forgo", table, partition, site=site)

    def at_once(self, *calls, site=None):
        with ThreadPoolExecutor() as pool:
            return list(pool.map(lambda args: self.lab.call(site or self.site(), *args[:-1], **args[-1]), calls))

    def salted(self, query):
        # A salt of 1 comes often, so that some outputs have the same bytes.
        return {"query": query, "salt": self.draw.choice([1, self.draw.randint(2, 999)])}

    def submit(self, ask, *flags, name=None, site=None, placement=None):
        request = f"r{next(self.lab.serial)}"
        placement = placement or self.draw.choice(PLACEMENTS)
        args = ["submit", *job_of(ask), "--request-id", request, "--placement", placement]
        args += [] if ask["query"] in STATEMENTS else ["--name", name or request]
        args += ["--priority", self.draw.choice([0, 0, 0, 5])]
        notes = {"ask": ask, "request": request, "user": ask.get("user")}
        twins = []
        if self.draw.random() < 0.15:
            twins = self.at_once([*args, *flags, notes], [*args, *flags, notes])

        def call():
            reply = self.lab.call(site or self.site(), *args, *flags, **notes)
            if "source" in ask and FOUND_PARTIAL in reply["error"]:
                # An earlier try's job has finished, with its input's mark. Only the flag makes braid give that job.
                reply = self.lab.call(site or self.site(), *args, *flags, "--allow-partial", **notes)
            return reply

        def is_outdated(reply):
            return OUTDATED in reply["error"] or REMOVED in reply["error"]

        reply = self.insist(
            call, lambda reply: reply["exit"] in (0, 3) or is_outdated(reply) or (site and site not in self.world.sites)
        )
        if is_outdated(reply):  # Only the repeat is refused. A job that was seen to start must still end.
            reply = next((twin for twin in twins if twin["exit"] == 0), reply)
        return reply["got"][0] if reply["exit"] == 0 else None

    def wait(self, job):
        """Returns whether the job finished. If so, it looks at once for the output's copies on the disks."""

        def call():
            reply = self.lab.call(self.site(), "wait", job["id"], "--timeout", "6s")
            if reply["exit"] == 5:  # Only a status tells a job that starves from one that waits for its input.
                status = self.lab.call(self.site(), "status", job["id"])
                for seen in status["got"]:
                    self.forgo_abandoned(seen["waiting"])
                self.settle_late_searches(status)
                debts.take_advice(self, reply["error"])
            return reply

        reply = self.insist(
            call, lambda reply: reply["exit"] == 3 or any(seen["state"] in ENDED for seen in reply["got"])
        )
        if reply["exit"] == 0:
            disks = self.lab.census(self.world.nodes(), "kept/" + reply["got"][0]["attempt"])
            self.lab.record("disks", reply["ended"], when="success", job=job["id"], disks=disks)
        return reply["exit"] == 0

    def forgo_abandoned(self, reason):
        """Takes a waiting job's advice, but only for a load that was killed and that nobody means to repeat."""
        for site, table, partition in list(self.world.abandoned) if "gave up" in reason else []:
            if re.search(rf"{partition}\b", reason) and site in self.world.sites:
                self.lab.call(site, "forgo", table, partition)

    def settle_late_searches(self, status: dict) -> None:
        """A node may record a killed loader's search after its repeat has succeeded. Then only one more run pays for it.

        Where another client may since have dropped or replaced those rows, a run would bring them back, so it forgoes.
        """
        late = named_debt(status) and late_search(self.lab.history(), status)
        if not late or (site := late.repeat["site"]) not in self.world.sites:
            return
        sent, is_haul = late.repeat["sent"], late.repeat["what"] == "haul"
        if is_haul and Path(sent[2]).parent.name != self.name:  # Its owner may be spoiling that folder.
            return
        if is_haul or late.repeat.get("lot") in self.world.lasting:
            notes = {key: late.repeat[key] for key in ("what", "lot", "partition")}
            if self.ask(*sent, site=site, **notes, late_search=True)["exit"] != 3:  # A draining site refuses it.
                return
        self.lab.call(site, *late.forgo, what="forgo of a late search")

    def get(self, job):
        return self.insist(lambda: self.lab.get(self.site(), job))

    def collect(self, job):
        if not job:
            return
        if self.wait(job):
            self.lab.explain(self.site(), job["id"])
        self.get(job["id"])
        if job["name"] not in SHARED_NAMES and self.draw.random() < 0.8:
            self.ask("drop", job["id"])
            self.lab.get(self.site(), self.draw.choice([job["id"], job["name"]]))

    def load(self, table, partition, site, interrupt=False, persist=False):
        lot = next(self.lab.serial)
        args = ["load", table, self.world.write_lot(table, partition, lot)]
        notes = {"lot": lot, "partition": partition}
        if persist:
            self.world.lasting.add(lot)
        if interrupt:
            self.lab.call(site, *args, kill_after=self.draw.uniform(0.1, 0.7), **notes)
            if self.draw.random() < 0.5 and not persist:
                self.world.abandoned.append((site, table, partition))
                return lot
        for _ in range(self.draw.choice([1, 1, 2])):
            reply = self.ask(*args, site=site, **notes)
        if reply["exit"] == 3:  # The site is draining, or has sealed the partition. Jobs would wait for these files.
            self.ask("forgo", table, partition, site=site)
        return lot

    def await_pin(self, job):
        def call():
            status = self.lab.call(self.site(), "status", job["id"])
            self.settle_late_searches(status)
            return status

        self.insist(call, lambda reply: any(seen["job"]["state"] != "waiting" for seen in reply["got"]))

    def shelve(self, site, name, old=None):
        """Puts a new file in a site's attached folder, by renaming it. It takes the place of the lot `old`."""
        lot, folder = next(self.lab.serial), self.world.shelf(site) / "gates"
        self.world.write_file(lot, folder / f".{name}")
        began = self.lab.now()
        (folder / f".{name}").rename(folder / name)
        self.lab.record("file", began, name=name, lot=lot, old=old)
        return lot

    def prepare_tables(self):
        self.load("feed", "batch=0", self.world.holders[0])
        self.load("days", "day=0", self.world.holders[0])
        self.ask("declare", "days", "--sites", ",".join(self.world.holders), "--seal-by", "day")
        roles = {"reader": "read", "loader": "load", "analyst": "submit", "intern": "submit", "trainee": "submit"}
        for user, role in roles.items():
            self.ask("user", "add", user, "--roles", role, "--out", self.lab.profile(user), site=self.world.landlord)
        # The loader's token, in another site's profile.
        token = re.search("token: .*", self.lab.profile("loader").read_text())[0]
        stray = re.sub("token: .*", token, self.lab.profile(self.world.retiree).read_text())
        self.lab.profile("stray loader").write_text(stray)
        for site in self.world.attachers:
            self.shelve(site, "first.parquet")
            self.ask("attach", "gates", self.world.shelf(site) / "gates", site=site)

    # The tasks.

    def plain_job(self):
        self.collect(self.submit(self.salted(self.draw.choice(list(STEADY)))))

    def heavy_job(self):
        self.collect(self.submit(self.salted(self.draw.choice(list(HEAVY)))))

    def bulk_job(self):
        """Exchanges megabytes in many groups, so that shares are combined in many ranges and groups have time to move."""
        ask = self.salted(self.draw.choice(BULK))
        self.collect(self.submit(ask, placement=self.draw.choice(["priced", "priced,cramped", "priced,cramped"])))

    def program_job(self):
        query = self.draw.choice([*PROGRAMS, "fickle mapper", "fickle reducer"])
        if (job := self.submit(self.salted(query))) and query == "broken mapper":
            self.collect(self.submit({"query": "orphan", "input": job["name"]}))
        self.collect(job)

    def postgres(self):
        self.lab.psql(self.site(), self.salted(self.draw.choice(["rollup", "sort", "join", "three tables"])))
        time.sleep(5)

    def prompt(self):
        self.lab.sql(self.site(), self.salted(self.draw.choice(["rollup", "sort", "join"])))
        time.sleep(3)

    def fumble(self):
        """Repeats a request id with other SQL, tries to change the finished job, and saves it over the user's files."""
        if not (job := self.submit(ask := self.salted(self.draw.choice(["rollup", "sort"])))):
            return
        other, request = ask | {"salt": ask["salt"] + 1}, job["request_id"]
        again = ["submit", *job_of(other), "--request-id", request, "--name", job["name"]]
        self.ask(*again, ask=other, request=request, reused=job["name"])
        if self.wait(job):
            self.lab.get(self.site(), job["name"])  # The refusal is now the newest job of that name.
            self.lab.call(self.site(), self.draw.choice(["cancel", "retry"]), job["id"])
            for mine in ("rows.parquet", self.draw.choice(["notes", "folder/notes"])):
                self.lab.save(self.site(), job["id"], mine)
        self.collect(job)
        self.lab.save(self.site(), job["id"], "rows.parquet")
        self.lab.get(self.site(), job["id"], "--unconfirmed", what="fetch")

    def read_unconfirmed(self):
        self.lab.get(self.site(), self.draw.choice(SHARED_NAMES), "--unconfirmed", "--last-finished", what="fetch")
        time.sleep(2)

    def overstep(self):
        """Users try what their roles forbid, on a job that is not theirs and a table that others are reading."""
        if not (job := self.submit(self.salted("median"))):
            return
        for user, args in [
            ("reader", ["drop", "--table", "trips"]),
            ("reader", ["load", "trips", self.world.folder / "data" / self.world.holders[0] / "trips"]),
            ("stray loader", ["load", "trips", self.world.folder / "data" / self.world.holders[0] / "trips"]),
            ("analyst", ["cancel", job["id"]]),
            ("analyst", ["drain", self.site()]),
        ]:
            self.lab.call(self.site(), *args, profile=self.lab.profile(user), forbidden=user)
        self.collect(job)
        time.sleep(5)

    def twins(self, ask=None, meanwhile=lambda: None):
        """Submits equal jobs, whose work braid may share, and cancels or drops one. The others must not notice."""
        ask = ask or self.salted(self.draw.choice([*STEADY, *HEAVY, "program", "fickle mapper"]))
        site, placement = self.draw.choice([self.site(), None]), self.draw.choice(["priced", "priced,cramped", None])
        with ThreadPoolExecutor() as pool:
            jobs = pool.map(lambda _: self.submit(ask | {"twin": True}, site=site, placement=placement), range(2))
        if not (jobs := [job for job in jobs if job]):
            return
        for job in jobs:
            self.await_pin(job)
        time.sleep(self.draw.uniform(0, 1.5))
        if self.draw.random() < 0.6:
            self.ask("cancel", jobs[0]["id"])
        meanwhile()
        for job in jobs:
            self.collect(job)

    def reload(self):
        """Replaces a small table with one of the same shape, during and between jobs that join it in the same words."""
        loaded = []

        def replace():
            if loaded:
                self.ask("drop", "--table", "rates", lot=loaded.pop())
            loaded.append(self.load("rates", "all", self.draw.choice(self.world.homes())))

        replace()
        while self.shift.open:
            self.twins({"query": "rates"}, replace)
            if self.draw.random() < 0.5:
                self.collect(self.submit({"query": "rates"}))
                replace()

    def change_files(self):
        """Adds a file to an attached folder, and may replace it or take it away."""
        site = self.draw.choice(self.world.attachers)
        name = f"f{next(self.lab.serial)}.{self.draw.choice(['parquet', 'csv'])}"
        lot = self.shelve(site, name)
        time.sleep(self.draw.uniform(2, 8))
        if self.draw.random() < 0.5:
            lot = self.shelve(site, name, old=lot)
            if name.endswith(".csv"):  # Jobs wait for a text file that has shrunk.
                self.ask("attach", "gates", self.world.shelf(site) / "gates", site=site)
            time.sleep(self.draw.uniform(2, 8))
        if self.draw.random() < 0.4:
            began = self.lab.now()
            (self.world.shelf(site) / "gates" / name).unlink()
            self.lab.record("file", began, name=name, lot=None, old=lot)
            self.ask("attach", "gates", self.world.shelf(site) / "gates", site=site)  # Or else jobs wait for its rows.

    def read_files(self):
        if (job := self.submit({"query": "gates"})) and not self.wait(job):
            self.ask("retry", job["id"])
        self.collect(job)

    def replace_output(self):
        ask = self.salted(self.draw.choice(["rollup", "sort", "join"]))
        self.collect(self.submit(ask, name=self.draw.choice(SHARED_NAMES)))

    def read_name(self):
        site, name = self.site(), self.draw.choice(SHARED_NAMES)
        self.lab.get(site, name)
        self.lab.get(site, name, "--last-finished")
        time.sleep(self.draw.uniform(0.3, 1.5))

    def meddle(self):
        """Cancels and retries a job at random instants, often twice at once."""
        name = self.draw.choice([None, None, *SHARED_NAMES])
        ask = self.salted(self.draw.choice([*STEADY, "parcels", "program", "fickle mapper", "fickle reducer"]))
        if not (job := self.submit(ask, name=name)):
            return
        for _ in range(self.draw.randint(1, 3)):
            time.sleep(self.draw.uniform(0, 2))
            verbs = self.draw.choices(["cancel", "retry"], k=self.draw.randint(1, 2))
            self.at_once(*([verb, job["id"], {}] for verb in verbs))
            self.lab.get(self.site(), job["id"])
        if self.draw.random() < 0.5:
            self.ask("retry", job["id"])
        self.collect(job)

    def chain(self):
        """One job reads another's output, which is dropped while it does."""
        ask = self.salted("rollup")
        if not (parent := self.submit(ask)):
            return
        reader = self.submit(ask | {"query": "reader", "parent": parent["name"]})
        if reader and self.wait(parent):
            self.get(parent["id"])
            if any(seen["job"]["state"] != "waiting" for seen in self.ask("status", reader["id"])["got"]):
                self.ask("drop", parent["id"])
        self.collect(reader)

    def feed(self):
        """Loads a partition of a table that jobs are reading, and may drop it again."""
        partition = f"batch={next(self.lab.serial)}"
        site = self.draw.choice([site for site in self.shift.sites if site in (*self.world.holders, NEW_SITE)])
        lot = self.load("feed", partition, site, interrupt=self.draw.random() < 0.3)
        time.sleep(self.draw.uniform(0, 2))
        if self.draw.random() < 0.4:
            self.ask("drop", "--table", "feed", "--partition", partition, partition=partition)
        else:
            self.world.lasting.add(lot)

    def read_feed(self):
        self.collect(self.submit({"query": "feed"}))

    def watch(self):
        """Asks after every job that lasts. Its own client may be busy with another, and would not see it stand still."""
        before = set()
        while self.shift.open:
            listed = self.lab.call(self.site(), "jobs", "--active", what="active jobs")["got"]
            for job in before & (now := {job["id"] for job in listed if job["user"] == "admin"}):
                self.lab.call(self.site(), "status", job, kill_after=3)
            before = now or before
            time.sleep(10)

    def late_logs(self):
        """Submits a day's jobs before its logs. One of them is due before the last site seals."""
        day = next(self.lab.serial)
        ask, partition = {"query": "day", "day": day}, f"day={day}"
        job = self.submit(ask)
        sites = self.draw.sample(self.world.holders, len(self.world.holders))
        for site in sites:
            for _ in range(self.draw.choice([0, 1, 1, 2]) if site != sites[-1] else 1):
                self.load("days", partition, site)
            if site == sites[-1]:
                self.collect(self.submit(ask | {"deadline": True}, "--deadline", "1s"))
                self.load("days", partition, site)
            self.ask("seal", "days", partition, site=site, partition=partition)
        self.load("days", partition, sites[0])
        self.collect(job)


# Each row is one client, and the tasks that it draws from.
CREW = [
    [Client.plain_job, Client.twins, Client.read_files],
    [Client.plain_job, Client.chain],
    [Client.meddle],
    [Client.meddle, Client.replace_output],
    [Client.replace_output, Client.read_feed],
    [Client.read_feed, Client.plain_job, Client.chain],
    [Client.read_name],
    [Client.feed],
    [Client.late_logs],
    [Client.heavy_job, Client.bulk_job, Client.bulk_job],
    [Client.program_job, Client.program_job, Client.read_files],
    [Client.reload],
    [Client.postgres, Client.overstep],
    [Client.change_files],
    [Client.fumble, Client.prompt, Client.read_unconfirmed],
]
