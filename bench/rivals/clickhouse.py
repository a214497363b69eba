"""Push down, and merge at one site: a ClickHouse server at each site, with Distributed tables, as a guest of the lab.

It runs the single rollups, `skew` and `joins`, with queries written by hand. Each site's share of a query is a view that
sorts its rows, so that zstd does well on the wire. The initiator is the site whose slowest link is done soonest. It keeps
one copy of the output. Written for Debian's clickhouse-server 18.16, which has no telemetry; $CLICKHOUSE_SERVER names another program.
"""
import http.client
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import BinaryIO
from urllib.parse import quote

import duckdb
import hosted

# A type's form in ClickHouse, the way there, and the way back. Times are microseconds if they must be, and money is cents.
TYPES = {"BIGINT": ("Int64", "@", "@::BIGINT"), "HUGEINT": ("Int64", "@", "@::BIGINT"), "UBIGINT": ("UInt64", "@", "@::UBIGINT"),
         "DOUBLE": ("Float64", "@", "@::DOUBLE"), "VARCHAR": ("String", "@", "@"), "BOOLEAN": ("UInt8", "@::INT", "@::BOOLEAN"),
         "DECIMAL": ("Int64", "(@ * 100)::BIGINT", "@::BIGINT * 0.01"),
         "TIMESTAMP": ("UInt32", "epoch_us(@) // 1000000", "make_timestamp(@::BIGINT * 1000000)"),
         "MICROSECONDS": ("Int64", "epoch_us(@)", "make_timestamp(@::BIGINT)")}

# A job's views at each site, and the initiator's query, in which all_X is the Distributed table over X.
ROLLUP = ({"sensors": "SELECT sensor, toUInt32(count()) AS n, sum(grams) AS g, min(read_at) AS t, max(celsius) AS c, max(frame) AS f "
                      "FROM readings GROUP BY sensor ORDER BY sensor"},
          "SELECT sensor, sum(n), sum(g), min(t), max(c), max(f) FROM (SELECT * FROM all_sensors) GROUP BY sensor")
JOBS = {
    "sensor-rollup": ROLLUP,
    "over-limit": (
        {"cold": "SELECT toUInt32(account) AS a, charged_at, toUInt32(amount) AS m FROM charges WHERE account != 0 ORDER BY a, charged_at"},
        """SELECT plan, sum(n), sum(total) FROM (
           SELECT plan, count() AS n, sum(m) AS total FROM (SELECT toInt64(a) AS account, charged_at, m FROM (SELECT * FROM all_cold))
           ANY INNER JOIN (SELECT * FROM all_limits) USING account WHERE m > cap AND charged_at > since GROUP BY plan
           UNION ALL SELECT plan, count() AS n, toUInt64(sum(amount)) AS total FROM all_charges
           GLOBAL ANY INNER JOIN (SELECT * FROM all_limits WHERE account = 0) USING account WHERE amount > cap AND charged_at > since GROUP BY plan) GROUP BY plan"""),
    "large-wrong-amount": (
        {"unsettled": "SELECT shipment, card, amount FROM payments WHERE (shipment, amount) NOT IN (SELECT shipment, price FROM default.shipments) ORDER BY shipment",
         "prices": "SELECT shipment, toUInt32(price) AS p FROM shipments ORDER BY shipment"},
        "SELECT shipment, card, amount, p FROM (SELECT * FROM all_unsettled) ANY INNER JOIN (SELECT * FROM all_prices) USING shipment WHERE amount != p"),
    "large-unpaid": (
        {"open": "SELECT shipment, toUInt16(route) AS r, toUInt32(price) AS p FROM shipments WHERE shipment NOT IN (SELECT shipment FROM default.payments) ORDER BY shipment",
         "abroad": "SELECT DISTINCT shipment FROM payments WHERE shipment NOT IN (SELECT shipment FROM default.shipments) ORDER BY shipment"},
        "SELECT r, count(), sum(p) FROM (SELECT * FROM all_open) WHERE shipment NOT IN (SELECT shipment FROM all_abroad) GROUP BY r"),
    "large-disputed-trail": ({},
        """SELECT shipment, card, sum(n), max(t), max(l) FROM (SELECT shipment, card FROM all_payments WHERE disputed) ANY INNER JOIN
           (SELECT shipment, count() AS n, max(scanned_at) AS t, max(label) AS l FROM all_scans
            WHERE shipment GLOBAL IN (SELECT shipment FROM all_payments WHERE disputed) GROUP BY shipment) USING shipment GROUP BY shipment, card"""),
    "large-card-in-two-places": ({},
        """SELECT card, count(), min(t) FROM
           (SELECT card, region, paid_at FROM all_payments WHERE card GLOBAL IN (SELECT card FROM all_payments WHERE disputed) ORDER BY card)
           ALL INNER JOIN (SELECT card, region AS r, paid_at AS t FROM all_payments WHERE disputed) USING card
           WHERE region != r AND abs(toInt64(paid_at) - t) < 600 GROUP BY card"""),
}

SETTINGS = {"network_compression_method": "zstd", "network_zstd_compression_level": 3, "connect_timeout_with_failover_ms": 20000,
            "receive_timeout": 3600, "send_timeout": 3600, "http_receive_timeout": 3600, "http_send_timeout": 3600, "max_memory_usage": 0}
tags = lambda pairs: "".join(f"<{name}>{value}</{name}>" for name, value in pairs.items())


def start(night: hosted.Night, site: dict) -> subprocess.Popen:
    hosted.enter(site)
    folder = night.scratch / site["name"]
    folder.mkdir()
    shards = "".join(f"<shard><replica>{tags({'host': s['addr'], 'port': 9000})}</replica></shard>" for s in night.sites.values())
    (folder / "config.xml").write_text(tags({"yandex": tags({
        "logger": tags({"level": "warning", "log": night.out / f"logs/{site['name']}.log"}), "listen_host": site["addr"], "tcp_port": 9000,
        "http_port": 8123, "path": f"{folder}/", "tmp_path": f"{folder}/tmp/", "mark_cache_size": 1 << 26, "timezone": "UTC",
        "remote_servers": tags({"sites": shards}), "quotas": "<default/>",
        "profiles": tags({"default": tags(SETTINGS | {"max_threads": min(site["slots"], len(os.sched_getaffinity(0)))})}),
        "users": tags({"default": tags({"password": "", "profile": "default", "quota": "default",
                                        "networks": "".join(f"<ip>{s['addr']}</ip>" for s in night.sites.values())})})})}))
    return subprocess.Popen([os.environ.get("CLICKHOUSE_SERVER", "clickhouse-server"), f"--config-file={folder}/config.xml"], cwd=folder)


def ask(site: dict, sql: str, body: bytes = b"", into: BinaryIO | None = None) -> bytes:
    hosted.enter(site)
    connection = http.client.HTTPConnection(site["addr"], 8123, blocksize=1 << 20)
    connection.request("POST", f"/?query={quote(sql)}", body)
    reply = connection.getresponse()
    if reply.status != 200:
        raise RuntimeError(reply.read().decode())
    if into:
        shutil.copyfileobj(reply, into)
    return reply.read()


def forms(rows: duckdb.DuckDBPyRelation, microseconds: list[str]) -> dict[str, tuple[str, str, str]]:
    return {column: TYPES["MICROSECONDS" if column in microseconds else str(kind).split("(")[0]] for column, kind in zip(rows.columns, rows.types)}


def load(night: hosted.Night, db: duckdb.DuckDBPyConnection, site: dict) -> None:
    for tries in range(600):
        try:
            ask(site, "SELECT 1")
            break
        except ConnectionError:
            time.sleep(0.1)
    read = " ".join(night.jobs.values())
    for table in [table for table in night.tables if re.search(rf"\b{table}\b", read)]:
        columns = {c: form for c, form in forms(db.table(table), ["read_at"]).items() if re.search(rf"\b{c}\b", read)}
        ask(site, f"CREATE TABLE {table} ({', '.join(f'{c} {form[0]}' for c, form in columns.items())}) ENGINE = MergeTree ORDER BY tuple()")
        ask(site, f"CREATE TABLE all_{table} AS {table} ENGINE = Distributed(sites, default, {table})")
        text = night.scratch / f"{site['name']}.csv"
        for file in night.files(table, site["name"]):
            db.execute(f"COPY (SELECT {', '.join(form[1].replace('@', c) for c, form in columns.items())} FROM '{file}') TO '{text}' (HEADER false)")
            ask(site, f"INSERT INTO {table} FORMAT CSV", text.read_bytes())
            text.unlink()
    for name in night.jobs:
        for view, sql in JOBS[name][0].items():
            ask(site, f"CREATE VIEW {view} AS {sql}")
            ask(site, f"CREATE TABLE all_{view} AS {view} ENGINE = Distributed(sites, default, {view})")


def initiator(night: hosted.Night) -> dict:
    """Returns the site, taking each site's partials to be about half of its input."""
    held = {site: sum(os.path.getsize(file) for table in night.tables for file in night.files(table, site)) / 2 for site in night.sites}
    def seconds(to: str) -> float:
        horizon = 100.0
        for _ in range(5):
            horizon = max(held[site] / night.rates(horizon)[site, to] for site in held if site != to)
        return horizon
    return night.sites[min(night.sites, key=seconds)]


def play(night: hosted.Night, db: duckdb.DuckDBPyConnection, head: dict, name: str) -> None:
    """The judge reads Parquet, which this ClickHouse cannot write. The log says how long the query alone took."""
    text, folder = night.scratch / f"{name}.csv", night.out / "results" / name
    try:
        with open(text, "wb") as into:
            ask(head, f"{JOBS[name][1]} FORMAT CSV", into=into)
        print(f"{time.monotonic() - night.zero:.1f} {name} has its rows")
        columns = forms(db.sql(night.jobs[name]), ["first_at"] if JOBS[name] is ROLLUP else [])
        folder.mkdir(parents=True)
        db.execute(f"""COPY (SELECT {', '.join(f'{form[2].replace("@", c)} AS {c}' for c, form in columns.items())}
            FROM read_csv('{text}', header = false, auto_detect = false, columns = {dict.fromkeys(columns, 'VARCHAR')})) TO '{folder}/0.parquet'""")
        night.end(name)
    except (RuntimeError, OSError, http.client.HTTPException, duckdb.Error) as error:
        shutil.rmtree(folder, ignore_errors=True)
        night.end(name, str(error))


def main() -> None:
    night, db = hosted.Night(), duckdb.connect(config={"autoinstall_known_extensions": False, "allocator_background_threads": True})
    for table in night.tables:
        db.execute(f"CREATE VIEW {table} AS FROM read_parquet({night.files(table)})")
    servers, head = [start(night, site) for site in night.sites.values()], initiator(night)
    with ThreadPoolExecutor(len(night.sites)) as pool:
        list(pool.map(lambda site: load(night, db.cursor(), site), night.sites.values()))
        print(f"ClickHouse {ask(head, 'SELECT version()').decode().strip()}, with its initiator at {head['name']}")
        night.begin([server.pid for server in servers])
        list(pool.map(lambda name: play(night, db.cursor(), head, name), night.jobs))


if __name__ == "__main__":
    main()
