"""Judges residency and grants. residents.py has the clients, and marks.py searches the disks.

The emails of the table `drivers` must stay in a region. `cards` is a copy of it that was made in SQL.
"""

import csv
import json
from collections import Counter
from collections.abc import Iterator

from answers import Oracle
from history import History, earliest
from marks import MARK, has_mark

BARRED, TRUSTED = "barred", "trusted"  # Users. Only the second has a grant.
MUST_STAY, NOT_ALLOWED, WITHHELD = "cannot be read at", "may not read", "only in the log of node"
RESTRICTED = {
    "cards": "FROM cards",
    "some cards": "FROM cards WHERE tier = {salt} % 7",
    "computed": "SELECT truck + {salt} AS truck, upper(email) AS email FROM drivers",
    "joined": "SELECT email, count(*) + {salt} AS n FROM trips JOIN drivers USING (truck) GROUP BY email",
    "sorted": "SELECT email, tier + {salt} AS tier FROM drivers ORDER BY email",
    "first": "SELECT email FROM drivers ORDER BY email LIMIT {salt}",
    "greatest": "SELECT (truck + {salt}) % 500 AS lane, max(email) AS email FROM drivers GROUP BY lane",
    "previous": "SELECT truck, lag(email, 1 + {salt} % 3) OVER (PARTITION BY tier ORDER BY truck) AS email FROM cards",
}
FREE = {
    "other columns": "SELECT truck, tier FROM cards",
    "counted": "SELECT tier, count(DISTINCT email) + {salt} AS n FROM drivers GROUP BY tier",
    "matched": "SELECT a.tier, count(*) + {salt} AS n FROM drivers a JOIN cards USING (email) GROUP BY a.tier",
    "filtered": """SELECT depot, count(*) + {salt} AS n FROM trips JOIN drivers USING (truck)
        WHERE email[12] = note[1] GROUP BY depot""",
}
FIRST_CARDS = "FROM drivers WHERE truck % 2 = 0"  # An INSERT adds the rest.
BOTCHED = "SELECT sum(email::INT) FROM drivers"  # DuckDB's error quotes an email.
QUERIES = RESTRICTED | FREE | {"botched": BOTCHED}


def region_of(history: History) -> list[str]:
    return [site for entry in history.all("region") for site in entry["sites"]]


def describe(call: dict) -> str:
    return f"{call['sent']} at {call['began']}, by {call.get('ask', {}).get('user') or 'admin'} at {call['site']},"


def printed(oracle: Oracle, call: dict) -> bytes:
    return (oracle.folder / "received" / call["file"]).read_bytes()


def is_barred(history: History, call: dict) -> bool:
    return call["ask"]["user"] == BARRED and call["began"] >= earliest(history.all("revoked"), "ended")


def marked_values_stay_on_the_regions_disks(history: History, _: Oracle) -> Iterator[str]:
    for search in history.all("mark search"):
        for name, when in search["leaks"].items():
            yield f"{name} had a marked value at {when - history.start['unix_time']:.0f}, outside {region_of(history)}"


def no_marked_value_is_given_outside(history: History, oracle: Oracle) -> Iterator[str]:
    """In any reply or error to any client. A restricted read may not succeed there, whatever it prints."""
    region = region_of(history)
    for call in (entry for entry in history.entries if region and "exit" in entry and entry["site"] not in region):
        is_read = call["what"] == "restricted read"
        if MARK in json.dumps(call) or (is_read and has_mark(printed(oracle, call))):
            yield f"{describe(call)} was given a marked value"
        elif is_read and call["exit"] == 0 and call["ask"]["query"] in RESTRICTED:
            yield f"{describe(call)} was not refused"


def a_refused_user_stays_refused(history: History, oracle: Oracle) -> Iterator[str]:
    """Every site was in touch at the REVOKE, so none may go by the older grant, whatever befalls it later."""
    for call in (call for call in history.all("restricted read") if is_barred(history, call)):
        if call["exit"] == 0 or printed(oracle, call) or MARK in call["error"] or WITHHELD in call["error"]:
            yield f"{describe(call)} got an answer after the REVOKE"


def rules_refuse_nothing_else(history: History, oracle: Oracle) -> Iterator[str]:
    """Whoever may have an answer gets DuckDB's, and no job fails but the botched one."""
    for call in history.all("restricted read"):
        ask = call["ask"]
        if is_barred(history, call) or (ask["query"] in RESTRICTED and call["site"] not in region_of(history)):
            continue
        is_refused = call["exit"] == 3 and ask["how"] != "unconfirmed"  # That may ask a node which knows nothing yet.
        if is_refused or MUST_STAY in call["error"] or NOT_ALLOWED in call["error"]:
            yield f"{describe(call)} was refused: {call['error']}"
        elif call["exit"] == 0 and (ask["query"] == "botched" or not is_right(oracle, call)):
            yield f"{describe(call)} got other rows than DuckDB's, in {call['file']}"
    for job in (job for listing in history.all("jobs", exit=0) for job in listing["got"]):
        sql = job.get("sql", "")
        is_excused = BOTCHED in sql and WITHHELD in job["reason"]
        if (" drivers" in sql or " cards" in sql) and job["state"] == "failed" and not is_excused:
            yield f"job {job['id']} ({sql}) failed: {job['reason']!r}"


def is_right(oracle: Oracle, call: dict) -> bool:
    oracle.db.execute("CREATE OR REPLACE VIEW drivers AS FROM all_drivers; CREATE OR REPLACE VIEW cards AS FROM drivers")
    versions = [QUERIES[call["ask"]["query"]].format(**call["ask"])]
    versions += [FIRST_CARDS] * (call["ask"]["how"] == "unconfirmed")  # That may give a version which has been replaced.
    return any(is_answer(oracle, call, sql) for sql in versions)


def is_answer(oracle: Oracle, call: dict, sql: str) -> bool:
    answer = oracle.db.sql(sql.replace("FROM trips", "FROM all_trips"))
    want = [tuple("" if value is None else str(value) for value in row) for row in [answer.columns, *answer.fetchall()]]
    got = list(map(tuple, csv.reader(printed(oracle, call).decode().splitlines())))
    is_ordered = "ORDER BY email" in sql
    return got == want if is_ordered else got[:1] == want[:1] and Counter(got) == Counter(want)


def reached(history: History) -> Iterator[str]:
    region, loss = region_of(history), history.all("fault", last=True)
    for call in history.all("restricted read"):
        is_inside, is_restricted = call["site"] in region, call["ask"]["query"] in RESTRICTED
        is_served = call["exit"] == 0 and is_restricted
        facts = {
            "restricted reads served in the region": is_served and is_inside,
            "restricted reads refused outside the region": MUST_STAY in call["error"],
            "free results served outside the region": call["exit"] == 0 and not is_restricted and not is_inside,
            "errors whose row was withheld": WITHHELD in call["error"],
            "reads refused for want of a grant": NOT_ALLOWED in call["error"],
        }
        under_fault = history.calm(call["began"], call["ended"]) < call["ended"] - call["began"] - 0.01
        for fact in (fact for fact, holds in facts.items() if holds):
            yield from [fact, f"{fact}, under a fault"][: 1 + under_fault]
        if is_served and any(f["ended"] < call["began"] and f["nodes"][0].split("/")[0] in region for f in loss):
            yield "restricted reads after a site of the region was wiped"
    for search in history.all("mark search"):
        yield from (f"searches that found the mark in the region's {kind} files" for kind in search["controls"])
        yield from (f"{kind} files searched outside the region" for kind in Counter(search["searched"]).elements())
    yield from ("dark spells of a site of the region" for _ in history.all("fault", region=True, landed=True))


CHECKS = [
    marked_values_stay_on_the_regions_disks,
    no_marked_value_is_given_outside,
    a_refused_user_stays_refused,
    rules_refuse_nothing_else,
]
