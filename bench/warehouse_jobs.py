"""The jobs of `warehouse`. In their SQL, {scans} is the filter for the night's day of that table, and {scans_week} that for seven days."""
import random
import re
from dataclasses import dataclass, replace

import freight_days

RAW = list(freight_days.TABLES)
WINDOW_DAYS = 7
REPLACE = "CREATE OR REPLACE TABLE {name} AS {rows}"


@dataclass(frozen=True)
class Model:
    """One file of the night's folder. Its output, or the table that it writes, has its name."""

    name: str
    rows: str
    write: str = "{rows}"
    create: str = ""  # run before the first night's write
    sends: tuple[str, ...] | None = None  # what each site must send, with the key first, if that is not `rows`; see bound.measure
    stays: bool = False  # its rows need not meet
    adds: str = ""  # one night's rows, if `rows` reads its own table

    def reads(self, name: str) -> bool:
        return name != self.name and bool(re.search(rf"\b(FROM|JOIN) {name}\b", self.rows))

    def statement(self) -> str:
        return self.write.replace("{name}", self.name).replace("{rows}", self.rows)


def empty(name: str, columns: str, layout: str = "") -> str:
    nulls = ", ".join(f"NULL::{kind} AS {column}" for column, kind in (each.split(" ", 1) for each in columns.split("; ")))
    return f"CREATE TABLE {name} {layout} AS SELECT {nulls} WHERE false"


PARCELS = [
    Model("stg_scans", "SELECT shipment, depot, scanned_at, status, label FROM scans WHERE {scans} AND status <> 'out'", REPLACE, stays=True),
    Model("fct_journeys", "SELECT shipment, count(*) AS scans, max(scanned_at) AS last_at, bool_or(status = 'delivered') AS delivered,\n"
          "bool_or(status = 'damaged') AS damaged, max(label) AS label FROM stg_scans GROUP BY shipment", REPLACE),
    Model("dim_parcels", "SELECT shipment, scans, last_at, delivered FROM fct_journeys",
          "MERGE INTO {name} p USING ({rows}) j ON p.shipment = j.shipment\n"
          "WHEN MATCHED THEN UPDATE SET scans = p.scans + j.scans, last_at = j.last_at, delivered = p.delivered OR j.delivered\n"
          "WHEN NOT MATCHED THEN INSERT VALUES (j.shipment, j.scans, j.last_at, j.delivered)\n"
          "WHEN NOT MATCHED BY SOURCE AND p.last_at < $day::DATE - 1 THEN DELETE",
          empty("dim_parcels", "shipment VARCHAR; scans BIGINT; last_at TIMESTAMP; delivered BOOLEAN"), sends=()),
    Model("fct_shipments", "SELECT shipment, customer, route, service, booked_at, price, day FROM shipments\n"
          "WHERE {shipments_ever} AND booked_at > (SELECT coalesce(max(booked_at), $day::TIMESTAMP - INTERVAL 1 SECOND) FROM fct_shipments)",
          "INSERT INTO {name} {rows}",
          empty("fct_shipments", "shipment VARCHAR; customer BIGINT; route BIGINT; service VARCHAR; booked_at TIMESTAMP; price DECIMAL(12, 2); day DATE",
                "PARTITIONED BY (day)"),
          stays=True, adds="SELECT shipment, customer, route, service, booked_at, price, day FROM shipments WHERE {shipments}"),
    Model("mart_undelivered", "SELECT corridor, service, count(*) AS parcels, sum(price) AS at_stake, min(last_at) AS quiet_since\n"
          "FROM dim_parcels JOIN fct_shipments USING (shipment) JOIN routes USING (route) WHERE day >= $day::DATE - 1 AND NOT delivered GROUP BY ALL",
          sends=("SELECT shipment, route, service, price FROM fct_shipments",)),
    Model("mart_depot_load", "SELECT zone, hour(scanned_at) AS hour, status, count(*) AS scans FROM stg_scans JOIN depots USING (depot) GROUP BY ALL"),
]
MONEY = [
    Model("stg_payments", "SELECT shipment, card, region, paid_at, amount, (amount * euro_rate)::DECIMAL(14, 2) AS euros, disputed, receipt\n"
          "FROM payments JOIN regions USING (region) WHERE {payments}", stays=True),
    Model("fct_card_days", "SELECT card, count(*) AS payments, sum(euros)::DECIMAL(18, 2) AS euros, max(paid_at) AS last_at FROM stg_payments GROUP BY card",
          "INSERT OVERWRITE {name} PARTITION (day = $day) {rows}",
          empty("fct_card_days", "card BIGINT; payments BIGINT; euros DECIMAL(18, 2); last_at TIMESTAMP; day DATE", "PARTITIONED BY (day)")),
    Model("mart_card_habits", "SELECT card, count(*) AS days, sum(euros) AS euros, sum(euros) FILTER (working) AS working_euros\n"
          "FROM fct_card_days JOIN calendar USING (day) WHERE day BETWEEN $day::DATE - 2 AND $day GROUP BY card", REPLACE, sends=()),
    Model("mart_top_cards", "SELECT card, days, euros FROM mart_card_habits ORDER BY euros DESC, card LIMIT 1000", sends=()),
    Model("mart_wrong_amounts", "SELECT shipment, card, amount, price FROM stg_payments JOIN fct_shipments USING (shipment) WHERE day = $day AND amount <> price",
          sends=("SELECT shipment, card, amount FROM stg_payments", "SELECT shipment, price FROM fct_shipments")),
    Model("card_jumps", "SELECT region, count(*) AS jumps FROM (SELECT region, lag(region) OVER (PARTITION BY card ORDER BY paid_at, region) AS before\n"
          "FROM payments WHERE {payments}) WHERE region <> before GROUP BY region", sends=("SELECT card, region, paid_at FROM payments WHERE {payments}",)),
    Model("cards_week", freight_days.WINDOWS["cards"].format(when="{payments_week}")),
]
SENSORS = [
    Model("fct_sensors", freight_days.SENSORS.format(when="{readings}"), REPLACE),
    Model("mart_hot_sensors", "SELECT sensor, n, hottest, frame FROM fct_sensors WHERE hottest > 59.5 AND n < 20", sends=()),
    Model("cold_chain", "SELECT sensor, count(*) AS breaches, max(celsius) AS hottest, min(read_at) AS first_at, min(frame) AS frame\n"
          "FROM readings JOIN depots USING (depot) WHERE {readings} AND chilled AND celsius > 8 GROUP BY sensor"),
    Model("gateways", freight_days.DAILY["gateways"].format(when="{readings}")),
]
STOCK = [
    Model("stg_stock", "SELECT sku, depot, moved_at, delta FROM stock WHERE {stock} AND delta <> 0", REPLACE, stays=True),
    Model("fct_inventory", "SELECT sku, depot, sum(delta) AS change, max(moved_at) AS last_at FROM stg_stock GROUP BY ALL", REPLACE),
    Model("mart_sku_zones", "SELECT sku, zone, sum(change) AS change, count(*) AS depots FROM fct_inventory JOIN depots USING (depot) GROUP BY ALL", sends=()),
    Model("mart_shortages", "SELECT zone, sku, change FROM mart_sku_zones QUALIFY row_number() OVER (PARTITION BY zone ORDER BY change, sku) <= 100", sends=()),
    Model("stock_week", "SELECT sku, working, sum(delta) AS change, count(*) AS moves FROM stock JOIN calendar USING (day) WHERE {stock_week} GROUP BY ALL"),
    Model("customers_week", freight_days.WINDOWS["customers"].format(when="{shipments_week}"),
          sends=("SELECT DISTINCT customer, service FROM shipments WHERE {shipments_week}",)),
]
# What a site must send for those of freight_days.lesser whose own rows are not that.
LESSER_SENDS = {"top_customers": "SELECT customer, sum(price), count(*) FROM {} GROUP BY 1", "customers_by_route": "SELECT DISTINCT route, customer FROM {}",
                "median_weight": "SELECT route, grams FROM {}", "roaming_cards": "SELECT DISTINCT card, region FROM {}"}


def lesser(seed: int) -> list[Model]:
    """The 34 medium and small jobs of make_days.py."""
    models = []
    for name, query in freight_days.lesser(random.Random(seed)).items():
        name, table = name.replace("-", "_"), next(table for table in RAW if f"FROM {table} " in query)
        rows = query.replace("{when}", f"{{{table}}}")
        rows = re.sub(r"TIMESTAMP '\{date} (\d\d):00:00'", lambda found: f"$day::TIMESTAMP + INTERVAL {int(found[1])} HOUR", rows)
        rows = rows.replace("hour BETWEEN", "strftime(paid_at, '%H') BETWEEN") if table == "payments" else rows
        source = rows.partition(" FROM ")[2].partition(" GROUP BY")[0]
        sends = tuple(sends.format(source) for kind, sends in LESSER_SENDS.items() if kind in name)
        models.append(Model(name, rows, sends=() if name.startswith("small") else sends or None))  # small jobs send too little to measure
    return models


def recurring(seed: int, lesser_jobs: int) -> list[Model]:
    """Each model comes after those that it reads."""
    return PARCELS + MONEY + SENSORS + STOCK + random.Random(seed).sample(lesser(seed), lesser_jobs)


@dataclass
class Columns:
    """What a new question may use of a table. Every column with many values is a key, whether or not a recurring job uses it so."""

    keys: list[str]
    groups: list[str]  # columns with few values
    values: list[str]
    trim: str  # an edit's filter, which passes nearly every row


COLUMNS = {
    "readings": Columns(["sensor", "gateway", "date_trunc('second', read_at)"], ["depot", "hour", "celsius > 15"],
                        ["frame", "grams", "celsius", "read_at"], "grams > {n} * 1000"),
    "scans": Columns(["shipment", "date_trunc('second', scanned_at)"], ["depot", "status", "hour"], ["label", "scanned_at", "depot"], "depot <> 'osaka-{n}'"),
    "payments": Columns(["card", "shipment", "date_trunc('second', paid_at)"], ["region", "disputed", "hour(paid_at)"],
                        ["receipt", "amount", "paid_at"], "amount < 3900 + {n}"),
    "shipments": Columns(["customer", "route", "shipment"], ["service", "hour"], ["grams", "price", "booked_at"], "route <> 4000 + {n}"),
    "stock": Columns(["sku", "date_trunc('second', moved_at)"], ["depot", "hour"], ["delta", "moved_at"], "depot <> 'chicago-{n}'"),
}


def question(name: str, rng: random.Random) -> Model:
    """A job that nobody has run before. The seed draws its table, its shape, its key and its filter."""
    table = rng.choices(RAW, [freight_days.TABLES[table][0] for table in RAW])[0]
    columns, shape = COLUMNS[table], rng.choice(["rollup", "rollup", "finer rollup", "first row", "join"])
    key, group = rng.choice(columns.keys), rng.choice(columns.groups)
    first, second = rng.sample(columns.values, 2)
    source = f"FROM {table} WHERE {{{table}}} AND minute({freight_days.TIMES[table]}) < {rng.randrange(15, 61)}"
    if shape == "first row":
        rows = f"SELECT {key} AS key, {first} AS first, {second} AS second {source}\nQUALIFY row_number() OVER (PARTITION BY {key} ORDER BY {first}, {second}) = 1"
        return Model(name, rows)
    if shape == "join" and table in ("scans", "payments"):
        by = rng.choice(["customer", "route", "service"])
        events, shipments = f"SELECT shipment, {first} AS first {source}", f"SELECT shipment, {by} FROM shipments WHERE {{shipments}}"
        return Model(name, f"SELECT {by}, count(*) AS n, max(first) AS most FROM ({events}) JOIN ({shipments}) USING (shipment) GROUP BY {by}",
                     sends=(f"SELECT shipment, count(*), max(first) FROM ({events}) GROUP BY 1", shipments))
    keys = f"{key} AS key" + (f", {group} AS part" if shape == "finer rollup" else "")
    return Model(name, f"SELECT {keys}, count(*) AS n, max({first}) AS most, min({second}) AS least {source} GROUP BY ALL")


def edited(model: Model, rng: random.Random) -> Model:
    """Adds a filter to the first raw table that the model reads."""
    table = next(table for table in RAW if model.reads(table))
    return replace(model, rows=re.sub(rf"\{{{table}\w*}}", rf"\g<0> AND {COLUMNS[table].trim.format(n=rng.randrange(30, 40))}", model.rows))


def with_filters(query: str) -> str:
    """Writes out the filters on dates. The Iceberg table is partitioned by the day of its timestamp, and has no column for it."""
    def dates(found: re.Match) -> str:
        table, span = found[1], found[2]
        back = f" - {WINDOW_DAYS - 1}" if span else ""
        if table == "payments":
            return f"paid_at >= $day::DATE{back} AND paid_at < $day::DATE + 1"
        return {"": "day = $day", "_week": f"day BETWEEN $day::DATE{back} AND $day", "_ever": "day <= $day"}[span]
    return re.sub(rf"\{{({'|'.join(RAW)})(\w*)}}", dates, query)


def midday(turn: int) -> Model:
    """An analyst's query about the day before."""
    return Model(f"midday_{turn}", "SELECT route, service, count(*) AS n, sum(price) AS revenue FROM shipments\n"
                 f"WHERE day = $day::DATE - 1 AND grams > {100 + turn} GROUP BY ALL ORDER BY revenue DESC, route, service LIMIT 20")


def choose_edits(models: list[Model], megabytes: dict[str, float], budget: float, rng: random.Random) -> tuple[set[str], set[str]]:
    """Returns the jobs to edit, and all that then change, since an edit changes every job downstream. One chain's head is tried first."""
    def downstream(head: Model) -> set[str]:
        found = {head.name}
        for model in models:
            if any(map(model.reads, found)):
                found.add(model.name)
        return found

    def fits(names: set[str]) -> bool:
        return sum(megabytes[name] for name in names) <= budget * 1.001

    heads = [model for model in rng.sample(models, len(models)) if any(map(model.reads, RAW))]
    chains = [head for head in heads if len(downstream(head)) > 2 and fits(downstream(head))]
    edits, changed = set[str](), set[str]()
    for head in chains[:1] + sorted(heads, key=lambda head: head.name.startswith(("small", "medium"))):
        if fits(changed | downstream(head)):
            edits.add(head.name)
            changed |= downstream(head)
    return edits, changed
