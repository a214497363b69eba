"""How spread_oracle.py answers each job with plain DuckDB on many machines, none of which could hold the input.

The tables are cut among the machines by a hash of a key. A job's own SQL then runs on each machine's share, so that little is written twice.
"""
import json
import re
from pathlib import Path
from typing import NamedTuple


class Method(NamedTuple):
    """How one kind of job is answered."""

    cut: str | None  # The key. None runs it on the files that each machine generated.
    merge: str | None = None  # Over all machines' results, as `shares`. None compares digests, which suits only exact values.
    edit: tuple[str, str] = ("", "")  # Replaces a part of the job's SQL whose results could not be merged.


class Cut(NamedTuple):
    selects: dict[str, str]  # for each table, the columns and rows that the cut's jobs read
    prepare: str = ""  # makes the other tables that they read


GATHER = "FROM shares"
LESSER = {
    "medium-stock": Method(None, "SELECT sku, sum(change) AS change, sum(moves) AS moves FROM shares GROUP BY sku"),
    "medium-top-customers": Method("customer", "FROM shares ORDER BY spent DESC, customer LIMIT 1000"),
    "medium-customers-by-route": Method("route", GATHER),
    "medium-median-weight": Method("route", GATHER),
    "medium-roaming-cards": Method("card", GATHER),
    "small-statuses": Method(None, "SELECT depot, status, sum(n) AS n FROM shares GROUP BY ALL"),
    "small-routes": Method(None, "SELECT route, sum(s.n) AS n, sum(revenue) AS revenue, sum(grams)::DOUBLE / sum(s.n) AS grams FROM shares s GROUP BY route",
                           ("avg(grams)", "sum(grams)")),
    "small-corridors": Method(None, "SELECT corridor, service, sum(gram_km) AS gram_km FROM shares GROUP BY ALL"),
    "small-heaviest": Method(None, "SELECT route, sum(grams) AS grams FROM shares GROUP BY route ORDER BY grams DESC, route LIMIT 20",
                             (" ORDER BY grams DESC, route LIMIT 20", "")),
    "small-skus": Method(None, "SELECT sku, depot, sum(on_hand) AS on_hand FROM shares GROUP BY ALL"),
    "small-cold-chain": Method(None, """SELECT depot, any_value(pooled) AS mean,
        sqrt(sum((n - 1) * coalesce(s.spread, 0) ** 2 + n * (s.mean - pooled) ** 2) / nullif(sum(n) - 1, 0)) AS spread
        FROM (SELECT *, sum(n * mean) OVER same / sum(n) OVER same AS pooled FROM shares WINDOW same AS (PARTITION BY depot)) s GROUP BY depot""",
                               ("depot, avg", "depot, count(*) AS n, avg")),
}
JUMPS = Method("card", "SELECT region, sum(jumps) AS jumps FROM shares GROUP BY region")

NIGHT = LESSER | {
    "large-wrong-amount": Method("shipment"),
    "large-disputed-trail": Method("shipment"),
    "large-last-seen": Method("shipment"),
    "large-card-in-two-places": Method("card"),
    "large-sensor-rollup": Method("sensor"),
    "large-inventory": Method("sku, depot"),
    "large-unpaid": Method("shipment", "SELECT route, sum(n) AS n, sum(owed) AS owed FROM shares GROUP BY route"),
    "large-card-jumps": JUMPS,
}
NIGHT_CUTS = {
    "shipment": Cut({"scans": "shipment, scanned_at, status, label FROM scans",
                     "payments": "shipment, card, amount, disputed FROM payments",
                     "shipments": "shipment, route, price FROM shipments"}),
    "card": Cut({"payments": "card, region, paid_at, amount, disputed FROM payments"}),
    "sensor": Cut({"readings": "sensor, read_at, grams, celsius, frame FROM readings"}),
    "sku, depot": Cut({"stock": "* FROM stock"}),
    "customer": Cut({"shipments": "customer, booked_at, price FROM shipments"}),
    "route": Cut({"shipments": "route, customer, service, booked_at, grams FROM shipments WHERE service IN ('sea', 'air')"}),
}

WAREHOUSE = {name.replace("-", "_"): method for name, method in LESSER.items()} | {
    **dict.fromkeys(["stg_scans", "stg_payments", "stg_stock"], Method(None)),
    **dict.fromkeys(["fct_journeys", "dim_parcels", "fct_shipments", "mart_wrong_amounts"], Method("shipment")),
    **dict.fromkeys(["fct_card_days", "mart_card_habits", "cards_week"], Method("card")),
    **dict.fromkeys(["fct_sensors", "mart_hot_sensors", "cold_chain"], Method("sensor")),
    **dict.fromkeys(["fct_inventory", "mart_sku_zones", "stock_week"], Method("sku")),
    "mart_undelivered": Method("shipment", "SELECT corridor, service, sum(parcels) AS parcels, sum(at_stake) AS at_stake, min(quiet_since) AS quiet_since "
                                           "FROM shares GROUP BY ALL"),
    "mart_depot_load": Method(None, "SELECT zone, hour, status, sum(scans) AS scans FROM shares GROUP BY ALL"),
    "mart_top_cards": Method("card", "FROM shares ORDER BY euros DESC, card LIMIT 1000"),
    "card_jumps": JUMPS,
    "gateways": Method("gateway", GATHER),  # it has a mean
    "mart_shortages": Method("sku", "FROM shares QUALIFY row_number() OVER (PARTITION BY zone ORDER BY change, sku) <= 100"),
    "customers_week": Method("customer", "SELECT service, sum(customers) AS customers FROM shares GROUP BY service"),
}


def of_night(job: str) -> Method:
    return NIGHT[job.rstrip("-0123456789")]


def of_warehouse(job: str, rows: str) -> Method:
    """A question that warehouse_jobs.py has drawn either names its key, or joins by shipment."""
    if not job.startswith("new_"):
        return WAREHOUSE[job.rstrip("_0123456789")]
    if key := re.match(r"SELECT (.*?) AS key\b", rows):
        return Method(key[1])
    by = rows.split()[1].rstrip(",")
    return Method("shipment", f"SELECT {by}, sum(n) AS n, max(most) AS most FROM shares GROUP BY {by}")


def write(root: Path, cuts: dict[str | None, Cut], jobs: dict[str, tuple[Method, str]]) -> None:
    """Saves what the oracle is to do, given each job's method and SQL."""
    def on(key: str | None) -> dict[str, dict]:
        return {job: {"query": query.replace(*method.edit), "merge": method.merge} for job, (method, query) in jobs.items() if method.cut == key}

    passes = [{"key": key, **cut._asdict(), "jobs": on(key)} for key, cut in ({None: Cut({})} | cuts).items()]
    (root / "oracle.json").write_text(json.dumps(passes, indent=1))
