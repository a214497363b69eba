"""Draws a run of `warehouse` from its seed: the data, each night's jobs, the links and the faults."""
import itertools
import math
import random
import statistics
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import bound
import warehouse_jobs as jobs
import yaml
from days import LIFTED_MBPS, side_by_side
from make import SITES
from make_days import swinging
from warehouse_data import CORES, NAMES, Data
from warehouse_oracle import Answers, Rows

DARK_FROM, DARK_UNTIL = 21.5, 22  # hours of the last day. Links have their real rates from the first of them
MIDDAY_HOURS = [*range(1, 20), 22.5, 23, 23.5]  # not near the dark half hour, when a query can only wait
MIDDAYS = list(map(jobs.midday, range(len(MIDDAY_HOURS))))
FAULT_AT_S, FAULT_FOR_S = 4, 15  # from when the last log was due, so that even a short night meets it
SWING_EVERY_S, SWING_FOR_S = 10, 1200
LEAST_MBPS, SPREAD = .5, 12  # the slowest link that the lab holds to its rate; the fastest link over the slowest
SLOWEST_MEGABITS = 20  # about what the slowest link carries of a cold night at scale 1, which is a first guess at the rates
EARLIER_QUESTIONS = 2  # on each earlier night
BATCH, MOST_QUESTIONS = 12, 96  # new questions are measured so many at a time


@dataclass
class Options:
    seed: int
    scale: float
    new: float  # the share of a cold night's bytes that is new or edited on the last night
    earlier: int  # nights before that one
    links_s: float  # the links are scaled so that a cold night's plain partial results need about this long
    speed: float  # multiplies the links' rates after that
    hour_s: float
    lift: float  # until DARK_FROM, links are this many times faster and hours as many times shorter
    earlier_day_s: float
    lump: int  # the last day's first 20 hours come this many at a time, or with 0 as each file is due
    lesser: int  # how many medium and small jobs there are


class Plan:
    """A new plan has only what the lab needs in order to start. `fill` does the slow part meanwhile."""

    def __init__(self, root: Path, options: Options) -> None:
        self.root, self.options, self.last = root, options, options.earlier + 1
        self.data = Data(root, options.seed, options.scale, self.last)
        self.data.write_small_tables()
        self.recurring = jobs.recurring(options.seed, options.lesser)

        rng = self.rng("faults")
        self.nodes = {name: max(2, math.ceil(slots / 3)) for name, slots, _ in SITES}
        self.dark, self.killed, large = rng.choice(NAMES), rng.choice(NAMES), rng.choice(NAMES[:2])
        self.failing = f"{large}/{rng.randrange(self.nodes[large])}"

        rng, pairs = self.rng("links"), list(itertools.combinations(NAMES, 2))
        self.relative = dict(zip(pairs, rng.sample([SPREAD ** (n / (len(pairs) - 1)) for n in range(len(pairs))], len(pairs))))
        self.waves = {pair: (rng.uniform(40, 100), rng.uniform(0, math.pi)) for pair in pairs}
        self.rtt_ms = {pair: rng.randrange(30, 250) for pair in pairs}
        self.slowest = min(pairs, key=self.relative.__getitem__)
        self.slowest_mbps = SLOWEST_MEGABITS * options.scale / options.links_s
        (root / "scenario.yaml").write_text(yaml.safe_dump(self.scenario(self.lifted)))

    def fill(self) -> None:
        """Writes the files, measures the jobs on them, and from that chooses the last night's new work and the links' rates."""
        options = self.options
        self.data.plan(options.lump)
        self.data.write_files()
        self.rows = Rows(self.data)
        self.shuffles = self.measure(self.recurring + self.questions(self.last, range(BATCH if options.new else 0)))
        self.nights = {night: self.recurring + self.questions(night, range(EARLIER_QUESTIONS if options.new else 0)) for night in range(1, self.last)}
        self.nights[self.last], self.changed = self.last_night()
        self.new_share = self.megabytes(self.changed) / self.megabytes({model.name for model in self.nights[self.last]})
        for _ in range(2):  # so that every seed's cold night takes about as long
            self.slowest_mbps *= self.bound(is_plain=True) / options.links_s
        self.slowest_mbps *= options.speed
        self.bound_s = self.bound()

    def rng(self, purpose: str) -> random.Random:
        return random.Random(f"{purpose} {self.options.seed}")

    def measure(self, models: list[jobs.Model]) -> dict[str, list[bound.Shuffle]]:
        read = [model for model in self.recurring if any(other.reads(model.name) for other in self.recurring)]
        return dict(zip((model.name for model in models), side_by_side(lambda model: self.rows.shuffles(model, read), models, CORES)))

    def megabytes(self, names: set[str]) -> float:
        return sum(shuffle.plain_mb() for name in sorted(names) for shuffle in self.shuffles[name])

    def questions(self, night: int, numbers: range) -> list[jobs.Model]:
        return [jobs.question(f"new_{night}_{n}", self.rng(f"question {night} {n}")) for n in numbers]

    def last_night(self) -> tuple[list[jobs.Model], set[str]]:
        """Up to half of the changed bytes are edits and what they feed. New questions are drawn until they make up the rest."""
        share, rng, weights = self.options.new, self.rng("edits"), {model.name: self.megabytes({model.name}) for model in self.recurring}
        usual = sum(weights.values())
        edits, changed = jobs.choose_edits(self.recurring, weights, usual * share / (2 - share), rng) if share else (set(), set())
        lacking = (share * usual - self.megabytes(changed)) / (1 - share) if share < 1 else usual
        models = [jobs.edited(model, rng) if model.name in edits else model for model in self.recurring]
        for start in range(0, MOST_QUESTIONS, BATCH):
            if lacking < .01 * usual:
                break
            drawn = self.questions(self.last, range(start, start + BATCH))
            self.shuffles |= self.measure([model for model in drawn if model.name not in self.shuffles])
            for model in drawn:
                if (size := self.megabytes({model.name})) <= lacking + .005 * usual and lacking > 0:
                    models, changed, lacking = [*models, model], changed | {model.name}, lacking - size
        return models, changed

    def answers(self) -> list[Answers]:
        found = [Answers(self.rows, night, models + MIDDAYS * (night == self.last)) for night, models in self.nights.items()]
        for answers in found:
            answers.play()
        return found

    def rate(self, pair: tuple[str, str], at: float = 0) -> float:
        """A link's real rate, at so many seconds after the last log is due."""
        return swinging(max(LEAST_MBPS, self.slowest_mbps * self.relative[pair]), *self.waves[pair], at)

    def bound(self, is_plain: bool = False) -> float:
        events = [{"at": f"{at}s", **event} for at, event in self.swings(0)]
        shuffles = [replace(shuffle, merged=shuffle.plain) if is_plain else shuffle
                    for model in self.nights[self.last] for shuffle in self.shuffles[model.name]]
        return bound.seconds(self.scenario(self.rate) | {"events": events}, shuffles)

    def lifted(self, pair: tuple[str, str]) -> float:
        """Before the real rates begin, a link is steady at a multiple of its mean."""
        return min(LIFTED_MBPS, round(self.options.lift * statistics.mean(self.rate(pair, at) for at in range(SWING_FOR_S)), 2))

    def scenario(self, mbps: Callable[[tuple[str, str]], float]) -> dict:
        return {"sites": [{"name": name, "nodes": self.nodes[name], "cores": math.ceil(slots / self.nodes[name])} for name, slots, _ in SITES],
                "links": [{"between": list(pair), "mbps": mbps(pair), "rtt_ms": rtt_ms} for pair, rtt_ms in self.rtt_ms.items()]}

    def swings(self, since: float) -> list[tuple[float, dict]]:
        """Each link's rate at `since` and then every ten seconds. Time 0 is when the last log is due."""
        return [(at, {"link": list(pair), "mbps": self.rate(pair, at)}) for n, pair in enumerate(self.relative)
                for at in [since, *range(n % SWING_EVERY_S - SWING_FOR_S, SWING_FOR_S, SWING_EVERY_S)] if at >= since]

    def events(self) -> list[tuple[float, dict]]:
        """What happens to the cluster on the last day and night, in order."""
        since, hour_s = (DARK_FROM - 24) * self.options.hour_s, self.options.hour_s
        faults = [(since, {"cut": self.dark, "for": f"{(DARK_UNTIL - DARK_FROM) * hour_s}s"}), (FAULT_AT_S, {"kill": self.failing, "for": f"{FAULT_FOR_S}s"})]
        return sorted(faults + self.swings(since), key=lambda event: event[0])

    def seconds(self, night: int, hour: float) -> float:
        """When an hour of a night's day comes, in seconds from the day's start."""
        if night < self.last:
            return hour / 24 * self.options.earlier_day_s
        return (min(hour, DARK_FROM) / self.options.lift + max(0, hour - DARK_FROM)) * self.options.hour_s
