"""Clients that add to one table, delete from it and truncate it, with the command and with psql. deletes.py judges them."""

import time
from collections.abc import Callable
from typing import Any

from deletes import CLASSES, TABLE, has_failed
from history import UNFOLLOWED
from writers import SOURCES, await_end
from writes import is_doomed

CREATE = f"CREATE TABLE {TABLE} PARTITIONED BY (half) AS SELECT 0 AS number, 0 AS half, 0 AS item WHERE false"
STATEMENTS = {
    "insert": [f"INSERT INTO {TABLE} SELECT {{number}}, item % 2, item FROM ({{source}})"],
    "delete": [
        f"DELETE FROM {TABLE} WHERE number % {CLASSES} = {{remainder}}",
        f"DELETE FROM {TABLE} t USING ({{source}}) s WHERE t.item = s.item AND number % {CLASSES} = {{remainder}}",
        f"""MERGE INTO {TABLE} t USING ({{source}}) s ON t.item = s.item
            WHEN MATCHED AND number % {CLASSES} = {{remainder}} THEN DELETE""",
    ],
    "truncate": [f"TRUNCATE {TABLE}"],
}
WRITES = ["submit", "psql"]
READS = ["direct", "psql", "job", "download"]


def change(client: Any, kind: str, how: str, remainder: int, must_resend: bool = False) -> int:
    """Returns the statement's number. psql may be killed, and sends the statement again at any site until it is answered."""
    lab, draw = client.lab, client.draw
    number = next(lab.serial)
    sql = draw.choice(STATEMENTS[kind]).format(number=number, remainder=remainder, source=draw.choice(SOURCES))
    sql = f"{UNFOLLOWED}/* {number} */ {sql}"
    lab.record("change", lab.now(), number=number, kind=kind, how=how, remainder=remainder, sql=sql)

    def send(kill_after: float = 30) -> dict:
        messages = [f"SET braid.resend_id = 't{number}'", sql]
        return lab.postgres("postgres write", client.site(), messages, {"number": number}, kill_after=kill_after)

    if how == "submit":
        for job in client.ask("submit", sql, "--request-id", f"t{number}", what="write")["got"]:
            await_end(client, job["id"])
        return number
    if draw.random() < 0.3:
        send(draw.uniform(0.3, 2))
    for _ in range(2 if must_resend else draw.choice([1, 2])):
        client.insist(send, lambda reply: reply["exit"] == 0 or has_failed(reply))
    return number


def look(client: Any, how: str) -> dict:
    query = f"{UNFOLLOWED}FROM {TABLE}"
    if how == "psql":
        return client.lab.postgres("read tickets", client.site(), [query], {"how": how})
    args = {"direct": ["sql", query], "job": ["sql", query + " ORDER BY ALL"], "download": ["get", TABLE, "-"]}[how]
    return client.lab.printed("read tickets", client.site(), args, {"how": how})


def work(client: Any) -> None:
    draw = client.draw
    (kind,) = draw.choices(list(STATEMENTS), [6, 3, 1])
    change(client, kind, draw.choice(WRITES), draw.randrange(CLASSES))
    look(client, draw.choice(READS))
    time.sleep(2)


def demand(client: Any, how: str) -> None:
    client.insist(lambda: look(client, how), lambda reply: reply["exit"] == 0)


def one_of_each(client: Any, nemesis: Any, renew_patience: Callable[[], None]) -> None:
    """With no rival, each statement must succeed and each read has one right answer. A node is down as each round begins."""
    for how in WRITES:
        nemesis.inject(nemesis.make("kill node", 3))
        number = 0
        for kind in ("insert", "delete", "insert", "truncate", "insert"):
            renew_patience()
            number = change(client, kind, how, number % CLASSES, must_resend=True)
            demand(client, "direct" if how == "submit" else "psql")


def audit(client: Any) -> None:
    for how in READS if not is_doomed(client.lab.history(), TABLE) else ():
        demand(client, how)


CREW = [[work], [work]]
