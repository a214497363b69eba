"""Every site loads the same partition of `stock` with `--replace`, also once one of them has another's rows."""

import time


def restock(client, site, lot=None):
    """Replaces the site's rows with a new lot, or repeats the command that loaded this one."""
    if not lot:
        client.world.write_lot("stock", "shelf=1", lot := next(client.lab.serial))
    notes = {"what": "restock", "lot": lot, "step": next(client.lab.serial)}
    client.ask(*command(client, lot), site=site, **notes)


def command(client, lot):
    return "load", "stock", client.world.folder / "lots" / "stock" / str(lot) / "shelf=1", "--replace"


def last_lot(client, site):
    return client.lab.history().versions(site, "restock")[-1].lot


def prepare(client):
    for site in client.world.holders:
        restock(client, site)


def correct(client, site=None):
    site = site or client.draw.choice(client.world.homes())
    for lot in (last_lot(client, site), None):
        restock(client, site, lot)
        client.collect(client.submit({"query": "stock"}))
    time.sleep(2)


def repeat_after_undo(client, site):
    """The site's rows have moved, and it is back in service. Its script must add nothing, or be refused."""
    client.ask(*command(client, last_lot(client, site)), site=site, what="restock again")
    client.collect(client.submit({"query": "stock"}))
