"""What an engineer who knows the freight tables would write by hand: what each site sends for a job, and how it is merged."""
import hashlib
import re
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple


class Extract(NamedTuple):
    """A query that every site runs over its own files. With a key, its rows are cut into ranges that are merged apart."""
    sql: str
    key: str | None = None
    order: str = "ALL"

    @property
    def name(self) -> str:
        return hashlib.sha256(repr(self).encode()).hexdigest()[:12]


class Recipe(NamedTuple):
    """`merge` reads all sites' extracts under the names in `inputs`. `final` adds up the ranges' results, which it reads as `parts`."""
    inputs: dict
    merge: str
    final: str | None = None


# For each key: a table that shows its spread, and the start of the stretch that a key shares with others of its home site.
KEYS = {"sensor": ("readings", "sensor >> 44 << 44"), "shipment": ("shipments", "left(shipment, 3)"),
        "card": ("payments", "NULL"), "account": ("limits", "NULL"), "sku": ("stock", "NULL")}

# Small extracts that go to every site first. Other extracts read them by these names.
BROADCASTS = {"all_routes": Extract("FROM routes"), "all_disputed": Extract("SELECT shipment FROM payments WHERE disputed"),
              "all_suspect": Extract("SELECT DISTINCT card FROM payments WHERE disputed"), "hot_limit": Extract("FROM limits WHERE account = 0")}

# With --pack, columns of these names cross the links as integers: the way there, and the way back.
_HEX = ("('0x' || @)::UBIGINT", "hex(@)")
_SECONDS = ("epoch_us(@) // 1000000", "make_timestamp(@ * 1000000)")
_CELSIUS = ("round((@ + 30) * 100)::SMALLINT", "@ / 100 - 30")
PACKED = {"shipment": ("((ord(@[1]) * 256 + ord(@[2])) * 256 + ord(@[3])) * 10000000000 + @[5:]::BIGINT",
                       "printf('%c%c%c-%010d', @ // 10000000000 >> 16, @ // 10000000000 >> 8 & 255, @ // 10000000000 & 255, @ % 10000000000)"),
          "frame": _HEX, "label": _HEX, "celsius": _CELSIUS, "hottest": _CELSIUS,
          **dict.fromkeys(["booked_at", "scanned_at", "paid_at", "moved_at", "charged_at", "since", "last_at"], _SECONDS)}

HOURS = r"(\w+_at) >= TIMESTAMP '[^']+:00:00' AND \w+ < TIMESTAMP '[^']+:00:00'"

# Jobs over some whole hours: each site's columns, its rows, and the merge.
HOURLY = {
    "stock": ("sku, sum(delta) AS change, count(*) AS moves", "stock WHERE true",
              "SELECT sku, sum(change) AS change, sum(moves) AS moves FROM p GROUP BY ALL ORDER BY sku"),
    "top-customers": ("customer, sum(price) AS spent, count(*) AS n", "shipments WHERE true",
                      "SELECT customer, sum(spent) AS spent, sum(n) AS n FROM p GROUP BY ALL ORDER BY 2 DESC, customer LIMIT 1000"),
    "customers-by-route": ("customer, route", "shipments WHERE service = 'sea'",
                           "SELECT route, count(DISTINCT customer) AS customers FROM p GROUP BY ALL ORDER BY route"),
    "median-weight": ("route, grams, count(*) AS n", "shipments WHERE service = 'air'",
                      "SELECT route, median(grams) AS grams FROM (SELECT route, grams, unnest(range(n)) FROM p) GROUP BY ALL ORDER BY route"),
    "roaming-cards": ("card, region", "payments WHERE amount > 500",
                      "SELECT card, count(DISTINCT region) AS regions FROM p GROUP BY card HAVING regions >= 3 ORDER BY card"),
    "statuses": ("depot, status, count(*) AS n", "scans WHERE true", "SELECT depot, status, sum(n) AS n FROM p GROUP BY ALL"),
    "routes": ("route, count(*) AS n, sum(price) AS revenue, sum(grams) AS grams", "shipments WHERE true",
               "SELECT route, sum(p.n) AS n, sum(revenue) AS revenue, sum(grams) / sum(p.n) AS grams FROM p GROUP BY route ORDER BY route"),
    "corridors": ("corridor, service, sum(grams * km) AS gram_km", "shipments JOIN all_routes USING (route) WHERE true",
                  "SELECT corridor, service, sum(gram_km) AS gram_km FROM p GROUP BY ALL"),
    "heaviest": ("route, sum(grams) AS grams", "shipments WHERE true",
                 "SELECT route, sum(grams) AS grams FROM p GROUP BY ALL ORDER BY 2 DESC, route LIMIT 20"),
    "cold-chain": ("depot, count(*) AS n, sum(celsius) AS s, sum(celsius * celsius) AS ss", "readings WHERE true",
                   "SELECT depot, sum(s) / sum(n) AS mean, sqrt((sum(ss) - sum(s) * sum(s) / sum(n)) / nullif(sum(n) - 1, 0)) AS spread FROM p GROUP BY ALL"),
}

# Three kinds of job share this one.
CARDS = Extract("SELECT card, region, paid_at, disputed, amount > 500 AS large FROM payments", "card")
SUSPECT_CARDS = Extract("SELECT card, region, paid_at, disputed FROM payments SEMI JOIN all_suspect USING (card)", "card")
# Most payments are made at the shipment's own site, and a shipment has one row. Such pairs are settled at home, for two jobs.
UNSETTLED = {
    "p": Extract("SELECT shipment, card, amount FROM payments p ANTI JOIN shipments s ON p.shipment = s.shipment AND amount = price", "shipment"),
    "s": Extract("SELECT shipment, price, CASE WHEN shipment NOT IN (SELECT shipment FROM payments) THEN route END AS route FROM shipments", "shipment")}

LARGE = {
    "sensor-rollup": lambda sql: Recipe({"p": Extract(sql, "sensor", "sensor")}, """SELECT sensor, sum(n) AS n, sum(grams) AS grams,
        min(first_at) AS first_at, max(hottest) AS hottest, max(frame) AS frame FROM p GROUP BY ALL ORDER BY sensor"""),
    "last-seen": lambda sql: Recipe({"p": Extract(sql, "shipment", "shipment")},
        "SELECT shipment, sum(scans) AS scans, max(last_at) AS last_at, bool_or(damaged) AS damaged FROM p GROUP BY ALL ORDER BY shipment"),
    "inventory": lambda sql: Recipe({"p": Extract(sql, "sku")},
        "SELECT sku, depot, sum(on_hand) AS on_hand, max(last_at) AS last_at FROM p GROUP BY ALL ORDER BY depot, sku"),
    "wrong-amount": lambda sql: Recipe(UNSETTLED, "SELECT shipment, card, amount, price FROM p JOIN s USING (shipment) WHERE amount <> price"),
    "unpaid": lambda sql: Recipe(UNSETTLED,
        "SELECT route, count(*) AS n, sum(price) AS owed FROM s ANTI JOIN p USING (shipment) WHERE route IS NOT NULL GROUP BY ALL ORDER BY route",
        "SELECT route, sum(n) AS n, sum(owed) AS owed FROM parts GROUP BY ALL"),
    "disputed-trail": lambda sql: Recipe(
        {"d": Extract("SELECT shipment, card FROM payments WHERE disputed"),
         "s": Extract("""SELECT shipment, count(*) AS scans, max(scanned_at) AS last_at, max(label) AS label
                      FROM scans SEMI JOIN all_disputed USING (shipment) GROUP BY ALL""")},
        "SELECT shipment, card, sum(scans) AS scans, max(last_at) AS last_at, max(label) AS label FROM d JOIN s USING (shipment) GROUP BY ALL ORDER BY ALL"),
    "card-in-two-places": lambda sql: Recipe({"payments": CARDS}, sql),
    "card-jumps": lambda sql: Recipe({"payments": CARDS}, sql, "SELECT region, sum(jumps) AS jumps FROM parts GROUP BY ALL"),
    # The hot account is joined at home.
    "over-limit": lambda sql: Recipe(
        {"l": Extract("FROM limits", "account"),
         "c": Extract("""SELECT account, charged_at, amount, 1 AS n FROM charges WHERE account <> 0 UNION ALL SELECT account, NULL, sum(amount), count(*)
                      FROM charges JOIN hot_limit USING (account) WHERE amount > cap AND charged_at > since GROUP BY account""", "account")},
        "SELECT plan, sum(n) AS n, sum(amount) AS total FROM c JOIN l USING (account) WHERE account = 0 OR amount > cap AND charged_at > since GROUP BY ALL",
        "SELECT plan, sum(n) AS n, sum(total) AS total FROM parts GROUP BY ALL"),
}


def hourly(kind: str, jobs: dict[str, str]) -> list[dict[str, Recipe]]:
    """Either each job has an extract of its own, or all share one that keeps the hour."""
    columns, rows, merge = HOURLY[kind]
    when = {name: next(re.finditer(HOURS, sql)) for name, sql in jobs.items()}
    within = lambda source, name: f"WITH p AS (FROM {source} {when[name][0]}) {merge}"
    if kind == "roaming-cards":
        return [{name: Recipe({"cards": CARDS}, within("cards WHERE large AND", name)) for name in jobs}]
    time, = {found[1] for found in when.values()}
    wanted = " OR ".join(sorted({found[0] for found in when.values()}))
    shared = Extract(f"SELECT date_trunc('hour', {time}) AS {time}, {columns} FROM {rows} AND ({wanted}) GROUP BY ALL", order=f"2, {time}, 3")
    return [{name: Recipe({"p": Extract(f"SELECT {columns} FROM {rows} AND {when[name][0]} GROUP BY ALL")}, merge) for name in jobs},
            {name: Recipe({"hours": shared}, within("hours WHERE", name)) for name in jobs}]


def choices(jobs: dict[str, str]) -> Iterator[list[dict[str, Recipe]]]:
    """Yields, for each kind of job, the ways to run all jobs of that kind. A way has a recipe for each."""
    kinds: dict[str, dict[str, str]] = defaultdict(dict)
    for name, sql in jobs.items():
        kinds[re.sub(r"^(small|medium|large)-|-\d+$", "", name)][name] = sql
    for kind, some in kinds.items():
        if kind in HOURLY:
            yield hourly(kind, some)
        elif kind == "skus":
            yield [{name: Recipe({"p": Extract(sql)}, "SELECT sku, depot, sum(on_hand) AS on_hand FROM p GROUP BY ALL") for name, sql in some.items()}]
        elif kind == "card-in-two-places" and "card-jumps" not in kinds:
            yield [{name: Recipe({"payments": SUSPECT_CARDS}, sql) for name, sql in some.items()}]
        else:
            yield [{name: LARGE[kind](sql) for name, sql in some.items()}]
