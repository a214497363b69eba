"""Debts that no loader has left. The check forgoes one only after it has seen the wait, and has judged that it was due.

Only a site that has really lost most disks of its log may need `braid forgo`. Any other such wait runs out the patience, and fails the run.
"""

import re
from typing import Any

from history import UNFOLLOWED, History
from streams import CORRECTION

LOST_LOG = re.compile(r"at site (\w+), the site has lost its record of its newest loads")
UNPUBLISHED_S = 150  # How long before the loss a load may have been confirmed, and not published: a cut and a batch.


def losses(history: History, site: str) -> list[dict]:
    return [fault for fault in history.all("fault") if site in fault.get("logs_lost", ())]


def loaded_tables(history: History, site: str) -> set[str]:
    return {entry["sent"][1] for entry in history.entries if entry.get("site") == site and entry.get("sent", [""])[0] == "load"}


def lots_in_doubt(history: History, site: str) -> list[dict]:
    """The shippers' lots that the site confirmed just before it lost its log, but for those that were dropped or replaced."""
    since = max(fault["began"] for fault in losses(history, site)) - UNPUBLISHED_S
    dropped = {call["lot"] for call in history.all("unship")}
    corrected = {plan["day"] for plan in history.all("lot", site=site) if plan["kind"] == CORRECTION}
    sound = {plan["lot"] for plan in history.all("lot", site=site) if plan["day"] not in corrected} - dropped
    return list({call["lot"]: call for call in history.all("ship", site=site, exit=0) if call["ended"] > since and call["lot"] in sound}.values())


def forgo_lost_log(client: Any, site: str) -> None:
    """A lost log owes the tables that its site has loaded, and no others."""
    loaded = loaded_tables(client.lab.history(), site)
    for table in client.ask("tables")["got"]:
        if table["name"] in loaded or any(at["site"] == site for at in table.get("sites", [])):  # The lab loads some tables itself.
            client.ask("forgo", table["name"], site=site, what="forgo of a lost log")


def take_advice(client: Any, advice: str) -> None:
    """Does what a waiting job says, if that is due."""
    for site in set(LOST_LOG.findall(advice)):
        if losses(history := client.lab.history(), site) and site in client.world.sites:
            for call in lots_in_doubt(history, site):
                client.ask(*call["sent"], site=site, what="ship", lot=call["lot"])
            forgo_lost_log(client, site)


def demand_wait(client: Any, site: str) -> None:
    """A job on the table of a site that has come back empty must say that it waits for the site's newest loads."""
    lab = client.lab
    for job in client.ask("submit", UNFOLLOWED + "SELECT sum(id) FROM trips", "--request-id", f"d{next(lab.serial)}", what="write")["got"]:
        client.insist(
            lambda job=job: lab.call(client.site(), "wait", job["id"], "--timeout", "2s", what="write"),
            lambda reply: site in LOST_LOG.findall(reply["error"]),
        )
        client.ask("cancel", job["id"], what="write")
