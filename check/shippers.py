"""Shippers that feed a table with a watermark and a copy by key, and the jobs that read it. streams.py judges them."""

import datetime
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import debts
import restarts
from clients import ENDED, Client, Shift
from history import UNFOLLOWED
from streams import CHAIN, CORRECTION, CREATE, LATE, ON_TIME, QUERY, STATE, TABLE, write_chain
from writers import define
from writes import is_doomed

FIRST_DAY = datetime.date(2012, 1, 1)  # It gets late lots for ever, and no chain reads it.
SHIPPERS, LOTS_EACH = 3, 2  # Of a day at a site.
LATE_SHIPPERS = 6
CALM_NIGHTS = 5  # At most.
DARK_S = 15
READS = {"direct": ["sql", UNFOLLOWED + "FROM {}"], "job": ["sql", UNFOLLOWED + "FROM {} ORDER BY ALL"], "download": ["get", "{}", "-"]}


def day(n: int) -> str:
    return str(FIRST_DAY + datetime.timedelta(n))


def nights_ended(client: Any) -> int:
    return len(client.lab.history().all("chain ended"))


def plan_lot(client: Any, site: str, n: int, kind: str) -> tuple[int, list]:
    lot = next(client.lab.serial)
    args = ["load", TABLE, client.world.write_pings(day(n), lot), *["--replace", "--drop-unmatched"] * (kind == CORRECTION)]
    if is_spoilt := "rejects" in client.world.extras and kind == LATE and client.draw.random() < 0.4 and nights_ended(client) > 0:
        args[2:] = [client.world.write_spoilt_pings(args[2], lot), "--on-error", "quarantine"]
    client.lab.record("lot", client.lab.now(), lot=lot, site=site, day=day(n), kind=kind, spoilt=is_spoilt)
    return lot, args


def ship(client: Any, site: str, n: int, kind: str) -> dict:
    """A shipper may be killed, and may send again what has been confirmed. It never gives a lot up."""
    lot, args = plan_lot(client, site, n, kind)
    if client.draw.random() < 0.15:
        client.lab.call(site, *args, kill_after=client.draw.uniform(0.1, 0.7), what="ship", lot=lot)
    reply = client.ask(*args, site=site, what="ship", lot=lot)
    if client.draw.random() < 0.15:
        client.ask(*args, site=site, what="ship", lot=lot)
    return reply


def deliver(client: Any, site: str, n: int) -> None:
    """Several shippers bring a site's day side by side. The site then says that it is whole."""

    def shipper(number: int) -> None:
        own = Client(client.lab, client.shift, f"shipper {number} of {site} {n}")
        for _ in range(LOTS_EACH):
            ship(own, site, n, ON_TIME)

    with ThreadPoolExecutor() as pool:
        list(pool.map(shipper, range(SHIPPERS)))
    client.ask("load", TABLE, "--through", f"{day(n + 1)}T00:00", site=site, what="through", day=day(n))


def ship_late(client: Any) -> None:
    """Only a lot that had one try is dropped, since another try could bring it back. Jobs then wait for the site's next load of that day."""
    reply = ship(client, site := client.draw.choice(client.world.homes()), 0, LATE)
    if client.draw.random() < 0.1 and reply["exit"] == 0 and len(client.lab.history().all("ship", lot=reply["lot"])) == 1:
        time.sleep(client.draw.uniform(0, 3))
        client.ask("drop", "--table", TABLE, "--load", reply["got"][0]["load"], what="unship", lot=reply["lot"])
        ship(client, site, 0, LATE)
    time.sleep(client.draw.uniform(0.2, 2))


def await_read(client: Any, job: str) -> dict:
    """No dropped lot is ever repeated, so a dark site that passes over lots never comes to owe one."""

    def wait() -> dict:
        reply = client.lab.call(client.site(), "wait", job, "--timeout", "6s", what="write")
        debts.take_advice(client, reply["error"])
        return reply

    return client.insist(wait, lambda reply: reply["exit"] == 3 or any(seen["state"] in ENDED for seen in reply["got"]))


def read(client: Any, first: int, last: int) -> None:
    lab, submitted = client.lab, client.lab.now()
    query = QUERY.format(table=TABLE, where=f"day BETWEEN '{day(first)}' AND '{day(last)}'")
    for job in client.ask("submit", UNFOLLOWED + query, "--request-id", (name := f"p{next(lab.serial)}"), "--name", name, what="write")["got"]:
        if (end := await_read(client, job["id"]))["exit"] != 0:
            lab.record("gave up", submitted, error=f"a read of {TABLE} did not finish: {end['error']}")
            return
        stages = [stage for line in lab.client(client.site(), ["explain", job["id"]], 10)["got"] for stage in line.get("run", {}).get("stages", [])]
        copied = any(side["copy_key"] and side["slices"] for stage in stages for side in stage.get("reuse", []))
        ask = {"job": job["id"], "first": day(first), "last": day(last), "submitted": submitted, "finished": end["ended"], "copied": copied}
        client.insist(lambda ask=ask: lab.printed("read pings", client.site(), ["get", ask["job"], "-"], ask))
        client.ask("drop", job["id"], what="write")


def read_history(client: Any) -> None:
    newest = nights_ended(client)
    read(client, 0, client.draw.choice([0, newest]))


def count_rejects(client: Any) -> None:
    """One job counts each lot's rows and its rejected lines, and the rows once more in a way that statistics could answer."""
    where = f"WHERE day = '{day(0)}'"
    rows = f"SELECT lot, count(*) AS n FROM {TABLE} {where} GROUP BY lot"
    rejected = f"SELECT split_part(text, ',', 1)::INT AS lot, count(*) AS rejected FROM rejects.{TABLE} {where} GROUP BY 1"
    query = f"SELECT *, (SELECT count(*) FROM {TABLE} {where}) AS total FROM ({rows}) FULL JOIN ({rejected}) USING (lot)"
    client.lab.printed("count rejects", client.site(), ["sql", UNFOLLOWED + query], {})
    time.sleep(client.draw.uniform(0, 3))


def read_state(client: Any, table: str, how: str) -> None:
    ask, args = {"night": nights_ended(client), "table": table, "how": how}, [arg.format(table) for arg in READS[how]]
    client.insist(lambda: client.lab.printed("read state", client.site(), args, ask), lambda reply: reply["exit"] == 0)


def run_chain(client: Any, n: int) -> None:
    """The same command goes on from wherever a fault or a cancellation has stopped the night."""
    args = ["submit", client.world.folder / "chain", "--param", f"day={day(n)}", "--param", f"night={n}", "--request-id", f"chain-{n}", "--retry"]
    if client.insist(lambda: client.lab.call(client.site(), *args, what="chain", night=n), lambda reply: reply["exit"] == 0)["exit"] == 0:
        client.lab.record("chain ended", client.lab.now(), night=n, day=day(n))


def cancel_a_step(client: Any) -> None:
    time.sleep(client.draw.uniform(0, 2))
    jobs = client.lab.call(client.site(), "jobs", "--active", what="write")["got"]
    if steps := [job["id"] for job in jobs if job["table"] in CHAIN and job["state"] not in ENDED]:
        client.lab.call(client.site(), "cancel", client.draw.choice(steps), what="write")


def night(client: Any) -> None:
    """The chain and a reader are submitted before the day has come. An earlier day may be corrected meanwhile."""
    n, draw, homes = nights_ended(client) + 1, client.draw, client.world.homes()
    other = lambda name: Client(client.lab, client.shift, f"{name} {n}")
    with ThreadPoolExecutor(len(homes) + 2) as pool:
        waiting = [pool.submit(run_chain, other("chain"), n), pool.submit(read, other("early reader"), max(0, n - 2), n)]
        list(pool.map(lambda site: deliver(other(site), site, n), homes))
        if draw.random() < 0.3:
            cancel_a_step(client)
        if n > 1 and draw.random() < 0.5:
            ship(client, draw.choice(homes), n - 1, CORRECTION)
        for each in waiting:
            each.result()
    read_state(client, draw.choice([STATE, STATE, "ping_report"]), draw.choice(list(READS)))


def prepare(client: Any, renew_patience: Callable[[], None]) -> None:
    """Plays calm nights until a job has read the copy, so that the faults have one to meet."""
    write_chain(client.world.folder / "chain", UNFOLLOWED)
    define(client, CREATE)
    client.ask("declare", TABLE, "--copy-by", "meter")
    for site in client.world.homes():
        ship(client, site, 0, LATE)
    client.ask("declare", TABLE, "--sites", ",".join(client.world.homes()), "--watermark", "seen_at")
    for _ in range(CALM_NIGHTS):
        if not any(call["ask"]["copied"] for call in client.lab.history().all("read pings")):
            renew_patience()
            night(client)
            time.sleep(2)
            read(client, 0, nights_ended(client))


def load_in_the_dark(client: Any, nemesis: Any) -> None:
    """A site that is cut off confirms each load at its first try. A job that was submitted meanwhile must have them all."""
    lab, site = client.lab, client.draw.choice(client.world.homes())
    nemesis.inject(nemesis.make("cut site", DARK_S, site))
    began, replies = lab.now(), []

    def shipper(_: int) -> None:
        while lab.now() < began + DARK_S - 7:
            lot, args = plan_lot(client, site, 0, LATE)
            replies.append(lab.call(site, *args, what="ship", lot=lot))
            if replies[-1]["exit"] != 0:
                client.ask(*args, site=site, what="ship", lot=lot)

    with ThreadPoolExecutor() as pool:
        list(pool.map(shipper, range(SHIPPERS)))
    lab.record("dark loads", began, site=site, tried=len(replies), confirmed=sum(reply["exit"] == 0 for reply in replies))
    elsewhere = Shift(set(client.world.sites) - {site})
    elsewhere.give_up = client.shift.give_up
    read(Client(lab, elsewhere, "beside the dark"), 0, 0)


def cut_power(client: Any, nemesis: Any, renew_patience: Callable[[], None]) -> None:
    """All of a site's nodes die while loads are being confirmed, and their unsynced files are torn."""
    for kind in ("kill site", "kill all"):
        renew_patience()
        site = client.draw.choice(client.world.homes())
        with ThreadPoolExecutor() as pool:
            loads = [pool.submit(ship, Client(client.lab, client.shift, f"{kind} {n}"), site, 0, LATE) for n in range(2 * SHIPPERS)]
            time.sleep(client.draw.uniform(0.2, 1))
            restarts.strike(client, nemesis, nemesis.make(kind, restarts.OUTAGE, site))
            for load in loads:
                load.result()
        read(client, 0, 0)


def audit(client: Any) -> None:
    read(client, 0, nights_ended(client))
    for how in READS if not is_doomed(client.lab.history(), STATE) else ():
        read_state(client, STATE, how)


def drop(client: Any) -> None:
    for table in CHAIN:
        define(client, f"DROP TABLE {table}")
    client.ask("drop", "--table", TABLE)


CREW = [[night], [read_history], *[[ship_late]] * LATE_SHIPPERS]
