"""Makes braid copy files and then find the copies surplus, while the check watches the disks.

A node, and then a site, stays away until its files have been copied elsewhere. Just before it returns, half of its
copies rot, so that a deletion which trusts a file's name leaves too few sound ones.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import disks
from joiners import flip_a_byte

ABSENCE = 25  # Seconds: the policy's wait, a change of lead, and time to copy.
LAST_MOMENT = 4  # Seconds before the return.
TABLES = ("trips", "trucks", "tolls", "scans", "crates")  # No load of these is ever dropped.


class Watch:
    def __init__(self, client, nemesis, patience):
        self.client, self.nemesis, self.patience = client, nemesis, patience
        self.lab, self.world = client.lab, client.world

    def prepare(self):
        """Makes an output whose manifest is a file and one that a job will read, and lists the files that must stay."""
        client = self.client
        self.archive = client.submit(client.salted("long manifest"))
        self.parent = client.submit({"query": "rollup", "salt": 1000})
        for job in (self.archive, self.parent):
            if not job or not client.wait(job) or client.get(job["id"])["exit"] != 0:
                return False
        history = self.lab.history()
        attempts = {job.id: job.seen("finished")[0]["attempt"] for job in history.kept()}
        self.parts = {f"{attempts[job.id]}/{part}" for job in history.kept() for part in job.parts or []}
        self.read = attempts[self.parent["id"]]
        # All of these owners' files: a manifest or a list has a name that no client is told.
        self.owners = {load["id"] for table in TABLES for load in client.ask("loads", table)["got"]}
        self.owners.add(attempts[self.archive["id"]])
        return True

    def look(self):
        """Two censuses: of the watched files, and of the sound ones. A copy counts if either of two walks found it,
        since one walk could miss a file that was copied behind it and deleted ahead of it."""
        named, sound = ({node: set() for node in self.world.nodes()} for _ in range(2))
        for node in 2 * self.world.nodes():
            for path in self.lab.stored(node):
                if (file := f"{path.parent.name}/{path.name}") in self.parts or path.parent.name in self.owners:
                    with contextlib.suppress(FileNotFoundError):
                        if self.lab.is_sound(path):
                            sound[node].add(file)
                        named[node].add(file)
        return [{node: sorted(files) for node, files in census.items()} for census in (named, sound)]

    def absent_node(self, site):
        named, _ = self.look()
        node = max(self.world.nodes(site), key=lambda node: sum(file.startswith("load") for file in named[node]))
        self.absence(self.nemesis.make("kill node", ABSENCE, node))

    def dark_site(self):
        sites = self.client.get(self.archive["id"])["got"][0]["parts"][0]["sites"]
        site = self.client.draw.choice([site for site in sites if site in self.world.sites])
        self.absence(self.nemesis.make("kill site", ABSENCE, site))

    def absence(self, fault):
        lab, began = self.lab, self.lab.now()
        self.nemesis.inject(fault, absence=True)
        time.sleep(max(0, began + ABSENCE - LAST_MOMENT - lab.now()))
        surplus = {file for file, _ in disks.surplus(self.look()[1])}
        rotted = self.rot(fault.nodes, surplus)
        self.client.shift.give_up = began + ABSENCE + self.patience
        looks, since = [], lab.now()
        with ThreadPoolExecutor(1) as pool:
            readers = pool.submit(self.use, began + ABSENCE)
            while True:
                named, sound = self.look()
                if sound not in looks[-1:]:
                    looks.append(sound)
                settled = readers.done() and not any(disks.surplus(named))
                if settled or lab.now() > self.client.shift.give_up:
                    break
                time.sleep(0.2)
        readers.result()
        lab.record("surplus", since, kind=fault.kind, files=len(surplus), rotted=len(rotted), looks=looks, disks=named)
        for path in rotted:  # Rot that braid had no cause to find must not excuse anything when a site is wiped.
            with contextlib.suppress(FileNotFoundError):
                if not lab.is_sound(path):
                    flip_a_byte(path)

    def rot(self, nodes, files):
        """Only an unguarded run rots the output that a job will read."""
        files = [file for file in sorted(files) if "unguarded" in self.world.extras or not file.startswith(self.read)]
        chosen = [file for file in files if self.client.draw.random() < 0.5]
        rotted = []
        for path in (self.lab.data(node) / "store" / "kept" / file for node in nodes for file in chosen):
            if path.exists() and self.lab.is_sound(path):
                flip_a_byte(path)
                rotted.append(path)
        return rotted

    def use(self, at):
        time.sleep(max(0, at - self.lab.now()))
        client = self.client
        client.collect(client.submit({"query": "reader", "salt": 1000, "parent": self.parent["name"]}))
        client.get(self.archive["id"])
