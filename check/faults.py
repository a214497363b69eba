"""Draws faults, injects them with `braid lab event`, and records the proof that each landed."""

import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from ailments import AILMENTS, PASSING
from joiners import flip_a_byte, flip_each_once
from probe import Wires, all_reach, member_parents
from world import NEW_SITE

WEIGHTS = {
    "kill node": 5, "pause node": 4, "wipe node": 5, "rewind node": 5, "corrupt node": 5,
    "kill site": 2, "pause site": 2, "cut site": 3, "wipe site": 3, "rewind site": 3, "corrupt site": 3,
    "cut link": 3, "cut one way": 3, "slow link": 3, "kill all": 1,
}  # fmt: skip
DESTRUCTIVE = ("wipe", "rewind", "corrupt")
EXCLUSIVE = (*DESTRUCTIVE, *AILMENTS)  # No two of these fall together, and none while the members change.


@dataclass
class Fault:
    kind: str
    targets: list  # As `lab event` names them: nodes or sites, or a link's two ends.
    nodes: list
    links: list  # Directed.
    seconds: float | None
    files: tuple = ()  # The only ones to corrupt.

    @property
    def verb(self):
        return self.kind.split()[0]


class Nemesis:
    def __init__(self, lab):
        self.lab, self.world = lab, lab.world
        self.draw = random.Random(f"faults {lab.world.seed}")
        listed = lab.call(self.world.holders[0], "nodes")["got"]
        self.addresses = {node["name"]: node["address"] for node in listed}
        self.harm = threading.Lock()  # Held while a disk is destroyed, and while the members change.
        self.spoilt_seats = set()  # Members with a flipped bit. They may fail at any time, until they are replaced.
        self.lost_log_seats = set()  # Members of sites' logs whose disks have been wiped or rewound.
        self.untried = [kind for extra, kinds in PASSING.items() if extra in self.world.extras for kind in kinds]
        self.weights = WEIGHTS | dict.fromkeys(self.untried, 3)
        self.survey()
        self.wires = Wires(
            {node.split("/")[0]: pid for node, pid in lab.pids(self.world.nodes()).items()},
            {node["name"].split("/")[0]: node["address"].split(":")[0] for node in listed},
        )
        self.landed = 0
        self.last_harm = 0  # When data was last destroyed, by the clock of the files.

    def make(self, kind, seconds, target=None):
        sites = list(self.world.sites)
        networks = [site for site in sites if site in self.wires.networks]
        if kind == "kill all":
            return Fault(kind, sites, self.world.nodes(), [], seconds)
        if kind.endswith("node"):
            node = target or self.draw.choice((nodes := self.world.nodes()) + [n for n in self.leads if n in nodes])
            return Fault(kind, [node], [node], [], seconds)
        site = target or self.draw.choice(networks if kind == "cut site" else sites)
        if kind == "cut site":
            links = [link for link in itertools.permutations(networks, 2) if site in link]
            return Fault(kind, [site], [], links, seconds)
        if kind.endswith("site"):
            return Fault(kind, [site], self.world.nodes(site), [], seconds)
        ends = target or self.draw.sample(networks, 2)
        return Fault(kind, ends, [], [tuple(ends), tuple(reversed(ends))], seconds)

    def events(self, fault):
        lasting = f", for: {fault.seconds}s" if fault.seconds else ""
        if fault.files or fault.verb in AILMENTS:
            return []
        if fault.verb == "corrupt":
            return [f"corrupt: {node}" for node in fault.nodes if node not in self.lab.joiners]
        rate = {"cut link": "0", "cut one way": "0, one_way: true", "slow link": "1"}.get(fault.kind)
        if rate:
            return [f"link: [{', '.join(fault.targets)}], mbps: {rate}{lasting}"]
        # The lab must not wipe a node that it believes is down, so where the check may have taken one over, it names each.
        targets = fault.nodes if self.world.extras and fault.nodes else fault.targets
        known = [target for target in targets if target not in self.lab.joiners and target != NEW_SITE]
        return [f"{fault.verb}: {target}{lasting}" for target in known]

    def send(self, fault):
        joiners = [self.lab.joiners[node] for node in fault.nodes if node in self.lab.joiners]
        with ThreadPoolExecutor() as pool:
            blows = [pool.submit(self.lab.command, "event", event) for event in self.events(fault)]
            blows += [pool.submit(joiner.suffer, fault.verb, fault.seconds) for joiner in joiners]
        for blow in blows:
            blow.result()

    def inject(self, fault, **notes):
        began = self.lab.now()
        strike = self.strike_links if fault.links else self.corrupt if fault.verb == "corrupt" else self.strike_nodes
        if fault.verb in ("wipe", "rewind"):
            notes["logs_lost"] = self.logs_lost_with(fault.nodes)
        landed, proof = strike(fault)
        if fault.verb in DESTRUCTIVE:
            self.last_harm = time.time()
        self.record(fault, began, landed, proof, **notes)

    @contextlib.contextmanager
    def ailing(self, fault):
        began = self.lab.now()
        with AILMENTS[fault.verb](self, fault) as proof:
            yield
        self.record(fault, began, landed := all(proof.values()), proof)
        self.untried = [kind for kind in self.untried if kind != fault.kind or not landed]

    def record(self, fault, began, landed, proof, **notes):
        self.landed += landed
        self.lab.record(
            "fault", began, kind=fault.kind, sent=self.events(fault), nodes=fault.nodes, landed=landed, proof=proof,
            links=fault.links, seconds=fault.seconds, **notes,
        )  # fmt: skip

    def strike_nodes(self, fault):
        pids = self.lab.pids(fault.nodes)
        markers = [self.lab.data(node) / "marker" for node in fault.nodes if fault.verb in DESTRUCTIVE]
        for marker in markers:
            marker.touch()
        self.send(fault)
        proof = {"pids": pids, "stopped or gone": all_reach(pids.values(), "T" if fault.verb == "pause" else "X")}
        landed = len(pids) == len(fault.nodes) and proof["stopped or gone"]
        if markers:
            proof["new file is gone"] = not any(marker.exists() for marker in markers)
            proof["old store is there"] = any((marker.parent / "store").exists() for marker in markers)
            landed &= proof["new file is gone"] and proof["old store is there"] == (fault.verb == "rewind")
        return landed, proof

    def corrupt(self, fault):
        before = {node: self.lab.soundness(node) for node in fault.nodes}
        flip_each_once(fault.files)
        if not fault.files:
            self.send(fault)
        spoilt = sum(
            before[node].get(name, False) and not sound
            for node in fault.nodes
            for name, sound in self.lab.soundness(node).items()
        )
        return spoilt > 0, {"files that no longer match their hash": spoilt}

    def strike_links(self, fault):
        if fault.verb == "slow":
            before = self.wires.mbps(*fault.targets)
            self.send(fault)
            after = self.wires.mbps(*fault.targets)
            return after is not None and after < 1.5, {"mbps before": before, "mbps after": after}
        before = self.wires.passing(fault.links)
        self.send(fault)
        after = self.wires.passing(fault.links)
        spared = fault.links[1:] if fault.kind == "cut one way" else []
        return before == fault.links and after == spared, {"passed before": before, "passed after": after}

    def survey(self):
        """Finds the leads, and the voters that are beyond doubt: listed, running, and voters by their own disk."""
        reply = self.lab.call(self.draw.choice(list(self.world.sites)), "nodes", kill_after=2)
        self.leads = [node["name"] for node in reply["got"] if "lead" in node["duties"]]
        listed = [node["name"] for node in reply["got"] if "voter" in node["duties"]]
        members = member_parents()
        self.voters = {node for node, pid in self.lab.pids(listed).items() if pid in members and self.lab.votes(node)}
        self.voters -= {node for node, seat in self.spoilt_seats if self.lab.seat(node) == seat}
        lost = sum("lost-voter" in node["duties"] for node in reply["got"])
        self.seats = max(self.world.seats(), len(listed) + lost)

    def ledger_outlives(self, nodes):
        return 2 * len(self.voters - set(nodes)) > self.seats

    def logs_lost_with(self, nodes: list[str]) -> list[str]:
        """Notes that these nodes' disks are about to go, and lists the sites that then lack most voters of their logs."""
        lost = []
        for site in sorted({node.split("/")[0] for node in nodes}):
            files = {node: file for node in self.world.nodes(site) if (file := self.lab.seat_file(node, "site-log"))}
            self.lost_log_seats |= {files[node]["Seat"] for node in files.keys() & set(nodes)}
            roll = max((file["Roll"] for file in files.values()), key=lambda roll: (roll["Era"], roll["Index"]), default={"Members": []})
            voters = {seat["Seat"] for seat in roll["Members"] if not seat["Learner"]}
            if not voters or 2 * len(voters & self.lost_log_seats) > len(voters):
                lost.append(site)
        return lost

    def logs_are_whole(self) -> bool:
        """Whether each site's log has the voters that docs/ledger.md promises, by their own disks."""
        sites = [self.world.nodes(site) for site in self.world.sites]
        return all(sum(self.lab.votes(node, "site-log") for node in nodes) >= min(len(nodes), 3) for nodes in sites)

    def ledger_is_whole(self):
        self.survey()
        sites = [self.world.nodes(site) for site in self.world.sites]
        return len(self.voters) == self.world.seats() and all(map(self.ledger_outlives, sites))

    def is_survivable(self, fault, moving=()):
        """Whether braid promises to survive the loss of these disks, after the losses so far.

        Most voters of the ledger must keep theirs. Input needs a sound copy on another node. So does output from before the last
        loss, which may have taken its other copy. Newer output gets no such mercy: it must be on two sites.
        A node that is leaving may be the heir: braid must then not let it go before it has passed its files on.
        Nor does input that is just `moving` here from a draining site need a copy nearby: braid has the one there.
        """
        if fault.verb == "flip":
            return fault.nodes[0] in self.voters and self.ledger_outlives([*fault.nodes, *self.world.leaving])
        if fault.verb in AILMENTS:
            return True
        if any(set(self.world.nodes(site)) <= set(fault.nodes) for site in self.world.holders):
            return False
        if fault.verb != "corrupt" and not self.ledger_outlives([*fault.nodes, *self.world.leaving]):
            return False
        if fault.verb == "rewind" and self.lab.joiners.keys() & set(fault.nodes):
            return False  # It had no disk at time 0.
        files = self.dispensable(fault.nodes, moving)
        return all(files.values()) and (bool(files) or fault.verb != "corrupt")

    def dispensable(self, nodes, moving=()):
        """For each file of these nodes, whether braid must be able to do without it."""
        others, files = [node for node in self.world.nodes() if node not in nodes], {}
        sound = {node: {name for name, ok in self.lab.soundness(node).items() if ok} for node in others}
        for site, path in [(node.split("/")[0], path) for node in nodes for path in self.lab.stored(node)]:
            is_input = path.parent.name.startswith("load")
            # These loads never move, so a file of theirs that another site has too is a list that every site keeps.
            is_mirrored = path.parent.name.rsplit("-", 1)[0] == self.world.mirrored
            heirs = [node for node in others if not is_input or is_mirrored or node.startswith(site)]
            with contextlib.suppress(FileNotFoundError):
                is_old = path.stat().st_mtime <= self.last_harm
                needs_heir = is_old or (is_input and path.name not in moving)
                files[path] = not needs_heir or any(path.name in sound[node] for node in heirs)
        return files

    def draw_round(self, only, may_harm):
        """Two to four faults on different nodes and links. At most one destroys data, and it comes first."""
        faults, size = [], self.draw.randint(2, 4)
        for tries in range(60):
            wanted = may_harm and not faults and tries < 6
            kinds = [kind for kind in self.weights if kind.startswith(EXCLUSIVE) == wanted and only in kind]
            if not kinds:
                continue
            (kind,) = self.draw.choices(kinds, [30 if kind in self.untried else self.weights[kind] for kind in kinds])
            # Some outlast the five seconds after which braid replaces a member of the ledger.
            seconds = self.draw.uniform(6, 9) if self.draw.random() < 0.1 else self.draw.uniform(1.5, 3.5)
            seconds += 8 * kind.startswith(("misread", "misdate"))  # Time for a scrub or an expiry to act on it.
            fault = self.make(kind, round(seconds, 1))
            taken = {thing for other in faults for thing in other.nodes + other.links}
            if taken.isdisjoint(fault.nodes + fault.links) and (not wanted or self.is_survivable(fault)):
                faults.append(fault)
            if len(faults) == size:
                break
        if not faults and may_harm and only in "corrupt node":
            # After much rot, every node has some file's last sound copy. Its other files can still rot.
            node = self.draw.choice(self.world.nodes())
            if files := tuple(path for path, may_go in self.dispensable([node]).items() if may_go):
                faults.append(Fault("corrupt files", [node], [node], [], None, files))
        return faults

    def rounds(self, count, only, is_busy):
        """Plays rounds until that many faults have landed, and up to twice as many while the operator is busy."""

        def play(fault, delay):
            time.sleep(delay)
            if fault.verb in AILMENTS:
                with self.ailing(fault):
                    time.sleep(fault.seconds)
            else:
                self.inject(fault)
                time.sleep(0 if fault.verb == "corrupt" else fault.seconds - 0.3)

        goal = self.landed + count
        for _ in range(3 * count):
            if self.landed >= goal + count * bool(is_busy() or self.untried):
                return
            time.sleep(self.draw.uniform(1, 2.5) if not only else 0.2)
            with contextlib.ExitStack() as harm, ThreadPoolExecutor() as pool:
                if may_harm := self.harm.acquire(timeout=2):
                    harm.callback(self.harm.release)
                self.survey()
                faults = self.draw_round(only, may_harm)
                if not any(fault.verb in EXCLUSIVE for fault in faults):
                    harm.close()
                list(pool.map(play, faults, [0, *(self.draw.uniform(0, 1) for _ in faults)]))

    def ambush(self, site, heir, is_draining):
        """Destroys a disk of a draining site's heir, each time that more input has arrived on it."""
        seen = set()
        while is_draining():
            time.sleep(0.1)
            theirs = {path.name for node in self.world.nodes(site) for path in self.lab.stored(node, "kept/load*")}
            node = self.draw.choice(self.world.nodes(heir))
            moved = theirs & {path.name for path in self.lab.stored(node, "kept/load*")}
            if moved <= seen or not self.harm.acquire(blocking=False):
                continue
            try:
                seen |= moved
                time.sleep(self.draw.choice([0, self.draw.uniform(0, 3)]))
                self.survey()
                sound = {name for node in self.world.nodes(site) for name, ok in self.lab.soundness(node).items() if ok}
                fault = self.make(self.draw.choice(["corrupt node", "wipe node"]), 2, node)
                if self.is_survivable(fault, sound):
                    self.inject(fault, ambush=True)
                    time.sleep(0 if fault.verb == "corrupt" else fault.seconds)
            finally:
                self.harm.release()

    def rot_the_others(self, nodes):
        """Spoils half of the files that these nodes are about to take away: on the rest of their site, or at another.
        The caller holds `harm`."""
        lab, site = self.lab, nodes[0].split("/")[0]
        peers = [node for node in self.world.nodes(site) if node not in nodes]
        others = peers or self.world.nodes(self.draw.choice([other for other in self.world.sites if other != site]))

        def theirs():
            return {file for files in lab.sound_files(nodes).values() for file in files}

        chosen = {file for file in sorted(theirs()) if (peers or file[:4] != "load") and self.draw.random() < 0.5}
        paths = {
            lab.data(node) / "store" / "kept" / file: file
            for node, files in lab.sound_files(others).items() for file in files if file in chosen
        }  # fmt: skip
        if paths:
            self.inject(Fault("corrupt files", others, others, [], None, tuple(paths)))
            time.sleep(1)
        left = theirs()  # Braid may have been deleting a copy as surplus, on the word of one that was then still sound.
        for path in (path for path, file in paths.items() if file not in left):
            with contextlib.suppress(FileNotFoundError):
                if not lab.is_sound(path):
                    flip_a_byte(path)

    def wipe_beside(self, nodes):
        """Draws the loss of a disk that braid must survive whether or not these nodes have just left, if there is one.
        The caller holds `harm`."""
        self.survey()
        staying = [node for node in self.world.nodes() if node not in nodes]
        for node in self.draw.sample(staying, len(staying)):
            has_peer = len(set(self.world.nodes(node.split("/")[0])) - set(nodes)) > 1
            if has_peer and self.ledger_outlives([node, *nodes]):
                files = self.dispensable([node, *nodes])
                if all(may_go for path, may_go in files.items() if path.is_relative_to(self.lab.data(node))):
                    return self.make("wipe node", 2, node)
        return None

    def siege(self):
        """Draws a fault that must stop no job, and the query that can run while it lasts."""
        choices = [(kind, None, "join") for kind in ("cut link", "cut one way")]
        spare = [node for node in self.leads if self.world.sites[node.split("/")[0]] > 1]
        if spare:
            choices += [(kind, self.draw.choice(spare), "join") for kind in ("kill node", "pause node")]
        site = self.draw.choice([site for site in self.world.sites if site != self.world.toll_site])
        choices += [(kind, site, "tolls") for kind in ("kill site", "pause site", "cut site")]
        kind, target, query = self.draw.choice(choices)
        return self.make(kind, 3, target), query

    def detour(self):
        """Draws a cut between two sites that hold input, and a blow to a node that may relay around it."""
        ends = self.draw.sample(self.world.holders, 2)
        relays = [node for node in self.world.nodes() if node.split("/")[0] not in ends]
        blow = self.make(self.draw.choice(["kill node", "pause node"]), 2, self.draw.choice(relays))
        return self.make("cut link", None, ends), blow
