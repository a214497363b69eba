"""Plays one seed: a siege, rounds of faults, healing, and the loss of a site for good."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import disks
from clients import CREW, ENDED, Client, Shift
from faults import Nemesis
from history import History
from lab import POLICY, Lab
from world import World

PATIENCE = 90  # Seconds that braid may take over any one thing that it owes.
CRASH = re.compile(r"^(?:panic: |fatal error: |.*a node died).*", re.MULTILINE)


def play(braid, seed, folder, faults, only):
    world = World(seed, folder / "world")
    world.write()
    with Lab(braid, world, folder) as lab:
        run = Run(lab)
        try:
            run.storm(faults, only)
            for step in (run.heal, run.lose_site, run.drop_everything):
                if not run.history().all("gave up"):
                    step()
        finally:
            run.nemesis.wires.close()
        for log in lab.root.glob("logs/**/*.log"):
            for line in CRASH.findall(log.read_text(errors="replace")):
                lab.record("crash", lab.now(), log=str(log.relative_to(lab.root)), error=line)


class Run:
    def __init__(self, lab):
        self.lab, self.world = lab, lab.world
        self.shift = Shift(self.world.sites)
        self.client = Client(lab, self.shift, "main")
        self.nemesis = Nemesis(lab)

    def renew_patience(self):
        self.shift.give_up = self.lab.now() + PATIENCE

    def history(self):
        return History(list(self.lab.entries))

    def storm(self, faults, only):
        self.renew_patience()
        self.client.ask("policy", *(f"--{name}={seconds}s" for name, seconds in POLICY.items()))
        self.client.prepare_tables()
        self.shift.give_up = float("inf")
        with ThreadPoolExecutor(len(CREW)) as pool:
            crew = [pool.submit(Client(self.lab, self.shift, i).work, *tasks) for i, tasks in enumerate(CREW)]
            try:
                time.sleep(self.client.draw.uniform(1, 3))
                self.siege()
                self.nemesis.rounds(faults - 2, only)
            finally:
                self.shift.open = False
                self.renew_patience()
            self.lab.record("healed", self.lab.now())
            for client in crew:
                client.result()

    def siege(self):
        """Holds one fault until a job that was submitted under it has finished."""
        fault, query = self.nemesis.siege()
        shift = Shift(site for site in self.world.sites if [site] != fault.targets)
        shift.give_up = self.lab.now() + PATIENCE
        client = Client(self.lab, shift, "siege")

        def run_job():
            job = client.submit(client.salted(query))
            return bool(job) and client.wait(job)

        is_link = len(fault.targets) == 2
        fault.seconds = None if is_link else fault.seconds
        began = self.lab.now()
        self.nemesis.inject(fault)
        with ThreadPoolExecutor(1) as pool:
            job = pool.submit(run_job)
            while not job.done():
                self.nemesis.send(fault)
                time.sleep(0.7)
        self.lab.record("siege", began, kind=fault.kind, finished=job.result())
        if is_link:
            mbps = self.world.links[tuple(sorted(fault.targets))]["mbps"]
            self.lab.command("event", f"link: [{', '.join(fault.targets)}], mbps: {mbps}")
        else:
            time.sleep(fault.seconds - 1.5)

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
        self.renew_patience()
        self.client.insist(
            lambda: self.lab.call(self.client.site(), "jobs", "--limit", 0),
            lambda reply: reply["exit"] == 0 and all(job["state"] in ENDED for job in reply["got"]),
        )
        self.renew_patience()
        self.read_all()
        self.await_disks("healed", self.world.nodes(), disks.short_of_copies)
        self.renew_patience()
        self.client.insist(
            lambda: self.lab.record("voters", self.lab.now(), whole=self.nemesis.ledger_is_whole()),
            lambda entry: entry["whole"],
        )

    def lose_site(self):
        """Wipes a site straight after a success. It stays away, or comes back empty."""
        draw = self.client.draw
        site, seconds = self.client.site(), draw.choice([None, 2])
        spoilt = {
            node: [name for name, ok in self.lab.soundness(node).items() if not ok] for node in self.world.nodes()
        }
        self.renew_patience()
        job = self.client.submit(self.client.salted("sort"), site=draw.choice([site, None]))
        if job:
            self.client.wait(job)
        self.nemesis.inject(self.nemesis.make("wipe site", seconds, site), last=True, spoilt=spoilt)
        self.shift.sites.remove(site)
        self.survivors = [node for node in self.world.nodes() if seconds or not node.startswith(site)]
        self.renew_patience()
        self.read_all()
        if site in self.world.holders:
            ask = {"query": "rollup", "salt": 0, "lost": site, "deadline": not seconds}
            if job := self.client.submit(ask, *([] if seconds else ["--deadline", "3s"])):
                self.client.wait(job)
                self.client.get(job["id"])
        self.await_disks("site lost", self.survivors, disks.outputs_short_of_copies)

    def drop_everything(self):
        self.renew_patience()
        jobs = self.client.ask("jobs", "--limit", 0)["got"]
        drops = [[job["id"]] for job in jobs if job["state"] == "finished" and not job["reason"]]
        drops += [["--table", table] for table in ("trips", "trucks", "tolls", "feed", "days")]
        with ThreadPoolExecutor(6) as pool:
            list(pool.map(lambda args: self.client.ask("drop", *args), drops))
        self.await_disks("all dropped", self.survivors, disks.leftovers, under="**")
