"""The least time in which the links could carry a night, cold or after a day of copying. It knows nothing of braid.

A linear program chooses among all merge trees, relays, reducers and second sites. It foresees the links' rates, and pays nothing
for computing. Rows are as large as in sorted zstd Parquet, and of each group's min or max only the winning value is sent.
It is no strict floor: an engine that shares a shuffle between jobs, codes rows more tightly, or sends them before the night, can beat it.
"""
import itertools
import re
import tempfile
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import ideal
import numpy as np
import sql
from scipy.optimize import brentq, linprog

GOODPUT = .94  # the share of a link's rate that TCP's and TLS's headers leave
LEAST_ROOM = 1e-5  # MB a second, even on a link that is cut, so that the linear program has a solution
SAMPLE = 200_000  # keys
RANGES = 64  # into which a shuffle's keys are divided, to find those that lie mostly at one site
TIGHT = "FORMAT parquet, COMPRESSION zstd, PARQUET_VERSION v2, WRITE_BLOOM_FILTER false, ROW_GROUP_SIZE 4000000"


@dataclass
class Shuffle:
    """Keys that are spread alike over the sites. Sizes are in MB, and a set of sites is an index with a bit for each."""

    plain: np.ndarray  # the partial results of each set of sites, once they are merged
    merged: np.ndarray  # the same without the values that lose a min or max
    output: float = 0

    def held_mb(self) -> np.ndarray:
        return self.plain[1 << np.arange(len(self.plain).bit_length() - 1)]

    def plain_mb(self) -> float:
        """What it sends without relays, if the site with the most rows reduces them and the whole output is copied."""
        return float(self.held_mb().sum() - self.held_mb().max() + self.output)

    def last_load(self, share: float) -> "Shuffle":
        """What is left of it once all but a share of its rows lie at both sites. Keys that recur would make that larger."""
        return Shuffle(self.plain * share, self.merged * share, self.output * share)


def members(sites: int) -> np.ndarray:
    return (np.arange(1 << sites)[:, None] >> np.arange(sites)) & 1


def merged_sizes(held: np.ndarray, shrinks_to: float) -> np.ndarray:
    """Interpolates between each site's size and that of all merged, by a norm: the 1-norm if no key is shared, and the maximum if all are."""
    norms = lambda p: (members(len(held)) @ (held / held.max()) ** p) ** (1 / p) * held.max()
    excess = lambda p: norms(p)[-1] - shrinks_to * held.sum()
    return norms(1 if excess(1) <= 0 else 50 if excess(50) >= 0 else brentq(excess, 1, 50))


def by_home(held: np.ndarray, slabs: np.ndarray, output: float, shrinks_to: float) -> list[Shuffle]:
    """Divides the sites' MB by the site that has most of each stretch of keys. `slabs` has each site's bytes in those stretches."""
    shares = slabs / np.maximum(1, slabs.sum(axis=1, keepdims=True)) if slabs.any() else np.ones((len(held), 1))
    shares[~shares.any(axis=1)] = 1 / shares.shape[1]
    homes = homes_of(shares)
    parts = [part for home in set(homes) if (part := held * shares[:, homes == home].sum(axis=1)).any()]
    return [Shuffle(sizes, sizes, output * part.sum() / held.sum()) for part in parts for sizes in [merged_sizes(part, shrinks_to)]]


def homes_of(shares: np.ndarray) -> np.ndarray:
    """The site that has far more of its own keys in each stretch than the others do, or -1."""
    return np.where(shares.max(axis=0) > 2 * np.median(shares, axis=0), shares.argmax(axis=0), -1)


def parquet_mb(setup: str, queries: Sequence[str]) -> np.ndarray:
    """The size of each query's sorted rows, without that of an empty file. `setup` runs first."""
    with tempfile.TemporaryDirectory() as scratch:
        sql.run(setup + "".join(f"COPY (FROM ({query}) ORDER BY ALL) TO '{n}' ({TIGHT}); COPY (FROM ({query}) LIMIT 1) TO '{n}-bare' ({TIGHT});"
                                for n, query in enumerate(queries)), scratch)
        size = lambda name: Path(scratch, name).stat().st_size
        return np.array([max(1, size(str(n)) - size(f"{n}-bare")) for n in range(len(queries))]) / 1e6


def sizes_by_home(views: Sequence[str], all_views: str, partial: str, stays: bool) -> dict[int, np.ndarray]:
    """Divides a partial result by the site that has most of each range of its first column, or -1 if none has.

    Each part has two rows, which are a Shuffle's `plain` and `merged`.
    """
    sites = len(views)
    extremes = re.findall(r"\b(?:min|max)\(\w+\) AS (\w+)", partial.partition("FROM ")[0])
    with tempfile.TemporaryDirectory() as scratch:
        kept = f"ATTACH '{scratch}/parts.db' AS parts;"
        for n, script in enumerate(views):
            sql.run(f"{script} {kept} CREATE TABLE parts.p{n} AS {partial}", scratch)
        results = [*(f"FROM parts.p{n}" for n in range(sites)), partial]
        plain = parquet_mb(all_views + kept, results)
        lean = parquet_mb(all_views + kept, [f"SELECT * EXCLUDE ({', '.join(extremes)}) FROM ({rows})" for rows in results]) if extremes else plain
        keys = " UNION ALL ".join(f"SELECT #1 AS key, {n} AS site FROM parts.p{n}" for n in range(sites))
        found = sql.run(f"""SET threads = 1; {kept} SELECT site, stretch, count(*) FROM (SELECT site,
            floor(percent_rank() OVER (ORDER BY key) * {RANGES - 1})::INTEGER AS stretch FROM ({keys}) USING SAMPLE {SAMPLE} ROWS (reservoir, 1)) GROUP BY ALL""", scratch)
    counts = np.zeros((sites, RANGES))
    for site, stretch, count in found:
        counts[int(site), int(stretch)] = int(count)
    shares = counts / np.maximum(1, counts.sum(axis=1, keepdims=True))
    homes = homes_of(shares)
    parts = dict(enumerate(np.eye(sites))) if stays else {int(home): shares[:, homes == home].sum(axis=1) for home in set(homes)}

    def sizes(part: np.ndarray) -> np.ndarray:
        whole, rest = (merged_sizes(mb[:-1] * part, mb[-1] / mb[:-1].sum()) for mb in (plain, lean))
        winners = members(sites) @ (plain[:-1] * part) / (plain[:-1] * part).sum()  # each set's share of the winning values
        return np.array([whole, rest + max(0, whole[-1] - rest[-1]) * winners])

    return {home: sizes(part) for home, part in parts.items() if part.any()}


def measure(views: Callable[[str, str | None], str], sites: Sequence[str], query: str, partials: Sequence[str],
            stays: bool = False) -> list[Shuffle]:
    """A job's shuffles. `views(query, site)` defines its tables over one site's rows, or with None over all.

    `partials` are what each site must send, with the key first. The rows of a job that `stays` need not meet at all.
    A job without partials reads rows that lie together already, so it only copies its output.
    """
    [output] = parquet_mb(views(query, None), [query])
    merged: dict[int, np.ndarray] = defaultdict(lambda: np.zeros((2, 1 << len(sites))))
    for partial in partials:
        for home, sizes in sizes_by_home([views(partial, site) for site in sites], views(partial, None), partial, stays).items():
            merged[home] += sizes
    whole = sum(plain[-1] for plain, _ in merged.values())
    return [Shuffle(plain, least, output * (plain[-1] / whole if whole else 1)) for plain, least in list(merged.values()) or [merged[-1]]]


class Trees:
    """Each shuffle's cheapest way to two sites, at a price for each link. This is Dreyfus and Wagner's search for Steiner trees."""

    def __init__(self, shuffles: list[Shuffle], price: np.ndarray) -> None:
        self.size, self.n = np.array([shuffle.merged for shuffle in shuffles]), len(price)
        # A second site that has merged the sites B needs only the others' rows, or else the output.
        outputs = np.array([[shuffle.output] for shuffle in shuffles])
        self.copy = np.where(self.size[:, -1:] > 0, np.minimum(outputs, self.size[:, ::-1]), outputs)
        self.distance, self.next = price * (1 - np.eye(self.n)), np.tile(np.arange(self.n), (self.n, 1))
        for k in range(self.n):
            through = self.distance[:, k, None] + self.distance[k]
            better = through < self.distance * (1 - 1e-9)
            self.distance, self.next = np.where(better, through, self.distance), np.where(better, self.next[:, k, None], self.next)
        shape = 1 << self.n, len(shuffles), self.n
        self.cost, self.merged_at, self.half = np.zeros(shape), np.zeros(shape, int), np.zeros(shape, int)
        for sites in range(1, 1 << self.n):
            self.search(sites)

    def search(self, sites: int) -> None:
        """Finds the cost of having those sites' rows merged at each site, from that of the smaller sets."""
        merged = np.where(np.arange(self.n) == sites.bit_length() - 1, 0, np.full(self.cost.shape[1:], np.inf))
        halves = np.array([half for half in range(1, sites) if half & sites == half and half < sites ^ half], int)
        if len(halves):
            both = self.cost[halves] + self.cost[sites ^ halves]
            merged, self.half[sites] = both.min(axis=0), halves[both.argmin(axis=0)]
        moved = merged[:, :, None] + self.size[:, sites, None, None] * self.distance
        self.cost[sites], self.merged_at[sites] = moved.min(axis=1), moved.argmin(axis=1)

    def load(self, shuffle: int) -> np.ndarray:
        """The MB on each link. The second site merges some sites' rows, and sends them on to the reducer, which merges the rest."""
        load, size, every = np.zeros((self.n, self.n)), self.size[shuffle], (1 << self.n) - 1

        def carry(source: int, to: int, mb: float) -> None:
            while source != to:
                load[source, self.next[source, to]] += mb
                source = self.next[source, to]

        def gather(sites: int, to: int) -> None:
            if sites:
                at = self.merged_at[sites, shuffle, to]
                carry(at, to, size[sites])
                if half := self.half[sites, shuffle, at]:
                    gather(half, at)
                    gather(sites ^ half, at)

        cost = (self.cost[:every, shuffle, :, None] + size[:every, None, None] * self.distance + self.cost[every:0:-1, shuffle, None, :]
                + self.copy[shuffle, :every, None, None] * self.distance.T + np.diag([np.inf] * self.n))
        some, second, reducer = map(int, np.unravel_index(cost.argmin(), cost.shape))
        gather(some, second)
        carry(second, reducer, size[some])
        gather(every ^ some, reducer)
        carry(reducer, second, self.copy[shuffle, some])
        return load


def fullest(shuffles: list[Shuffle], room: np.ndarray, uplinks: dict[int, float]) -> float:
    """The least seconds that the busiest link or uplink needs, at rates in MB a second, by column generation."""
    n = len(room)
    pipes = [*np.eye(n * n), *(way.ravel() for site in uplinks for out in [np.outer(np.eye(n)[site], np.ones(n))] for way in (out, out.T))]
    crosses, rooms = np.array(pipes), np.array([*room.ravel(), *np.repeat(list(uplinks.values()), 2)])
    price, use = 1 / room, np.inf
    columns: list[tuple[int, np.ndarray]] = []
    for _ in range(60):
        loads = list(map(Trees(shuffles, price).load, range(len(shuffles))))
        if sum((load * price).sum() for load in loads) > .99 * use:
            break
        columns += enumerate(loads)
        result = linprog([1] + [0] * len(columns), np.array([-rooms, *(crosses @ load.ravel() for _, load in columns)]).T, np.zeros(len(rooms)),
                         [[0] + [of == shuffle for of, _ in columns] for shuffle in range(len(shuffles))], np.ones(len(shuffles)))
        # The small term keeps bytes off detours over links that are not full.
        use, price = result.fun, (np.maximum(-result.ineqlin.marginals, 0) @ crosses).reshape(n, n) + 1e-4 / room.sum()
    return use


def seconds(scenario: dict, shuffles: list[Shuffle]) -> float:
    """The bound for a night that begins at the scenario's time 0."""
    sites = [site["name"] for site in scenario["sites"]]
    total = sum(shuffle.plain_mb() for shuffle in shuffles)
    large = [shuffle for shuffle in shuffles if shuffle.plain_mb() > total / 2000]

    def log_use(log_horizon: float) -> float:
        horizon = np.exp(log_horizon)
        carried = ideal.capacity(scenario, horizon)
        room = np.array([carried.get(link, 0) for link in itertools.product(sites, sites)]).reshape(len(sites), -1)
        uplinks = {n: site["uplink_mbps"] / 8 for n, site in enumerate(scenario["sites"]) if "uplink_mbps" in site}
        return np.log(fullest(large, room / horizon + LEAST_ROOM, uplinks) / GOODPUT / horizon)

    return float(np.exp(brentq(log_use, np.log(1e-3), np.log(1e6), xtol=.01)))
