"""Upgrades a cluster, and restores its ledger, under the shippers' loads. streams.py judges the rows."""

import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import folds
from clients import Client
from shippers import LATE_SHIPPERS, day, nights_ended, plan_lot, read
from streams import LATE, MISMATCH, TABLE

OUTAGE_S = 12  # The lab starts a node again only at a time that is fixed beforehand.


def try_lots(client: Any, event: Callable[[], None]) -> list[dict]:
    """Each lot gets one try while something happens. Returns those calls."""
    lab, calls, over = client.lab, [], threading.Event()

    def shipper(number: int) -> None:
        draw = Client(lab, client.shift, f"{client.name} {number} {lab.now()}").draw
        while not over.is_set():
            lot, args = plan_lot(client, site := draw.choice(client.world.homes()), 0, LATE)
            calls.append(lab.call(site, *args, what="ship", lot=lot, kill_after=draw.choice([30, 30, 30, draw.uniform(0.1, 0.7)])))
            time.sleep(draw.uniform(0, 1))

    with ThreadPoolExecutor(LATE_SHIPPERS) as pool:
        shippers = [pool.submit(shipper, number) for number in range(LATE_SHIPPERS)]
        try:
            event()
        finally:
            over.set()
    for each in shippers:
        each.result()
    return calls


def repeat(client: Any, calls: list[dict], renew_patience: Callable[[], None]) -> None:
    def again(call: dict) -> None:
        renew_patience()
        client.ask(*call["sent"], site=call["site"], what="ship", lot=call["lot"])

    with ThreadPoolExecutor(LATE_SHIPPERS) as pool:
        list(pool.map(again, calls))


def upgrade(client: Any, nemesis: Any, renew_patience: Callable[[], None], binary: Path) -> None:
    """The earlier release dies under loads, with a site in the dark. Every lot is then offered to the new one."""
    lab = client.lab

    def end_in_the_dark() -> None:
        nemesis.rounds(4, "", lambda: False)
        nemesis.inject(nemesis.make("cut site", OUTAGE_S, client.draw.choice(client.world.homes())))
        time.sleep(client.draw.uniform(3, 8))
        nemesis.inject(nemesis.make("kill all", OUTAGE_S))
        draft.replace(lab.braid)

    draft = Path(shutil.copy(binary, f"{lab.braid}.new"))
    calls = try_lots(client, end_in_the_dark)
    lab.record("upgraded", lab.now(), confirmed=sum(call["exit"] == 0 for call in calls))
    renew_patience()
    client.ask("declare", TABLE, "--watermark", "seen_at")
    for site in client.world.homes():
        client.ask("load", TABLE, "--through", f"{day(1)}T00:00", site=site, what="through", day=day(0))
    read_while_repeating(client, calls, renew_patience, {call["site"] for call in calls if MISMATCH in call["error"]})


def read_while_repeating(client: Any, calls: list[dict], renew_patience: Callable[[], None], refusing: set[str]) -> None:
    """The first job may wait for the repeats, which must be all that it needs, unless a site has refused an earlier release's loader."""
    with ThreadPoolExecutor() as pool:
        renew_patience()
        early = pool.submit(read, Client(client.lab, client.shift, f"early {client.name}"), 0, 0)
        time.sleep(OUTAGE_S)
        repeat(client, calls, renew_patience)
        for site in sorted(refusing):
            client.ask("forgo", TABLE, site=site)
        early.result()
    renew_patience()
    read(client, 0, nights_ended(client))


def restore(client: Any, nemesis: Any, renew_patience: Callable[[], None]) -> None:
    """Every copy of the ledger is lost, some time after a backup. The sites keep their logs, and one is dark as the cluster returns."""
    lab, draw, backup = client.lab, client.draw, client.lab.scratch / "backup"

    def go_back() -> None:
        time.sleep(draw.uniform(2, 6))
        began = client.ask("backup", backup)["began"]
        time.sleep(draw.uniform(0, 20))
        if "folds" in client.world.extras:
            folds.pass_an_hour(lab, nemesis)
            time.sleep(folds.AMBUSH_S)
        nemesis.inject(nemesis.make("kill all", OUTAGE_S))
        for node in client.world.nodes():
            shutil.rmtree(lab.data(node) / "ledger", ignore_errors=True)
        node = draw.choice(client.world.nodes())
        done = lab.run(node.split("/")[0], ["restore", backup, "--config", lab.data(node).parent / "node.yaml"], 60)
        lab.record("restored", began, **done)
        nemesis.inject(nemesis.make("cut site", 2 * OUTAGE_S, draw.choice(client.world.homes())))
        time.sleep(2 * OUTAGE_S + draw.uniform(0, 10))

    read_while_repeating(client, try_lots(client, go_back), renew_patience, set())
