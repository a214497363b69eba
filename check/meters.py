"""A client whose named jobs read a window of days night after night, so that braid makes slices for them."""

import datetime
import time
from collections.abc import Callable
from typing import Any

from answers import WINDOWS
from history import UNFOLLOWED

FIRST_DAY = datetime.date(2010, 1, 1)  # Far from the dates of the other tables.
WIDTH = 4  # Days.
CALM_NIGHTS = 5  # At most.
BLOWS = ["kill node", "pause node", "kill site", "cut site", "cut link", "kill all"]


def day(n: int) -> str:
    return str(FIRST_DAY + datetime.timedelta(n))


def days_begun(client: Any) -> int:
    return len({call["partition"] for call in client.lab.history().all("meter")})


def load(client: Any, site: str, n: int, *flags: str) -> None:
    """Each call notes all the lots that the site has of that day once it has succeeded."""
    lot, partition = next(client.lab.serial), f"day={day(n)}"
    earlier = client.lab.history().all("meter", site=site, partition=partition)
    lots = [*earlier[-1]["lots"], lot] if earlier and "--replace" not in flags else [lot]
    folder = client.world.write_meters(partition, lot)
    client.ask("load", "meters", folder, *flags, site=site, what="meter", lot=lot, lots=lots, partition=partition)


def amend(client: Any, newest: int) -> None:
    """Replaces a site's rows of an earlier day of the window, or adds a late load to them. A slice may have those rows."""
    draw = client.draw
    ways = [[], ["--replace", "--drop-unmatched"]]  # Each lot has its own folder, and one may take the place of several.
    load(client, draw.choice(client.world.homes()), newest - draw.randint(1, WIDTH - 1), *draw.choice(ways))


def submit(client: Any, newest: int) -> list[dict]:
    window = {"first": day(newest - WIDTH + 1), "last": day(newest)}
    jobs = [client.submit(window | {"query": q}, name=f"{q.replace(' ', '_')}_window", placement="priced") for q in WINDOWS]
    return [job for job in jobs if job]


def collect(client: Any, jobs: list[dict]) -> None:
    """Also reads each name in SQL, which needs no job. No other client uses these names."""
    for job in jobs:
        if client.wait(job):
            client.lab.explain(client.site(), job["id"])
            client.get(job["id"])
            query = f'{UNFOLLOWED}FROM "{job["name"]}"'
            client.lab.printed("direct read", client.site(), ["sql", query], {"job": job["id"]})


def prepare(client: Any, renew_patience: Callable[[], None]) -> None:
    """Braid makes slices only for a job that has recurred, so two nights pass before the faults begin."""
    for n in range(WIDTH + 1):
        renew_patience()
        for site in client.world.homes():
            load(client, site, n)
        if n >= WIDTH - 1:
            collect(client, submit(client, n))


def has_read_slices(client: Any) -> bool:
    stages = [stage for look in client.lab.history().all("explain") for stage in look["stages"]]
    return any(side["slices"] for stage in stages for side in stage.get("reuse", []))


def warm_up(client: Any, renew_patience: Callable[[], None]) -> None:
    """Plays calm nights until a job has read slices, so that the faults have some to meet."""
    for _ in range(CALM_NIGHTS):
        if not has_read_slices(client):
            renew_patience()
            night(client, blow=lambda: None)


def night(client: Any, blow: Callable[[], None] | None = None) -> None:
    """One site may load only after the jobs' submission. Earlier days may change before the jobs, and under them."""
    draw, newest = client.draw, days_begun(client)
    sites = draw.sample(client.world.homes(), len(client.world.homes()))
    late = sites.pop() if not blow and draw.random() < 0.5 else None
    for site in sites:
        load(client, site, newest)
    time.sleep(draw.uniform(1, 4))
    if draw.random() < 0.5:
        amend(client, newest)
    jobs = submit(client, newest)
    if late:
        load(client, late, newest)
    if blow:
        blow()
    elif jobs and draw.random() < 0.6:
        client.await_pin(jobs[-1])
        amend(client, newest)
    collect(client, jobs)


def strike_readers(client: Any, nemesis: Any, renew_patience: Callable[[], None]) -> None:
    """Slices have the lowest priority, so a busy cluster makes few. These nights run alone, each with a fault under its jobs."""
    for kind in client.draw.sample(BLOWS, 3):
        renew_patience()
        fault = nemesis.make(kind, client.draw.choice([2, 6]))  # After four seconds a site is dark.

        def blow(fault: Any = fault) -> None:
            nemesis.inject(fault)
            time.sleep(fault.seconds)

        night(client, blow)
