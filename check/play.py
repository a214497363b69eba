"""Plays one seed: sieges, rounds of faults, lone jobs, healing, surplus copies, and the loss of a site for good."""

import contextlib
import functools
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import ailments
import archive
import asking
import balances
import debts
import disks
import errands
import folds
import followers
import gateways
import heirs
import intern
import lake
import loaders
import meters
import mishaps
import modeller
import nights
import pair
import residents
import restarts
import rollbacks
import scorers
import shippers
import steward
import tickets
import writers
from clients import BULK, CREW, ENDED, Client, Shift
from faults import Nemesis
from history import PATIENCE
from lab import POLICY, Lab
from proofs import audited_reads
from reach import traces
from streams import FOLLOWED
from surplus import Watch
from upkeep import Operator, done
from world import World

LONG_CUT = 80  # Seconds: time for a drop, and then for a download to use up its default patience.
AMBUSH = 100  # Seconds in which faults fall only as a compaction begins, or as gateways share a link.
# For each of the further requests that has a client of its own: what it needs first, and its task.
REQUESTS = {
    "folders": (nights.prepare, nights.night),
    "failed-loads": (mishaps.prepare, mishaps.spoil),
    "heir-replace": (heirs.prepare, heirs.correct),
}
CRASH = re.compile(r"^(?:panic: |fatal error: |.*a node died|.*(?:driver|lead) panicked).*", re.MULTILINE)


def play(braid, seed, folder, faults, only, long_cut, must_heal, extras, earlier):
    world = World(seed, folder / "world", extras)
    world.write()
    own = shutil.copy(earlier or braid, folder / "braid") if earlier or "folds" in extras else braid  # It will be replaced.
    with Lab(own, world, folder) as lab, contextlib.ExitStack() as watchers:
        restart_configured(lab)
        if "residency" in extras:
            watchers.enter_context(residents.searching(lab))
        run = Run(lab, must_heal)
        try:
            if extras & {"hung-disk", "full-disk"}:
                ailments.give_own_disk(run.nemesis, world.patient)
            if "two-sites" in extras:
                run.storm_of_two(faults, only)
                steps = [run.solos, run.cut_power, run.heal, run.lose_one_of_two]
            elif "alone" in extras:
                if earlier:
                    run.set_policy()
                    run.only_with("shippers", rollbacks.upgrade, run.nemesis, run.renew_patience, braid)
                run.storm_of_shippers(faults, only)
                steps = [run.strike_shippers, run.heal, run.restore if "restore" in extras else run.drop_shipped]
            else:
                run.storm(faults, only, long_cut)
                steps = [run.solos, run.cut_power, run.ask_first, run.read_slices, run.delete_alone]
                steps += [run.strike_shippers, run.darken_region, run.heal, run.correct_at_heirs]
                steps += [run.make_surplus, run.lose_site, run.drop_everything]
            for step in steps:
                if not run.history().all("gave up"):
                    step()
        finally:
            run.nemesis.wires.close()
        logs = {log: log.read_text(errors="replace") for log in lab.root.glob("logs/**/*.log")}
        for log, text in logs.items():
            for line in CRASH.findall(text):
                lab.record("crash", lab.now(), log=str(log.relative_to(lab.root)), error=line)
        for path, attempts in traces(logs).items():
            lab.record("trace", lab.now(), path=path, attempts=sorted(attempts))
        lab.record("folded", lab.now(), count=sum(text.count(folds.FOLDED) for text in logs.values()))
        lab.record("moves", lab.now(), jobs=balances.moves(list(logs.values())))
        lab.record("audit log", lab.now(), reads=audited_reads(logs))


def restart_configured(lab):
    for node in lab.world.nodes():
        lab.configure(node)
    for site in lab.world.sites:
        lab.command("event", f"kill: {site}, for: 0.1s")
    shift = Shift(lab.world.sites)
    shift.give_up = lab.now() + PATIENCE
    await_all_nodes(Client(lab, shift, "main"))


def await_all_nodes(client):
    lab = client.lab
    client.insist(
        lambda: lab.call(lab.world.holders[0], "nodes"),
        lambda reply: sum(node["alive"] for node in reply["got"]) == len(lab.world.nodes()),
    )


class Run:
    def __init__(self, lab, must_heal):
        self.lab, self.world, self.history, self.must_heal = lab, lab.world, lab.history, must_heal
        self.shift = Shift(self.world.sites)
        self.client = Client(lab, self.shift, "main")
        self.nemesis = Nemesis(lab)

    def renew_patience(self):
        self.shift.give_up = self.lab.now() + PATIENCE

    def set_policy(self):
        self.renew_patience()
        self.client.ask("policy", *(f"--{name}={seconds}s" for name, seconds in POLICY.items()))

    def storm(self, faults, only, long_cut):
        self.set_policy()
        self.client.prepare_tables()
        loaders.prepare(self.client)
        archive.prepare(Client(self.lab, self.shift, "archive"))
        modeller.prepare(Client(self.lab, self.shift, "modeller"))
        lake.prepare(Client(self.lab, self.shift, "lake"))
        everyone = CREW + loaders.CREW + intern.CREW + archive.CREW + modeller.CREW
        everyone += [[lake.read, loaders.seal_after_failure]]
        for extra in sorted(self.world.extras & REQUESTS.keys()):
            prepare, task = REQUESTS[extra]
            self.renew_patience()
            prepare(Client(self.lab, self.shift, len(everyone)))  # It has the name of the client that carries on.
            everyone += [[task]]
        if "slices" in self.world.extras:
            meters.prepare(Client(self.lab, self.shift, "meters"), self.renew_patience)
            meters.warm_up(Client(self.lab, self.shift, "calm meters"), self.renew_patience)
        everyone += steward.crew(self.world) + [[Client.watch]] * ("watch" in self.world.extras)
        everyone += [[meters.night]] * ("slices" in self.world.extras) + errands.CREW * ("small-jobs" in self.world.extras)
        self.only_with("small-jobs", errands.run)  # On busy links, no job need go the short way.
        everyone += self.prepare_writers()
        self.only_with("deletes", writers.define, tickets.CREATE)
        self.only_with("residency", residents.prepare, self.renew_patience)
        everyone += tickets.CREW * ("deletes" in self.world.extras) + residents.CREW * ("residency" in self.world.extras)
        self.only_with("shippers", shippers.prepare, self.renew_patience)
        everyone += shippers.CREW * ("shippers" in self.world.extras)
        with self.under_load(everyone) as pool:
            time.sleep(self.client.draw.uniform(1, 3))
            self.siege(*self.nemesis.siege())
            cut, blow = self.nemesis.detour()
            self.siege(cut, "sort", blow, ["priced", "priced,cramped", "hash"])
            if long_cut:
                self.long_cut()
            if "failed-loads" in self.world.extras:
                mishaps.cut_off(Client(self.lab, self.shift, "cut off"), self.nemesis)
            for extra in sorted(self.world.extras & ailments.LASTING.keys()):
                self.sick_siege(self.nemesis.make(ailments.LASTING[extra], None, self.world.patient))
            operator = self.operator = Operator(self.lab, self.shift, self.nemesis)
            changes = pool.submit(operator.carry_out)
            self.nemesis.rounds(faults - 2, only, lambda: not changes.done())
            self.renew_patience()
            operator.may_begin = bool(self.world.extras)  # Such a run is there for what those changes meet.
            changes.result()  # The load stays on: a drain must end while jobs go on.

    def storm_of_two(self, faults, only):
        self.set_policy()
        self.client.load("feed", "batch=0", self.world.holders[0])
        modeller.prepare(Client(self.lab, self.shift, "modeller"))
        with self.under_load(pair.CREW + steward.crew(self.world) + self.prepare_writers()):
            self.nemesis.rounds(faults, only, lambda: False)

    def storm_of_shippers(self, faults, only):
        self.set_policy()
        self.only_with("shippers", shippers.prepare, self.renew_patience)
        hours = folds.HOURS if "folds" in self.world.extras else 0
        self.only_with("python", scorers.prepare)
        self.only_with("compactions", balances.prepare)
        self.only_with("gateways", gateways.prepare, self.renew_patience)
        crews = {"shippers": shippers.CREW, "folds": folds.CREW, "followers": followers.CREW, "rejects": [[shippers.count_rejects]], "python": scorers.CREW}
        crews |= {"compactions": balances.CREW, "gateways": gateways.CREW}
        with self.under_load([tasks for extra, crew in crews.items() if extra in self.world.extras for tasks in crew]):
            for _ in range(hours):
                self.nemesis.rounds(faults // hours, only, lambda: False)
                folds.pass_an_hour(self.lab, self.nemesis)
                folds.ambush(self.lab, self.nemesis)
            self.nemesis.rounds(faults // (hours or 1), only, lambda: False)
            for extra, ambush in {"compactions": balances.ambush, "gateways": gateways.ambush}.items():
                if extra in self.world.extras:
                    ambush(self.lab, self.nemesis, AMBUSH)

    def strike_shippers(self):
        self.only_with("dark-loads", await_all_nodes)
        self.only_with("dark-loads", shippers.load_in_the_dark, self.nemesis)
        self.only_with("shippers", shippers.cut_power, self.nemesis, self.renew_patience)

    def restore(self):
        """Nothing is dropped afterwards, since a restored cluster deletes no files for a day."""
        self.only_with("restore", rollbacks.restore, self.nemesis, self.renew_patience)

    def drop_shipped(self):
        for function in scorers.FUNCTIONS:
            self.only_with("python", writers.define, f"DROP FUNCTION {function}")
        self.only_with("python", Client.ask, "environment", "remove", "default")
        for table in balances.TABLES:
            self.only_with("compactions", writers.define, f"DROP TABLE {table}")
        self.only_with("shippers", shippers.drop)
        for table in ("trips", "trucks", "tolls", "scans", FOLLOWED, gateways.TABLE):  # The lab has loaded the first four.
            self.client.ask("drop", "--table", table)
        self.await_disks("all dropped", self.world.nodes(), disks.leftovers, under="**")

    def prepare_writers(self):
        self.only_with("writers", writers.define, writers.CREATE)
        self.only_with("writers", writers.one_of_each)
        return writers.CREW * ("writers" in self.world.extras)

    def only_with(self, extra, task, *args):
        """Runs a task of one of the further requests, if this run has that."""
        if extra not in self.world.extras:
            return None
        self.renew_patience()
        return task(Client(self.lab, self.shift, f"{extra} {task.__name__}"), *args)

    @contextlib.contextmanager
    def under_load(self, everyone):
        self.shift.give_up = float("inf")
        with ThreadPoolExecutor(len(everyone) + 1) as pool:
            crew = [pool.submit(Client(self.lab, self.shift, i).work, *tasks) for i, tasks in enumerate(everyone)]
            try:
                yield pool
            finally:
                self.shift.open = False
                self.renew_patience()
            self.lab.record("healed", self.lab.now())
            for client in crew:
                client.result()

    def siege(self, fault, query, blow=None, placements=(None,)):
        """Holds one fault until the jobs that were submitted under it have finished. A short blow may fall meanwhile."""
        shift = Shift(site for site in self.world.sites if [site] != fault.targets)
        shift.give_up = self.lab.now() + PATIENCE
        client = Client(self.lab, shift, f"siege {query}")

        def run_job(placement):
            job = client.submit(client.salted(query), placement=placement)
            return job if job and client.wait(job) else None

        is_link = len(fault.targets) == 2
        fault.seconds = None if is_link else fault.seconds
        began = self.lab.now()
        self.nemesis.inject(fault)
        with ThreadPoolExecutor() as pool:
            runs = [pool.submit(run_job, placement) for placement in placements]
            if blow:
                time.sleep(client.draw.uniform(0.5, 3))
                self.nemesis.inject(blow)
            while not all(run.done() for run in runs):
                self.nemesis.send(fault)
                time.sleep(0.7)
        jobs = [run.result() for run in runs]
        self.lab.record("siege", began, kind=fault.kind, links=fault.links, finished=all(jobs))
        for job in filter(None, jobs):
            self.lab.explain(client.site(), job["id"])
        if is_link:
            mbps = self.world.links[tuple(sorted(fault.targets))]["mbps"]
            self.lab.command("event", f"link: [{', '.join(fault.targets)}], mbps: {mbps}")
        else:
            time.sleep(fault.seconds - 1.5)

    def sick_siege(self, fault):
        """One node is ill until three jobs that need its site have finished, as they would if it were dead."""
        shift = Shift(self.world.sites)
        client = Client(self.lab, shift, fault.kind)
        self.await_node(*fault.nodes)
        began = self.lab.now()

        def run_job(query):
            job = client.submit(client.salted(query))
            return job and client.wait(job)

        with self.nemesis.ailing(fault), ThreadPoolExecutor() as pool:
            shift.give_up = self.lab.now() + PATIENCE
            finished = all(list(pool.map(run_job, ["join", "sort", "rollup"])))
        self.lab.record("siege", began, kind=fault.kind, links=[], finished=finished)

    def await_node(self, node):
        """The last fault may have restarted it. A node that meets a sick disk as it starts just exits, and tries nothing."""
        shift, site = Shift([node.split("/")[0]]), node.split("/")[0]
        shift.give_up = self.lab.now() + PATIENCE
        profile = self.lab.profile_of_node(site, self.nemesis.addresses[node])
        Client(self.lab, shift, node).insist(lambda: self.lab.call(site, "nodes", profile=profile), done)

    def long_cut(self):
        """Cuts off a site that holds an output, drops the output elsewhere, and asks that site for it in every way."""
        shift = Shift(self.world.sites)
        shift.give_up = self.lab.now() + PATIENCE
        client = Client(self.lab, shift, "long cut")
        job = client.submit(client.salted("median"), placement="single")
        if not job or not client.wait(job) or (get := client.get(job["id"]))["exit"] != 0:
            return
        site = client.draw.choice(sorted(set.intersection(*(set(part["sites"]) for part in get["got"][0]["parts"]))))
        time.sleep(3)  # Its member of the ledger must have heard of the output.
        shift.sites.remove(site)
        shift.give_up = until = self.lab.now() + LONG_CUT
        self.nemesis.inject(self.nemesis.make("cut site", LONG_CUT, site))
        client.ask("drop", job["id"])
        fetch = functools.partial(self.lab.get, site, what="fetch", patience=60)
        with ThreadPoolExecutor() as pool:
            reads = [
                pool.submit(fetch, job["name"]),
                pool.submit(fetch, job["id"]),
                pool.submit(fetch, job["id"], "--unconfirmed", owed_until=until),
                pool.submit(fetch, job["name"], "--unconfirmed", owed_until=until),
            ]
        for read in reads:
            read.result()
        time.sleep(max(0, until - self.lab.now()))

    def solos(self):
        """Strikes a node early in a large job that is alone, since only such a job sends while sites still map."""
        draw = self.client.draw
        for query in BULK:
            self.renew_patience()
            if job := self.client.submit(self.client.salted(query), placement="priced,cramped"):
                time.sleep(draw.uniform(0, 1.5))
                self.nemesis.inject(self.nemesis.make(draw.choice(["kill node", "kill node", "pause node"]), 1))
                self.client.collect(job)

    def correct_at_heirs(self):
        for heir in self.world.heirs.values() if "heir-replace" in self.world.extras else []:
            self.renew_patience()
            heirs.correct(Client(self.lab, self.shift, "heir"), heir)

    def lose_one_of_two(self):
        pair.lose_one(self.client, self.nemesis, self.renew_patience)

    def cut_power(self):
        restarts.cut_power(Client(self.lab, self.shift, "power"), self.nemesis, self.renew_patience)

    def ask_first(self):
        asking.strike_verdicts(Client(self.lab, self.shift, "asking"), self.nemesis, self.renew_patience)

    def read_slices(self):
        if "slices" in self.world.extras:
            meters.strike_readers(Client(self.lab, self.shift, "lone meters"), self.nemesis, self.renew_patience)

    def delete_alone(self):
        self.only_with("deletes", tickets.one_of_each, self.nemesis, self.renew_patience)

    def darken_region(self):
        for _ in range(3):  # A kill counts only with proof that all its nodes were running, and have gone.
            if not self.history().all("fault", region=True, landed=True):
                self.only_with("residency", await_all_nodes)
                self.only_with("residency", residents.darken, self.nemesis, self.renew_patience)

    def await_disks(self, when, nodes, complaints, under="kept/*"):
        """Records the disks as soon as there is nothing to complain of, or when patience is over."""
        began = self.lab.now()
        while any(complaints(self.history(), found := self.lab.census(nodes, under))):
            if self.lab.now() > began + PATIENCE:
                break
            time.sleep(0.5)
        self.lab.record("disks", began, when=when, disks=found)

    def read_all(self):
        history = self.history()
        kept = [job.id for job in history.kept() if not history.is_doomed(job)]
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(self.client.get, kept))

    def heal(self):
        self.only_with("followers", followers.audit, self.renew_patience)
        self.renew_patience()
        self.client.insist(
            lambda: self.lab.call(self.client.site(), "jobs", "--limit", 0),
            lambda reply: reply["exit"] == 0 and all(job["state"] in ENDED for job in reply["got"]),
        )
        self.renew_patience()
        self.read_all()
        self.only_with("writers", writers.audit)
        self.only_with("deletes", tickets.audit)
        self.only_with("residency", residents.audit)
        self.only_with("shippers", shippers.audit)
        self.only_with("rejects", shippers.count_rejects)
        self.only_with("compactions", balances.audit)
        self.await_disks("healed", self.world.nodes(), disks.short_of_copies)
        if "two-sites" not in self.world.extras:
            self.await_voters()

    def await_voters(self):
        self.renew_patience()
        self.client.insist(
            lambda: self.lab.record("voters", self.lab.now(), whole=self.nemesis.ledger_is_whole() and self.nemesis.logs_are_whole()),
            lambda entry: entry["whole"],
        )

    def make_surplus(self):
        """Input can have a surplus copy only at a site of four nodes, so one is grown to that."""
        self.renew_patience()
        site = max(self.world.homes(), key=self.world.sites.get)
        for _ in range(4 - self.world.sites[site]):
            self.operator.join(site)
            self.renew_patience()
        self.await_voters()
        self.renew_patience()
        watch = Watch(Client(self.lab, self.shift, "surplus"), self.nemesis, PATIENCE)
        if not watch.prepare():
            self.lab.record("gave up", self.lab.now(), error="the outputs that were to be watched could not be made")
            return
        watch.absent_node(site)
        self.await_voters()
        watch.dark_site()
        if "unguarded" not in self.world.extras:  # A site that was only dark must not leave the ledger any weaker.
            self.await_voters()
        self.await_disks("surplus gone", self.world.nodes(), disks.short_of_copies)

    def lose_site(self):
        """Wipes a site straight after a success. It stays away, or comes back empty."""
        draw = self.client.draw
        site, seconds = self.client.site(), draw.choice([None, 2])
        if self.must_heal:
            site, seconds = draw.choice(self.world.holders), 2
        restricted = self.only_with("residency", residents.publish)
        spoilt = self.lab.spoilt()
        self.renew_patience()
        job = self.client.submit(self.client.salted("sort"), site=draw.choice([site, None]))
        if job:
            self.client.wait(job)
        self.nemesis.inject(self.nemesis.make("wipe site", seconds, site), last=True, spoilt=spoilt)
        self.shift.sites.remove(site)
        self.survivors = [node for node in self.world.nodes() if seconds or not node.startswith(site)]
        self.renew_patience()
        if seconds:
            if site in self.world.holders:
                debts.demand_wait(self.client, site)
            debts.forgo_lost_log(self.client, site)
        self.read_all()
        history = self.history()
        if not any(history.is_doomed(job) for _, job in history.table_states[-1].tables.values()):
            modeller.read_all(Client(self.lab, self.shift, "survivor"))
        job = None
        if site in self.world.holders:
            ask = {"query": "rollup", "salt": 0, "lost": site, "deadline": not seconds}
            if job := self.client.submit(ask, *([] if seconds else ["--deadline", "3s"])):
                self.client.wait(job)
                self.client.get(job["id"])
        self.only_with("writers", writers.audit)
        self.only_with("deletes", tickets.audit)
        self.only_with("residency", residents.read_after_loss, restricted)
        self.await_disks("site lost", self.survivors, disks.outputs_short_of_copies)
        if not seconds:
            self.give_up_site(site)
        elif job:
            self.renew_patience()
            blow = self.nemesis.make("kill node", 2, draw.choice(self.world.nodes(site)))
            loaders.heal(self.client, site, job, lambda: self.nemesis.inject(blow))
            self.renew_patience()
            archive.heal(self.client, site)

    def give_up_site(self, site):
        """Removes a lost site by force. Later jobs must answer without its rows, and with all others."""
        self.renew_patience()
        self.client.insist(lambda: self.lab.call(self.client.site(), "remove", site, "--force"), done)
        gone = [site, *(retiree for retiree, heir in self.world.heirs.items() if heir == site)]
        if set(self.world.holders) - {site} and (
            job := self.client.submit(self.client.salted("rollup") | {"without": gone})
        ):
            self.client.wait(job)
            self.client.get(job["id"])

    def drop_everything(self):
        self.only_with("writers", writers.define, f"DROP TABLE {writers.TABLE}")
        self.only_with("deletes", writers.define, f"DROP TABLE {tickets.TABLE}")
        self.only_with("residency", writers.define, "DROP TABLE cards")
        self.only_with("shippers", shippers.drop)
        self.renew_patience()
        modeller.drop_all(Client(self.lab, self.shift, "last"))
        if "folders" in self.world.extras:
            nights.drop(self.client)
        jobs = self.client.ask("jobs", "--limit", 0)["got"]
        drops = [[job["id"]] for job in jobs if job["state"] == "finished" and not (job["reason"] or job["table"])]
        tables = ("trips", "trucks", "tolls", "scans", "rates", "feed", "days", "books", "daily", "crates", "aging")
        drops += [["--table", table] for table in (*tables, "tallies", "cargo", "stock", "meters", "drivers")]
        for site in self.world.attachers:
            self.client.ask("detach", "gates", "--site", site)
        self.client.ask("detach", "lake", "--site", self.world.attachers[0])
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda args: self.client.ask("drop", *args), drops))
        self.await_disks("all dropped", self.survivors, disks.leftovers, under="**")
