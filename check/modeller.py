"""Clients that make tables in SQL, and read them meanwhile. One client sends all the statements, each after the last
was acknowledged, so the order in which they must take effect is known."""

import time

KEEPSAKE = "keepsake"  # It is made first and never changed, so it outlives every expiry and meets every fault.


def state(client, query, table, **more):
    """Submits a statement. Its lot is far from any other, so that a count of increments cannot reach one."""
    return client.submit({"query": query, "table": table, "lot": 1000 * next(client.lab.serial), **more})


def settle(client, job):
    if job:
        client.wait(job)
        client.get(job["id"])


def prepare(client):
    client.world.models = ["model"]
    for table in (KEEPSAKE, "model"):
        settle(client, state(client, "make table", table))


def replace(client, table):
    settle(client, state(client, client.draw.choice(["make table", "count up", "count up", "botch table"]), table))


def cancel(client, table):
    if job := state(client, "make table", table):
        time.sleep(client.draw.uniform(0, 3))
        client.ask("cancel", job["id"])
        settle(client, job)


def overtake(client, table):
    """Replaces, renames or drops the table while an earlier replacement may still be running."""
    first = state(client, client.draw.choice(["make table", "count up"]), table)
    time.sleep(client.draw.choice([0, client.draw.uniform(0, 4)]))
    query, name = client.draw.choice(["make table", "rename table", "drop table"]), f"model_{next(client.lab.serial)}"
    if query == "rename table":
        client.world.models = [table, name]
    settle(client, state(client, query, table, to=name))
    settle(client, first)
    if query == "drop table":
        settle(client, state(client, "make table", table))


def change(client):
    client.draw.choice([replace, replace, cancel, overtake, overtake])(client, table := client.world.models[-1])
    download(client, table)
    time.sleep(1)


def download(client, table):
    client.insist(lambda: client.lab.get(client.site(), table, what="get table"))


def query(client, table):
    client.collect(client.submit({"query": client.draw.choice(["read table", "join table"]), "table": table}))


def read(client):
    """Reads the table by its newest name, by the one before, or the keepsake."""
    table = client.draw.choice([*client.world.models, client.world.models[-1], KEEPSAKE])
    client.draw.choice([download, query])(client, table)
    time.sleep(1.5)


def read_all(client):
    """After a site is lost. A join would need that site's input."""
    for table in client.lab.history().table_states[-1].tables:
        download(client, table)
        client.collect(client.submit({"query": "read table", "table": table}))


def drop_all(client):
    for table in client.lab.history().table_states[-1].tables:
        settle(client, state(client, "drop table", table))


CREW = [[change], [read]]
