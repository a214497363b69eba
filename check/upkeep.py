"""The operator, who changes the cluster's members while the clients work and the faults fall."""

import contextlib
import itertools
import math
import re
import time
from concurrent.futures import ThreadPoolExecutor

import disks
import heirs
from clients import Client
from faults import Fault
from history import PATIENCE
from joiners import Joiner
from world import NEW_SITE


class Operator(Client):
    def __init__(self, lab, shift, nemesis):
        super().__init__(lab, shift, "operator")
        self.nemesis, self.ports, self.may_begin = nemesis, itertools.count(21000), True
        self.given_until = -math.inf

    def patience_ends(self):
        return max(self.shift.give_up, self.given_until)

    @contextlib.contextmanager
    def own_time(self):
        """Gives the operator back the time in which the check keeps a removal waiting. Other clients are served meanwhile, and gain none."""
        began, ends = self.lab.now(), self.patience_ends()
        yield
        spent = self.lab.record("own time", began)["ended"] - began
        self.given_until = min(ends + spent, self.lab.now() + PATIENCE)

    def carry_out(self):
        for change in self.world.changes:
            time.sleep(self.draw.uniform(0.5, 3))
            if self.may_begin and self.shift.open:
                self.shift.give_up = max(self.shift.give_up, self.lab.now() + PATIENCE)
                getattr(self, change.replace(" ", "_"))()

    def dispensable(self):
        """All nodes but one signer, without which nothing could join."""
        return [node for node in self.world.nodes() if node != f"{self.world.landlord}/0"]

    def add_node(self):
        self.join(self.site())

    def add_site(self):
        for _ in range(self.draw.randint(1, 2)):
            self.join(NEW_SITE)

    def replace_voter(self):
        node = self.draw.choice(
            [node for node in self.dispensable() if node in self.nemesis.voters] or self.dispensable()
        )
        if self.join(site := node.split("/")[0]) and len(self.world.nodes(site)) > 1:
            self.retire(node, [node])

    def retire_node(self):
        if spare := [node for node in self.dispensable() if len(self.world.nodes(node.split("/")[0])) > 1]:
            self.retire(node := self.draw.choice(spare), [node])

    def retire_site(self):
        site = self.world.retiree
        heir = self.draw.choice([holder for holder in self.world.holders if holder != site])
        if len(self.world.sites) > 3:
            if "heir-replace" in self.world.extras and self.draw.random() < 0.5:
                self.think_again(site, heir)
            with ThreadPoolExecutor(1) as pool:
                self.retiring = True
                ambush = pool.submit(self.nemesis.ambush, site, heir, lambda: self.retiring)
                try:
                    if self.retire(site, self.world.nodes(site), "--to", heir):
                        self.world.heirs[site] = heir
                finally:
                    self.retiring = False
            ambush.result()

    def think_again(self, site, heir):
        """Drains a site, and takes that back."""
        for flags in (["--to", heir], ["--undo"]):
            self.insist(lambda flags=flags: self.lab.call(self.site(), "drain", site, *flags, kill_after=10), done)
        heirs.repeat_after_undo(self, site)
        self.shift.give_up = max(self.shift.give_up, self.lab.now() + PATIENCE)

    def join(self, site):
        name, host = f"{site}/j{(port := next(self.ports))}", self.world.host(site)
        folder, address = self.lab.data(name).parent, f"{self.nemesis.wires.hosts[host]}:{port}"

        def invite_and_join():
            invite = self.ask("invite", site)
            if invite["exit"] != 0:
                return invite
            (line,) = invite["got"]
            args = ["join", line["address"], "--token", line["token"], "--name", name, "--address", address]
            args += ["--config", folder / "node.yaml", "--data", folder / "data", "--slots", 2]
            return self.lab.record("join", self.lab.now(), **self.lab.run(host, args, 15), node=name)

        folder.mkdir(parents=True)
        if self.insist(invite_and_join, lambda reply: reply["exit"] == 0)["exit"] != 0:
            return False
        self.lab.configure(name)
        self.lab.introduce(site, address)
        with self.nemesis.harm:
            self.lab.joiners[name] = Joiner(self.lab, name, self.nemesis.wires.networks[host])
            self.world.change(joined=[name])
        self.insist(
            lambda: self.lab.call(self.site(), "nodes"),
            lambda reply: any(node["name"] == name and node["alive"] for node in reply["got"]),
        )
        self.shift.sites = list(self.world.sites)
        return True

    def retire(self, name, nodes, *flags):
        """Drains and removes. Outages fall at any time, but a disk is destroyed during the removal only if asked for."""
        extras = self.world.extras
        troubles = ["rot before the drain", "rot after the drain"] * ("rot-before-removal" in extras)
        troubles += 2 * ["stop"] * ("stopped-removal" in extras and nodes == [name])
        trouble = self.draw.choice(troubles) if troubles else None
        may_wipe, named = "wipe-during-removal" in extras, {}
        with self.nemesis.harm:
            self.world.leaving = set(nodes)
            if trouble == "stop":
                self.stop_with_a_last_copy(name)
            elif trouble == "rot before the drain":
                with self.own_time():
                    named = self.rot_the_others(nodes)
        while self.lab.now() < self.patience_ends():
            self.insist(lambda: self.lab.call(self.site(), "drain", name, *flags, kill_after=10), done)
            with self.nemesis.harm:
                with self.own_time():
                    if trouble == "rot after the drain":
                        named = self.rot_the_others(nodes)
                        trouble = None
                    if not extras & {"unguarded", "rot-before-removal"} and self.hold_the_last_sound_copy(nodes):
                        break
                    wipe = self.nemesis.wipe_beside(nodes) if may_wipe else None
                    may_wipe &= not wipe
                    began, before = self.lab.now(), self.lab.sound_files(self.world.nodes())
                    manifests = [named, self.ask_again(named, before)]
                if done(self.remove(name, nodes, wipe)):
                    self.world.change(left=nodes)
                    with self.own_time():
                        looks = {"before": before, "after": self.lab.sound_files(self.world.nodes())}
                    looks["manifests"] = manifests
                    self.lab.record("removal", began, name=name, wiped=wipe and wipe.nodes[0], **looks)
                    self.shift.sites = list(self.world.sites)
                    self.lab.bury(nodes)
                    return True
            time.sleep(0.5)
        else:
            self.lab.record("gave up", self.lab.now(), error=f"{name} could not be removed")
        self.insist(lambda: self.lab.call(self.site(), "drain", name, "--undo"), done)
        self.world.leaving = set()
        return False

    def rot_the_others(self, nodes):
        """Returns what the manifests said of these nodes' files before any copy was spoilt."""
        named = self.lab.manifests(set().union(*self.lab.census(nodes).values()))
        self.nemesis.rot_the_others(nodes)
        return named

    def ask_again(self, named, sound):
        """Asks only about parts whose second sound copy was one that had been given up, since rot may be found meanwhile."""
        sites = {file: set(counts) for file, counts in disks.copies(sound).items() if file in named}
        files = {file for file, at in sites.items() if at - set(named[file]) and len(at & set(named[file])) < 2}
        return self.lab.manifests(files) if files else {}

    def remove(self, name, nodes, wipe):
        with ThreadPoolExecutor(1) as pool:
            call = pool.submit(self.ask, "remove", name, nodes=nodes)
            if wipe:
                time.sleep(self.nemesis.draw.uniform(0, 1.5))
                self.nemesis.inject(wipe)
                time.sleep(wipe.seconds)
        # A site owes the files of loads that were killed or refused there. The operator takes the refusal's advice.
        for table in re.findall(r"`braid forgo (\w+)`", call.result()["error"]):
            self.lab.call(name, "forgo", table, what="forgo for a removal")
        return call.result()

    def stop_with_a_last_copy(self, node):
        """The site loads while this node alone is up. The node then stops, and is away as its drain begins."""
        site = node.split("/")[0]
        if site in self.world.holders:
            peers = [peer for peer in self.world.nodes(site) if peer != node]
            self.nemesis.inject(Fault("kill node", peers, peers, [], 15))
            self.load("feed", f"batch={next(self.lab.serial)}", site)
        self.nemesis.inject(self.nemesis.make("kill node", 30, node))
        self.shift.give_up = max(self.shift.give_up, self.lab.now() + 30 + PATIENCE)

    def hold_the_last_sound_copy(self, nodes):
        """Whether the check has corrupted the other copies of a file. Braid cannot know until it reads them."""
        files = {node: self.lab.soundness(node) for node in self.world.nodes()}
        mine = {name for node in nodes for name, sound in files[node].items() if sound}
        others = [(node, name, sound) for node in files if node not in nodes for name, sound in files[node].items()]
        return bool(mine & {name for _, name, sound in others if not sound} - {n for _, n, sound in others if sound})


def done(reply):
    return reply["exit"] == 0
