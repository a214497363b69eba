"""Logs that grow and rotate at each site, under a `braid load --follow` that is killed again and again. streams.py judges the rows."""

import gzip
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from clients import Client
from history import UNFOLLOWED
from streams import FOLLOWED

HEADER = "site,line,note\n"


def spool(client: Any, site: str) -> Path:
    return client.world.folder / "spools" / site


def written(client: Any) -> dict[str, int]:
    return {entry["site"]: entry["lines"] for entry in client.lab.history().all("lines written")}


def rotate(log: Path, number: int, how: str) -> None:
    old = log.with_name(f"{log.name}.{number}")
    if how == "copy and truncate":
        shutil.copy(log, old)
    else:
        log.rename(old)
    log.write_text(HEADER)
    if how == "compress":
        old.with_name(f"{old.name}.gz").write_bytes(gzip.compress(old.read_bytes()))
        old.unlink()


def write(client: Any) -> None:
    """One site's log gains some lines in two writes, which may part a line."""
    lab, draw, site = client.lab, client.draw, client.draw.choice(client.world.homes())
    (log := spool(client, site) / "app.csv").parent.mkdir(parents=True, exist_ok=True)
    first, count = written(client).get(site, 0), draw.choice([1, 3, 40, 2000])
    text = HEADER * (first == 0) + "".join(f'{site},{line},"one, or\ntwo lines"\n' for line in range(first, first + count))
    with log.open("a") as file:
        file.write(text[: (middle := draw.randint(0, len(text)))])
        file.flush()
        time.sleep(draw.uniform(0, 0.5))
        file.write(text[middle:])
    lab.record("lines written", lab.now(), site=site, lines=first + count)
    if draw.random() < 0.15:
        rotate(log, next(lab.serial), how := draw.choice(["rename", "compress", "copy and truncate"]))
        lab.record("rotated", lab.now(), how=how)
    time.sleep(draw.uniform(0, 1))


def follow_everywhere(client: Any) -> None:
    def follow(site: str) -> None:
        args = ["load", FOLLOWED, "--follow", spool(client, site), "--every", "1s", "--state", client.lab.scratch / f"follower-{site}"]
        client.lab.call(site, *args, what="follow", kill_after=client.draw.uniform(0.5, 8))

    time.sleep(0.2)
    with ThreadPoolExecutor() as pool:
        list(pool.map(follow, written(client)))


def count(client: Any) -> dict:
    query = f"SELECT site, count(*) AS n, count(DISTINCT line) AS lines, count(DISTINCT note) AS notes FROM {FOLLOWED} GROUP BY site"
    return client.lab.printed("count lines", client.site(), ["sql", UNFOLLOWED + query], {})


def watch(client: Any) -> None:
    time.sleep(client.draw.uniform(2, 8))
    count(client)


def audit(client: Any, renew_patience: Callable[[], None]) -> None:
    """The followers go on until a job has as many rows as were written. That job must have exactly those."""

    def has_all(reply: dict) -> bool:
        rows = (client.lab.folder / "received" / reply["file"]).read_text().splitlines()[1:]
        return reply["exit"] == 0 and sum(int(row.split(",")[1]) for row in rows) >= sum(written(client).values())

    def catch_up() -> dict:
        with ThreadPoolExecutor() as pool:
            counting = pool.submit(count, Client(client.lab, client.shift, "last count"))
            follow_everywhere(client)
            while not counting.done():
                follow_everywhere(client)
        return counting.result()

    renew_patience()
    reply = client.insist(catch_up, has_all)
    client.lab.record("all lines", reply["began"], file=reply["file"], written=written(client))


CREW = [[write], [follow_everywhere], [watch]]
