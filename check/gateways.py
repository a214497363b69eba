"""A job that sends enough for several gateways to share a link, the blows at those gateways, and the judge of its rows."""

import re
import time
from collections.abc import Iterator
from typing import Any

import duckdb
from answers import Oracle
from folds import new_lines, strike
from history import UNFOLLOWED, History
from streams import differing
from writers import await_end

TABLE = "photos"
ROWS, FILES = 60_000, 4  # At each site. A row has 2 kB that do not compress.
# One site's bytes all cross one link, and each counts in the answer, which is small.
QUERY = """SELECT album % 50 AS shelf, count(*) AS n, sum(md5_number_lower(concat(before, image)) % 1000003)::BIGINT AS digest
    FROM (SELECT album, image, lag(right(image, 9)) OVER (PARTITION BY album ORDER BY id + {salt}) AS before FROM {table}) GROUP BY shelf"""
SENDING = re.compile(r'msg="link state" to=(\S+) rate=\d+ queued=(\d{7,})')
TOGETHER_S, BETWEEN_S = 1.5, 12


def prepare(client: Any, renew_patience: Any) -> None:
    for number, site in enumerate(client.world.holders[:2]):
        (folder := client.world.folder / "albums" / site).mkdir(parents=True)
        image = "to_base64(unhex(" + " || ".join(f"sha256(id || '-{n}')" for n in range(64)) + "))"
        with duckdb.connect(config={"threads": 1}) as db:
            for n in range(FILES):
                ids = f"range({number * ROWS + n}, {(number + 1) * ROWS}, {FILES}) ids(id)"
                db.execute(f"COPY (SELECT id, (hash(id) % 9000)::INT AS album, {image} AS image FROM {ids}) TO '{folder}/{n}.parquet'")
        renew_patience()
        client.ask("load", TABLE, folder, site=site, what="load photos", kill_after=90)


def digest(client: Any) -> None:
    """The salt changes no row. It keeps the job from using an earlier one's work."""
    salt = next(client.lab.serial)
    args = ["submit", UNFOLLOWED + QUERY.format(table=TABLE, salt=salt), "--request-id", f"g{salt}", "--name", f"g{salt}", "--placement", "single"]
    for job in client.ask(*args, what="write")["got"]:
        if (end := await_end(client, job["id"]))["exit"] != 0:
            client.lab.record("gave up", end["began"], error=f"a job on {TABLE} did not finish: {end['error']}")
            return
        client.insist(lambda job=job: client.lab.printed("digest", client.site(), ["get", job["id"], "-"], {"job": job["id"]}))
        client.ask("drop", job["id"], what="write")
    time.sleep(0.3)


def ambush(lab: Any, nemesis: Any, seconds: float) -> None:
    """Strikes one of two nodes that both have a megabyte waiting for the same site."""
    sending: dict[tuple[str, str], float] = {}
    calm_until, until = 0.0, lab.now() + seconds
    for node, text in new_lines(lab, lambda: lab.now() < until):
        for to, _ in SENDING.findall(text):
            sending[node, to] = now = lab.now()
            carriers = [peer for peer in lab.world.nodes(node.split("/")[0]) if sending.get((peer, to), 0) > now - TOGETHER_S]
            if len(carriers) > 1 and now > calm_until:
                strike(nemesis, nemesis.draw.choice(carriers), "link's sharing")
                calm_until = lab.now() + BETWEEN_S


def shared_links_lose_nothing(history: History, oracle: Oracle) -> Iterator[str]:
    if calls := history.all("digest"):
        oracle.db.execute(f"""CREATE OR REPLACE TABLE digests AS {QUERY.format(table=f"'{oracle.folder}/world/albums/*/*.parquet'", salt=0)}""")
    for call in calls:
        if call["exit"] == 3:
            yield f"the output of job {call['ask']['job']} was refused: {call['error']}"
        elif call["exit"] == 0 and (wrong := differing(oracle, call["file"], "FROM digests")):
            yield f"job {call['ask']['job']} differs in {wrong} rows"


def reached(history: History) -> Iterator[str]:
    yield from ("jobs that filled fast links" for _ in history.all("digest", exit=0))


CREW = [[digest]]
