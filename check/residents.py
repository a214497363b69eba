"""Clients of a table whose emails must stay in a region, and which one user may not read. regions.py judges them."""

import contextlib
import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import marks
from history import UNFOLLOWED
from regions import BARRED, FIRST_CARDS, MUST_STAY, NOT_ALLOWED, QUERIES, TRUSTED, WITHHELD
from world import write_rows
from writers import await_end, define

DRIVERS = 4000
DARK = 20  # Seconds: enough for braid to see that the site is dark, wait out the policy, and copy.
WAYS = ["sql", "psql", "get", "unconfirmed"]


@contextlib.contextmanager
def searching(lab: Any) -> Iterator[None]:
    began, line = lab.now(), [sys.executable, marks.__file__, lab.root, *lab.world.region]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as search:
        try:
            yield
        finally:
            lab.record("mark search", began, **json.loads(search.communicate()[0]))


def read(client: Any, site: str, how: str, query: str, user: str | None = None, salt: int = 1, name: str = "") -> dict:
    """A download is of the output `name`, which must hold the answer to the query."""
    ask, sql = {"how": how, "query": query, "user": user, "salt": salt}, UNFOLLOWED + QUERIES[query].format(salt=salt)
    if how == "psql":
        return client.lab.postgres("restricted read", site, [sql], ask, user)
    get = ["get", name or query, "-"]
    args = {"sql": ["sql", sql], "get": get, "unconfirmed": [*get, "--unconfirmed"]}[how]
    return client.lab.printed("restricted read", site, args, ask, user)


def demand(client: Any, *args: Any, **more: Any) -> None:
    """Repeats a read until it is answered or refused."""
    client.insist(
        lambda: read(client, *args, **more),
        lambda reply: reply["exit"] in (0, 3) or any(s in reply["error"] for s in (MUST_STAY, NOT_ALLOWED, WITHHELD)),
    )


def publish(client: Any, user: str | None = None) -> dict:
    """Makes a restricted output with bytes of its own, and returns the arguments with which to read it."""
    salt = next(client.lab.serial)
    name, sql = f"emails_{salt}", UNFOLLOWED + QUERIES["computed"].format(salt=salt)
    for job in client.ask("submit", sql, "--name", name, "--request-id", name, user=user, what="write")["got"]:
        await_end(client, job["id"])
    return {"query": "computed", "salt": salt, "name": name}


def prepare(client: Any, renew_patience: Callable[[], None]) -> None:
    lab, world = client.lab, client.world
    renew_patience()
    lab.record("region", lab.now(), sites=world.region)
    client.ask("declare", "drivers", "--stay-in", ",".join(world.region), "--columns", "email", what="stay in")
    sites = [site for site in world.region if site in world.holders]
    for i, site in enumerate(sites):
        folder = world.folder / "lots" / "drivers" / site / "all"
        write_rows(folder / f"{site}.parquet", "drivers", range(i, DRIVERS, len(sites)))
        client.ask("load", "drivers", folder, site=site, what="restricted load")
    for user in (BARRED, TRUSTED):
        client.ask("user", "add", user, "--roles", "submit", "--out", lab.profile(user), site=world.landlord)
    world.barred_output = publish(client, BARRED)
    for site in world.region:  # Whatever a node remembers of this read must not outlast the grant.
        demand(client, site, "get", user=BARRED, **world.barred_output)
    renew_patience()
    define(client, f"GRANT SELECT ON drivers TO {TRUSTED}")
    define(client, "REVOKE SELECT ON drivers FROM PUBLIC")
    lab.record("revoked", lab.now())
    at_every_site(client, lambda site: demand(client, site, "get", user=BARRED, **world.barred_output))
    # It is younger than the REVOKE, so even a copy of the ledger that is out of date gives no right to it.
    define(client, f"CREATE TABLE cards PARTITIONED BY (tier) AS {FIRST_CARDS}")
    define(client, "INSERT INTO cards FROM drivers WHERE truck % 2 = 1")
    renew_patience()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda query: demand(client, world.region[0], "sql", query), QUERIES))
    renew_patience()
    audit(client)


def at_every_site(client: Any, visit: Callable[[str], None]) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(visit, client.shift.sites))


def audit(client: Any) -> None:
    """Tries every way in at every site, so that no run leaves one to chance."""

    def visit(site: str) -> None:
        for how in WAYS:
            demand(client, site, how, "cards", TRUSTED)
            demand(client, site, how, "cards", BARRED)
        for query in ("matched", "botched"):
            demand(client, site, "sql", query)

    at_every_site(client, visit)


def query(client: Any, users: tuple[str | None, ...] = (None, TRUSTED)) -> None:
    draw = client.draw
    how = draw.choice([*WAYS, "sql", "sql", "sql", "psql"])
    name = draw.choice(list(QUERIES)) if how in ("sql", "psql") else "cards"
    read(client, client.site(), how, name, draw.choice(users), draw.randint(1, 999))
    time.sleep(2)


def query_without_grant(client: Any) -> None:
    read(client, client.site(), "get", user=BARRED, **client.world.barred_output)
    query(client, (BARRED,))
    time.sleep(2)


def darken(client: Any, nemesis: Any, renew_patience: Callable[[], None]) -> None:
    """A site that has a restricted output stays away for so long that braid copies its other outputs elsewhere."""
    lab, region = client.lab, client.world.region
    renew_patience()
    output = publish(client)
    attempt = await_end(client, output["name"])["got"][0]["attempt"]
    census = lab.census(client.world.nodes(), f"kept/{attempt}")
    dark = client.draw.choice([site for site in region if any(census[node] for node in client.world.nodes(site))])
    until = lab.now() + DARK
    nemesis.inject(nemesis.make("kill site", DARK, dark), region=True)
    while lab.now() < until:
        for site in (site for site in client.shift.sites if site != dark):
            read(client, site, "get", user=client.draw.choice([TRUSTED, TRUSTED, BARRED]), **output)
        time.sleep(1)


def read_after_loss(client: Any, output: dict) -> None:
    """The output was made after the last corruption, so nothing excuses its loss."""
    at_every_site(client, lambda site: demand(client, site, "get", **output))
    at_every_site(client, lambda site: demand(client, site, "get", user=BARRED, **output))


CREW = [[query], [query_without_grant]]
