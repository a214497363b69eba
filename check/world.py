"""A seed's cluster and data: the scenario folder, and the files that are loaded later."""

import itertools
import json
import random
from collections import Counter
from pathlib import Path

import duckdb

from marks import MARK

SITES = ["bern", "lima", "oslo", "pune", "suva"]
NEW_SITE = "kyiv"
TRUCKS = 30_000
CHANGES = ["add node", "add site", "replace voter", "retire node", "retire site"]

# Each table's columns, made from a row's unique id. A third of all trips have one truck.
COLUMNS = {
    "trips": f"""id,
        CASE WHEN hash(id, 1) % 3 = 0 THEN 7 WHEN hash(id, 1) % 97 > 0 THEN (hash(id, 2) % {TRUCKS})::INT END AS truck,
        'depot-' || hash(id, 3) % 40 AS depot,
        CASE WHEN hash(id, 4) % 20 > 0 THEN (hash(id, 5) % 900000 / 100)::DECIMAL(9, 2) END AS kg,
        hash(id, 6) % 1000 / 7 AS km,
        md5(id::TEXT) AS note""",
    "trucks": "id::INT AS truck, (hash(id, 7) % 900)::INT AS fleet, md5('plate' || id) AS plate",
    "tolls": "(hash(id, 8) % 900)::INT AS fleet, (hash(id, 9) % 5000)::INT AS cents, md5('gate' || id % 9000) AS gate",
    "scans": """id, (hash(id, 1) % 60000)::INT AS parcel, (hash(id, 2) % 1000)::INT AS units,
        repeat('-', 100) || id % 50 AS label""",
    "rates": "(id // 1000000)::INT AS lot, (id % 1000000)::INT AS class, (hash(id, 1) % 1000)::INT AS cents",
    "meters": """(id // 1000000)::INT AS lot, (hash(id) % 300000)::INT AS meter, md5(id::TEXT) AS tag,
        (hash(id, 1) % 1000)::INT AS units""",
    # An email is long and compresses well, so that braid's pieces hold it as zstd, which marks.py can search.
    "drivers": f"""id::INT AS truck, (id % 7)::INT AS tier,
        '{MARK}' || md5(id::TEXT) || '{MARK}@' || repeat('freight.', 8) AS email""",
    "lot": "(id // 1000000)::INT AS lot, md5('tag' || hash(id) % 3000) AS tag, (hash(id, 1) % 1000)::INT AS units",
}


def write_rows(path, kind, ids):
    path.parent.mkdir(parents=True, exist_ok=True)
    with duckdb.connect(config={"threads": 1}) as db:
        rows = f"range({ids.start}, {ids.stop}, {ids.step}) AS ids(id)"
        db.execute(f"COPY (SELECT {COLUMNS[kind]} FROM {rows}) TO '{path}'")


class World:
    """Three to five sites of one to three nodes. In most worlds, one site holds no input."""

    def __init__(self, seed, folder, extras=frozenset()):
        self.seed, self.folder, self.extras = seed, Path(folder), extras
        draw = random.Random(f"world {seed}")
        sizes = {site: draw.choice([1, 2, 2, 3, 3]) for site in SITES[: draw.randint(3, 5)]}
        if "two-sites" in extras:
            sizes = dict(list(sizes.items())[:2])
        if extras and max(sizes.values()) == 1:
            sizes[SITES[0]] = 3  # Only such a site can do without a sick node.
        if "gateways" in extras:
            sizes = dict.fromkeys(SITES[:3], 3)
        self.members = [f"{site}/{i}" for site, size in sizes.items() for i in range(size)]
        self.holders = sorted(draw.sample(list(self.sites), len(self.sites) - (draw.random() < 0.6)))
        self.toll_site = draw.choice(self.holders)
        self.trips = {site: draw.randint(8_000, 40_000) for site in self.holders}
        self.links = {
            pair: {"mbps": draw.choice([300] if "gateways" in extras else [100] if "python" in extras else [8, 15, 40, 100]), "rtt_ms": draw.choice([10, 40, 80, 160])}
            for pair in itertools.combinations(self.sites, 2)
        }
        # In splits. One site has far more than the rest, which have mapped long before it has.
        self.scans = {site: draw.randint(1, 3) for site in self.holders}
        self.scans[draw.choice(self.holders)] = draw.choice([8, 12, 24])
        self.retiree, self.landlord = draw.sample(list(self.sites), 2)
        if extras and self.retiree not in self.holders:  # Its heir must have something to inherit.
            self.retiree, self.landlord = self.landlord, self.retiree
        staying = [site for site in self.holders if site != self.retiree]
        self.attachers = draw.sample(staying, min(2, len(staying)))
        self.changes = draw.sample(CHANGES, len(CHANGES))
        if len(sizes) == 3:  # Three sites must stay.
            self.changes.remove("add site")
            self.changes.insert(draw.randint(0, self.changes.index("retire site")), "add site")
        self.patient = draw.choice([node for node in self.members if sizes[node.split("/")[0]] > 1] or [None])
        # The region has a site with input. The site that retires, and the one that joins, are outside it.
        others = [site for site in sizes if site not in (self.retiree, *staying[:1])]
        self.region = sorted(staying[:1] + draw.sample(others, min(len(others), draw.choice([1, 2]))))
        self.barred_output = {}  # What a user made of the restricted table before losing the right to read it.
        self.leaving, self.heirs = set(), {}
        self.abandoned = []  # The site, table and partition of each load that was killed and not repeated.
        self.lasting = set()  # The lots that no client will drop or replace, so that any may load them again.
        self.models = []  # The last names of the table that is changed in SQL.
        self.mirrored = None  # How the ids begin of the loads that have a list at every site.

    @property
    def sites(self):
        """Each site's number of nodes, now."""
        return dict(Counter(node.split("/")[0] for node in self.members))

    def nodes(self, site=None):
        return [node for node in self.members if site in (None, node.split("/")[0])]

    def change(self, joined=(), left=()):
        self.members, self.leaving = [node for node in [*self.members, *joined] if node not in left], set()
        self.holders = [site for site in self.holders if site in self.sites]

    def homes(self):
        """The sites with input that are not to be retired."""
        return [site for site in self.holders if site != self.retiree]

    def host(self, site):
        """The site in whose network a site lies. One that joins has no network of its own."""
        return self.landlord if site == NEW_SITE else site

    def seats(self, without=()):
        """How many voters docs/ledger.md promises."""
        sites = Counter(node.split("/")[0] for node in self.members if node not in without)
        return 5 if sum(min(size, 2) for size in sites.values()) >= 5 else 3

    def shelf(self, site):
        """The folder that a site may attach."""
        return self.folder / "shelves" / site

    def write(self):
        (self.folder / "jobs").mkdir(parents=True)
        scenario = {
            "sites": [{"name": site, "nodes": count, "cores": 2} for site, count in self.sites.items()],
            "links": [{"between": pair, **shape} for pair, shape in self.links.items()],
            "jobs": [],
        }
        (self.folder / "scenario.yaml").write_text(json.dumps(scenario, indent=1))
        for i, site in enumerate(self.holders):
            data, first = self.folder / "data" / site, (self.seed * 10 + i) * 1_000_000
            for n in range(3):
                write_rows(data / "trips" / f"{n}.parquet", "trips", range(first + n, first + self.trips[site], 3))
            write_rows(data / "trucks" / "0.parquet", "trucks", range(i, TRUCKS, len(self.holders)))
            for n in range(self.scans[site]):
                start = (i * 100 + n) * 100_000
                write_rows(data / "scans" / f"{n}.parquet", "scans", range(start, start + 100_000))
        write_rows(self.folder / "data" / self.toll_site / "tolls" / "0.parquet", "tolls", range(15_000))

    def write_lot(self, table, partition, lot, files=2):
        """Makes the input of one load. It has several files, so that half a load would show."""
        folder = self.folder / "lots" / table / str(lot) / partition
        kind = "rates" if table == "rates" else "lot"
        for n in range(files):
            write_rows(folder / f"{lot}-{n}.parquet", kind, range(lot * 1_000_000 + n, lot * 1_000_000 + 2_000, files))
        return folder

    def write_meters(self, partition, lot):
        """Makes a lot of `meters`. A day has some 400 kB to exchange, which is enough for a slice."""
        folder, rows = self.folder / "lots" / "meters" / str(lot) / partition, 20_000 // len(self.homes())
        for n in range(2):
            write_rows(folder / f"{lot}-{n}.parquet", "meters", range(lot * 1_000_000 + n, lot * 1_000_000 + rows, 2))
        return folder

    def write_pings(self, day, lot):
        """Makes a lot of `pings`. A day's lots name about half of the meters, so a MERGE updates, inserts and deletes."""
        folder, columns = self.folder / "lots" / "pings" / str(lot) / f"day={day}", COLUMNS["meters"].replace("300000", "30000")
        folder.mkdir(parents=True)
        rows = f"SELECT {columns}, TIMESTAMP '{day}' + to_seconds(id % 86400) AS seen_at FROM range({lot * 1_000_000}, {lot * 1_000_000 + 1_000}) ids(id)"
        with duckdb.connect(config={"threads": 1}) as db:
            db.execute(f"COPY ({rows}) TO '{folder}/{lot}.parquet'")
        return folder

    def write_spoilt_pings(self, folder, lot):
        """Makes the same lot as CSV, with a cut line and a bad value among its rows."""
        (spoilt := self.folder / "spoilt" / str(lot) / folder.name).mkdir(parents=True)
        with duckdb.connect(config={"threads": 1}) as db:
            db.execute(f"COPY (FROM read_parquet('{folder}/{lot}.parquet', hive_partitioning = false)) TO '{spoilt}/{lot}.csv'")
        lines = (spoilt / f"{lot}.csv").read_text().splitlines(keepends=True)
        lines.insert(1 + lot % 900, f"{lot},7\n")
        lines.insert(950, f"{lot},7,tag,many,2012-01-01 00:00:00\n")
        (spoilt / f"{lot}.csv").write_text("".join(lines))
        return spoilt

    def write_book(self, lot):
        """Makes a lot of `books`, with one file in each of two partitions."""
        folder = self.folder / "lots" / "books" / str(lot)
        for n in range(2):
            ids = range(lot * 1_000_000 + n, lot * 1_000_000 + 2_000, 2)
            write_rows(folder / f"page={n}" / "0.parquet", "lot", ids)
        return folder

    def write_rows_of(self, lot, path):
        write_rows(path, "lot", range(lot * 1_000_000, lot * 1_000_000 + 2_000))

    def write_file(self, lot, path):
        """Makes a file to attach, and the oracle's copy of it."""
        for copy in (path, self.folder / "lots" / "gates" / str(lot) / "all" / "0.parquet"):
            self.write_rows_of(lot, copy)
