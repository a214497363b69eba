"""Clients that write one SQL table at the same time, from any site, and others that read it. writes.py judges them.

Each statement has a number. A row's `trail` is the number of the statement that added it, and then those of the
statements that updated it. So one read shows which statements have taken effect, how often, and in what order.
"""

import time
from typing import Any

from clients import ENDED, PLACEMENTS
from history import PATIENCE, UNFOLLOWED
from writes import BOOKS, ITEMS, TABLE, is_doomed

# The first needs every site with input, so that faults fall under the statement. The second keeps writes frequent.
SOURCES = [
    "SELECT DISTINCT split_part(depot, '-', 2)::INT AS item FROM trips",
    f"SELECT i::INT AS item FROM range({ITEMS}) r(i)",
]
CREATE = f"""CREATE TABLE IF NOT EXISTS {TABLE} PARTITIONED BY (book, half) AS
    SELECT unnest({BOOKS}) AS book, item % 2 AS half, item, '0' AS trail FROM ({SOURCES[1]})"""
ROWS = "item % 2, item, {number}::VARCHAR FROM ({source})"
STATEMENTS = {
    "insert": [f"INSERT INTO {TABLE} SELECT '{{book}}', {ROWS}"],
    "overwrite": [
        f"INSERT OVERWRITE {TABLE} PARTITION (book = '{{book}}') SELECT {ROWS}",
        f"INSERT OVERWRITE {TABLE} PARTITION (book, half) SELECT '{{book}}', {ROWS}",
    ],
    "update": [
        f"UPDATE {TABLE} SET trail = trail || ' ' || {{number}} WHERE book = '{{book}}'",
        f"""MERGE INTO {TABLE} a USING ({{source}}) s ON a.item = s.item AND a.book = '{{book}}'
            WHEN MATCHED THEN UPDATE SET trail = a.trail || ' ' || {{number}}""",
        f"""INSERT OVERWRITE {TABLE} PARTITION (book, half)
            SELECT book, half, item, trail || ' ' || {{number}} FROM {TABLE} WHERE book = '{{book}}'""",
    ],
}
REPORT = f"{TABLE}_report"
FOUND = "belongs to job"  # Of a repeated request whose job cannot pass for a fresh run.


def plan(client: Any, kind: str, book: str, request: str, **notes: Any) -> str:
    """Notes a statement in the history before it is first sent, and returns its SQL."""
    number = next(client.lab.serial)
    client.lab.record("statement", client.lab.now(), number=number, kind=kind, book=book, request=request, **notes)
    return UNFOLLOWED + client.draw.choice(STATEMENTS[kind]).format(
        number=number, book=book, source=client.draw.choice(SOURCES)
    )


def await_end(client: Any, job: str) -> dict:
    return client.insist(
        lambda: client.lab.call(client.site(), "wait", job, "--timeout", "6s", what="write"),
        lambda reply: reply["exit"] == 3 or any(seen["state"] in ENDED for seen in reply["got"]),
    )


def define(client: Any, sql: str) -> None:
    for job in client.ask("submit", UNFOLLOWED + sql, "--request-id", f"w{next(client.lab.serial)}", what="write")[
        "got"
    ]:
        await_end(client, job["id"])


def write(client: Any, kind: str, book: str) -> None:
    """The request may be killed, sent twice at once, cancelled, retried, and repeated at another site after its end."""
    draw, request = client.draw, f"w{next(client.lab.serial)}"
    args = [
        "submit",
        plan(client, kind, book, request),
        "--request-id",
        request,
        "--placement",
        draw.choice(PLACEMENTS),
    ]
    notes = {"what": "write", "request": request}
    if draw.random() < 0.2:
        client.lab.call(client.site(), *args, kill_after=draw.uniform(0.1, 0.7), **notes)
    if draw.random() < 0.3:
        client.at_once([*args, notes], [*args, notes])
    for job in client.ask(*args, **notes)["got"]:
        if draw.random() < 0.2:
            time.sleep(draw.uniform(0, 1))
            client.ask("cancel", job["id"], **notes)
        if await_end(client, job["id"])["exit"] != 0 and draw.random() < 0.5:
            client.ask("retry", job["id"], **notes)
            await_end(client, job["id"])
        if draw.random() < 0.5:
            client.ask(*args, *draw.choice([[], ["--retry"]]), **notes)
            await_end(client, job["id"])


def insert(client: Any) -> None:
    write(client, "insert", client.draw.choice(["log", "log", "chain"]))


def update(client: Any) -> None:
    write(client, "update", "chain")


def overwrite(client: Any) -> None:
    write(client, "overwrite", "slot")


def night(client: Any) -> None:
    """A folder adds rows, updates them and reads them. Nobody else writes its book, so none of it may fail."""
    request = f"w{next(client.lab.serial)}"
    files = {
        "z_table": UNFOLLOWED + CREATE,
        "b_insert": plan(client, "insert", "night", f"{request}/b_insert"),
        "c_update": plan(client, "update", "night", f"{request}/c_update", after=f"{request}/b_insert"),
        REPORT: f"{UNFOLLOWED}FROM {TABLE}",
    }
    (folder := client.world.folder / "statements" / request).mkdir(parents=True)
    for name, sql in files.items():
        (folder / f"{name}.sql").write_text(sql)

    def submit(seconds: float = PATIENCE) -> dict:
        return client.lab.call(
            client.site(), "submit", folder, "--request-id", request, kill_after=seconds, what="write"
        )

    def is_submitted(reply: dict) -> bool:
        """A repeat exits with 1 if other writers have since replaced rows that the report read."""
        return reply["exit"] in (0, 3) or any(
            job["name"] == REPORT and (job["request_id"] or FOUND in job["reason"]) for job in reply["got"]
        )

    if client.draw.random() < 0.3:
        submit(client.draw.uniform(0.3, 3))
    client.insist(submit, is_submitted)
    await_end(client, REPORT)
    ask = {"how": "report", "after": f"{request}/c_update"}
    client.insist(lambda: client.lab.printed("read writes", client.site(), ["get", REPORT, "-"], ask))


def look(client: Any, how: str, **ask: Any) -> dict:
    query = f"{UNFOLLOWED}FROM {TABLE}" + (f" WHERE half = {ask['half']}" if "half" in ask else "")
    args = {"direct": ["sql", query], "job": ["sql", query + " ORDER BY ALL"], "download": ["get", TABLE, "-"]}[how]
    return client.lab.printed("read writes", client.site(), args, ask | {"how": how})


def read(client: Any) -> None:
    how = client.draw.choice(["direct", "direct", "job", "download"])
    look(client, how, **client.draw.choice([{}, {}, {"half": 0}, {"half": 1}]) if how != "download" else {})
    time.sleep(1)


def one_of_each(client: Any) -> None:
    """Among rivals, every overwrite of a run may lose its race or be cancelled."""
    for kind, book in (("insert", "log"), ("update", "chain"), ("overwrite", "slot")):
        request = f"w{next(client.lab.serial)}"
        args = ["submit", plan(client, kind, book, request), "--request-id", request]
        for job in client.ask(*args, what="write", request=request)["got"]:
            await_end(client, job["id"])


def audit(client: Any) -> None:
    """Reads the table in each way once the writers have stopped, so that no write goes unjudged."""
    for how in ("direct", "job", "download") if not is_doomed(client.lab.history()) else ():
        client.insist(lambda how=how: look(client, how), lambda reply: reply["exit"] == 0)


CREW = [[insert], [insert, update, overwrite], [update, update, overwrite], [night], [read]]
