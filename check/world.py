"""A seed's cluster and data: the scenario folder, and the files that are loaded later."""

import itertools
import json
import random
from pathlib import Path

import duckdb

SITES = ["bern", "lima", "oslo", "pune", "suva"]
TRUCKS = 30_000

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
    "lot": "(id // 1000000)::INT AS lot, md5('tag' || hash(id) % 3000) AS tag, (hash(id, 1) % 1000)::INT AS units",
}


def write_rows(path, kind, ids):
    path.parent.mkdir(parents=True, exist_ok=True)
    with duckdb.connect(config={"threads": 1}) as db:
        rows = f"range({ids.start}, {ids.stop}, {ids.step}) AS ids(id)"
        db.execute(f"COPY (SELECT {COLUMNS[kind]} FROM {rows}) TO '{path}'")


class World:
    """Three to five sites of one to three nodes. In most worlds, one site holds no input."""

    def __init__(self, seed, folder):
        self.seed, self.folder = seed, Path(folder)
        draw = random.Random(f"world {seed}")
        self.sites = {site: draw.choice([1, 2, 2, 3, 3]) for site in SITES[: draw.randint(3, 5)]}
        self.holders = sorted(draw.sample(list(self.sites), len(self.sites) - (draw.random() < 0.6)))
        self.toll_site = draw.choice(self.holders)
        self.trips = {site: draw.randint(8_000, 40_000) for site in self.holders}
        self.links = {
            pair: {"mbps": draw.choice([8, 15, 40, 100]), "rtt_ms": draw.choice([10, 40, 80, 160])}
            for pair in itertools.combinations(self.sites, 2)
        }

    def nodes(self, site=None):
        return [f"{name}/{i}" for name, count in self.sites.items() if site in (None, name) for i in range(count)]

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
        write_rows(self.folder / "data" / self.toll_site / "tolls" / "0.parquet", "tolls", range(15_000))

    def write_lot(self, table, partition, lot):
        """Makes the input of one load. It has two files, so that half a load would show."""
        folder = self.folder / "lots" / table / str(lot) / partition
        for n in range(2):
            write_rows(folder / f"{n}.parquet", "lot", range(lot * 1_000_000 + n, lot * 1_000_000 + 2_000, 2))
        return folder
