#!/usr/bin/env python3
"""Times each statement that writes to a table, through `braid sql` and psql, and counts its bytes on the links. Needs root and psql.

A time is that of the whole client command. After each statement, the table is checked against DuckDB's.
"""
import argparse
import random
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import sql
from days import Lab
from reads import seconds
from trips import TIMED, WAYS, write_scenario

FEED = """CREATE VIEW feed AS SELECT hash(k, v) AS id, DATE '2027-01-01' + (v % {days})::INTEGER AS day, k,
    'customer-' || hash(v, k) % 1000000 AS name, (hash(v) % 100000 / 100)::DECIMAL(12, 2) AS price FROM (SELECT DISTINCT k, v FROM t)"""
CHANGES = "CREATE TABLE changes AS SELECT * REPLACE (id - id % 2 AS id, price + 1 AS price) FROM raw WHERE day = '2027-01-06' AND k % 10 = 3"
UPSERT = "MERGE INTO daily d USING changes c ON d.id = c.id{} WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
DIGEST = "SELECT count(*), coalesce(sum(hash(id, day, k, name, price)), 0) FROM daily"
DAY = "FROM raw WHERE day = '2027-01-01'"
# Each statement, and then the same for DuckDB if that differs.
STATEMENTS = {
    "CREATE, all days but one": ("CREATE OR REPLACE TABLE daily PARTITIONED BY (day) AS FROM raw WHERE day > '2027-01-01'",
                                 "CREATE OR REPLACE TABLE daily AS FROM raw WHERE day > '2027-01-01'"),
    "one day as a table": (f"CREATE OR REPLACE TABLE one AS {DAY}",),
    "INSERT, one day": (f"INSERT INTO daily {DAY}",),
    "INSERT, one row": ("INSERT INTO daily VALUES (1, '2027-01-01', 1, 'one', 1)",),
    "OVERWRITE, one day": (f"INSERT OVERWRITE daily PARTITION (day) {DAY}", f"DELETE FROM daily WHERE day = '2027-01-01'; INSERT INTO daily {DAY}"),
    "DELETE, one day": ("DELETE FROM daily WHERE day = '2027-01-02'",),
    "DELETE, within a day": ("DELETE FROM daily WHERE day = '2027-01-03' AND k % 10 = 3",),
    "UPDATE, within a day": ("UPDATE daily SET price = price * 2 WHERE day = '2027-01-04' AND k % 10 = 3",),
    "MERGE, day named": (UPSERT.format(" AND d.day = '2027-01-06'"),),
    "MERGE, day not named": (UPSERT.format(""),),
    "UPDATE, all rows": ("UPDATE daily SET price = price + 1",),
    "MERGE, all rows": ("MERGE INTO daily d USING raw r ON d.id = r.id WHEN MATCHED THEN UPDATE SET price = r.price",),
    "TRUNCATE": ("TRUNCATE daily",),
}


def wanted(script: str, root: Path) -> dict[str, str]:
    """The table's digest after each statement."""
    opened = "ATTACH 'want.db'; USE want;"
    sql.run(opened + script, root)
    return {name: ",".join(sql.run(f"{opened} {forms[-1]}; {DIGEST}", root)[0]) for name, forms in STATEMENTS.items()}


def play(lab: Lab, sites: str, turns: int, want: dict[str, str]) -> None:
    took: dict[tuple[str, str], list[float]] = defaultdict(list)
    sent: dict[str, list[float]] = defaultdict(list)
    for turn, way in enumerate(["sql", "psql"] * turns):
        site = sites[turn % len(sites)]
        for name, forms in STATEMENTS.items():
            before = sum(lab.megabytes().values())
            took[name, way].append(seconds(lab.run("exec", site, "--", "bash", "-c", TIMED.format(WAYS[way]), lab.braid, forms[0])))
            sent[name].append(sum(lab.megabytes().values()) - before)
            if lab.at(site, "sql", DIGEST).splitlines()[1] != want[name]:
                sys.exit(f"a wrong table after {name}, by {way}")
    for name in STATEMENTS:
        times = (f"{way} {statistics.median(t):5.2f} s ({min(t):.2f} to {max(t):.2f})" for way in ("sql", "psql") for t in [took[name, way]])
        print(f"{name:25}", *times, f"{statistics.median(sent[name]):7.2f} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--braid", default=str(Path(__file__).parent.parent / "bin/braid"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    for flag, default in {"rtt": 100, "mbps": 100, "sites": 3, "nodes": 1, "rows": 6_000_000, "keys": 100_000, "days": 30, "turns": 3}.items():
        parser.add_argument("--" + flag, type=int, default=default)
    args = parser.parse_args()
    sites, feed = "abcdefghijklmnop"[:args.sites], [FEED.format(days=args.days), "CREATE TABLE raw AS FROM feed", CHANGES]
    args.rows //= args.sites
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch) / "scenario"
        write_scenario(root, sites, args)
        want = wanted(";".join(["CREATE VIEW t AS FROM 'data/*/t/0.parquet'", *feed]), root)
        lab = Lab(args.braid, Path(scratch))
        with lab.up(root):
            for statement in feed:
                lab.at(sites[0], "sql", statement)
            print(f"seed {args.seed}")
            play(lab, sites, args.turns, want)


if __name__ == "__main__":
    main()
