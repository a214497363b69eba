"""Judges a table that concurrent clients add to, delete from and truncate, also through Postgres. tickets.py has them.

An insert adds one batch of rows, which have its number. A delete takes the batches whose number has its remainder, and a
truncation takes all. Each statement takes effect at most once, between its first try and its first confirmation.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from answers import Oracle
from history import OVERTAKEN, History, earliest
from writes import ITEMS, sightings

TABLE = "tickets"
CLASSES = 3


@dataclass
class Change:
    plan: dict
    sightings: list[dict]
    tries: list[dict]  # Through Postgres.

    def __post_init__(self) -> None:
        self.number, self.kind, self.began = self.plan["number"], self.plan["kind"], self.plan["began"]
        finished = [seen for seen in self.sightings if seen["state"] == "finished"]
        self.confirmed = earliest(finished + [call for call in self.tries if call["exit"] == 0], "ended")
        self.failures = [(s["reason"], s["ended"]) for s in self.sightings if s["state"] in ("failed", "cancelled")]
        self.failures += [(call["error"], call["ended"]) for call in self.tries if has_failed(call)]

    def __str__(self) -> str:
        return f"{self.kind} {self.number} (through {self.plan['how']})"

    def covers(self, insert: "Change") -> bool:
        return self.kind == "truncate" or (self.kind == "delete" and insert.number % CLASSES == self.plan["remainder"])

    def must_take(self, insert: "Change") -> bool:
        return self.covers(insert) and insert.confirmed < self.began

    def may_take(self, insert: "Change", by: float) -> bool:
        return self.covers(insert) and not self.failures and self.began < by and insert.began < self.confirmed


def has_failed(call: dict) -> bool:
    """Whether psql was told that its job has ended without effect. Any other error leaves the outcome unknown."""
    return " is failed" in call["error"] or " is cancelled" in call["error"]


def changes_of(history: History) -> list[Change]:
    seen = defaultdict(list)
    for job in sightings(history, TABLE):
        seen[job["sql"]].append(job)  # By its text, so that a resend which makes a second job shows.
    tries = defaultdict(list)
    for call in history.all("postgres write"):
        tries[call["ask"]["number"]].append(call)
    return [Change(plan, seen[plan["sql"]], tries[plan["number"]]) for plan in history.all("change")]


def reads_of(history: History, oracle: Oracle) -> Iterator[tuple[dict, dict[int, list[int]]]]:
    """Each read, with the items that it has of each batch."""
    for call in history.all("read tickets", exit=0):
        sql = f"SELECT number::INT, list(item::INT ORDER BY item::INT) FROM {oracle.read([call['file']])} GROUP BY ALL"
        yield call, dict(oracle.db.execute(sql).fetchall())


def deleted_rows_stay_deleted(history: History, oracle: Oracle) -> Iterator[str]:
    changes, reads = changes_of(history), list(reads_of(history, oracle))
    for insert in (change for change in changes if change.kind == "insert"):
        having = [call for call, batches in reads if insert.number in batches]
        came = min(insert.confirmed, earliest(having, "ended"))
        ends = [(c.confirmed, str(c)) for c in changes if c.covers(insert) and came < c.began]
        ends += [(c["ended"], "an earlier read") for c, has in reads if came < c["began"] and insert.number not in has]
        went, proof = min(ends, default=(math.inf, ""))
        for call in (call for call in having if went < call["began"]):
            yield f"the read at {call['began']} has the rows of {insert}, which had gone by {went}, as {proof} shows"


def only_deleted_rows_go(history: History, oracle: Oracle) -> Iterator[str]:
    """A missing batch needs a statement that may have taken it, and that has left none of the batches which it must take."""
    changes, reads = changes_of(history), list(reads_of(history, oracle))
    inserts = [change for change in changes if change.kind == "insert"]
    came = {i.number: min(i.confirmed, earliest([c for c, has in reads if i.number in has], "ended")) for i in inserts}
    for call, batches in reads:
        kept = [insert for insert in inserts if insert.number in batches]
        whole = [change for change in changes if not any(map(change.must_take, kept))]
        for insert in (i for i in inserts if came[i.number] < call["began"] and i.number not in batches):
            if not any(change.may_take(insert, call["ended"]) for change in whole):
                yield f"the read at {call['began']} lacks the rows of {insert}, and no whole statement explains that"


def changes_happen_once(history: History, oracle: Oracle) -> Iterator[str]:
    """A batch is there whole, once, and only if its insert was sent and has not failed."""
    changes = changes_of(history)
    for change in changes:
        if len(jobs := {seen["id"] for seen in change.sightings}) > 1:
            yield f"{change} made the jobs {sorted(jobs)}"
        if change.failures and change.confirmed < math.inf:
            yield f"{change} was reported both as done and as failed"
    sent = {change.number: change.began for change in changes if change.kind == "insert" and not change.failures}
    for call, batches in reads_of(history, oracle):
        for number, items in batches.items():
            if items != list(range(ITEMS)):
                yield f"the read at {call['began']} has {len(items)} rows of insert {number}, and not each of {ITEMS} once"
            if call["ended"] < sent.get(number, math.inf):
                yield f"the read at {call['began']} has rows of insert {number}, which failed or had not been sent"


def changes_fail_only_in_a_race(history: History, _: Oracle) -> Iterator[str]:
    """Nobody cancels these statements, and one whose connection is lost must go on."""
    changes = changes_of(history)
    for change in (change for change in changes if change.failures):
        reason, ended = min(change.failures, key=lambda failure: failure[1])
        has_rival = any(c is not change and c.began < ended and change.began < c.confirmed < math.inf for c in changes)
        if change.kind == "insert" or OVERTAKEN not in reason or not has_rival:
            yield f"{change} did not finish: {reason!r}"
    for seen in sightings(history, TABLE):
        if seen["state"] == "failed" and all(seen["sql"] != change.plan["sql"] for change in changes):
            yield f"job {seen['id']} ({seen['sql']}) failed: {seen['reason']!r}"
    for call in history.all("read tickets", exit=3):
        # Only a job keeps the files of rows that are deleted under it.
        if call["ask"]["how"] == "job" or call["ended"] - call["began"] < history.start["policy"]["replaced"]:
            yield f"{call['sent']} at {call['began']} was refused: {call['error']}"


def reached(history: History) -> Iterator[str]:
    changes, faults = changes_of(history), history.all("fault", landed=True)
    for change in changes:
        is_done = change.confirmed < math.inf
        takers = [other for other in changes if other is not change]
        facts = {
            f"{change.kind}s of tickets through {change.plan['how']}": is_done,
            f"{change.kind}s that surely took rows": is_done
            and any(
                change.must_take(insert) and not any(other.may_take(insert, change.confirmed) for other in takers)
                for insert in changes
                if insert.kind == "insert"
            ),
            "changes of tickets that lost a race": change.failures,
            "changes of tickets with a fault before their confirmation": is_done
            and any(change.began < fault["ended"] < change.confirmed for fault in faults),
            "Postgres writes that were resent": is_done and len(change.tries) > 1,
            "Postgres writes that were resent after a lost answer": is_done and any(c["exit"] != 0 for c in change.tries),
        }
        yield from (fact for fact, holds in facts.items() if holds)


CHECKS = [deleted_rows_stay_deleted, only_deleted_rows_go, changes_happen_once, changes_fail_only_in_a_race]
