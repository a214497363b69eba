"""Judges the concurrent writers of a SQL table, and its readers. writers.py says what the rows mean.

The table has four books, each of two partitions, and every statement writes both partitions of one book. `log` gets only
inserts, `chain` inserts and updates, `slot` only overwrites, and `night` a folder's inserts and updates.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from answers import Oracle
from history import COMPACT, OVERTAKEN, History, Job, earliest, settled

TABLE = "accounts"
BOOKS = ["log", "chain", "slot", "night"]
ITEMS = 40  # The rows that one statement adds: one for each depot of `trips`.
CREATED = 0  # The number in the rows that each book begins with.


@dataclass
class Read:
    call: dict
    rows: dict[tuple[str, tuple[int, ...]], list[tuple[int, int]]]  # For each book and trail, the halves and items.

    def __str__(self) -> str:
        return f"the read at {self.call['began']} ({self.call['ask']['how']})"

    def trails(self, book: str) -> list[tuple[int, ...]]:
        return [trail for of, trail in self.rows if of == book]

    def numbers(self, *but: str) -> set[int]:
        return {number for book, trail in self.rows if book not in but for number in trail}


@dataclass
class Write:
    plan: dict
    sightings: list[dict]
    calls: list[dict]
    known_by: float  # When a reply or a read first showed that it had taken effect.

    def __str__(self) -> str:
        return f"{self.plan['kind']} {self.plan['number']} (request {self.plan['request']})"

    def seen(self, *states: str) -> list[dict]:
        return [seen for seen in self.sightings if seen["state"] in states]

    def retries(self) -> list[dict]:
        return [call for call in self.calls if call["sent"][0] == "retry" or "--retry" in call["sent"]]

    def may_follow(self, other: "Write") -> bool:
        """Whether it may have been submitted after the other."""
        return other.plan["began"] < earliest(self.sightings, "ended")

    def void_until(self) -> float:
        """It had no effect before then: its start, or the first retry that can have followed a failure."""
        revivals = [
            earliest([r for r in self.retries() if settled(r) > seen["began"]], "began")
            for seen in self.seen("failed", "cancelled")
        ]
        return max([self.plan["began"], *revivals, *(seen["began"] for seen in self.seen("failed", "cancelled"))])


def sightings(history: History, table: str = TABLE) -> list[dict]:
    """Each job on the table as each reply gave it, with that call's times."""
    jobs = [
        (reply.get("job", reply), call) for call in history.all("write") + history.all("jobs") for reply in call["got"]
    ]
    return [
        job | {"began": call["began"], "ended": call["ended"]}
        for job, call in jobs
        if table in job.get("sql", "") + job.get("table", "")
    ]


def reads_of(history: History, oracle: Oracle) -> list[Read]:
    reads = []
    for call in history.all("read writes", exit=0):
        rows = f"SELECT book, trail, list((half::INT, item::INT) ORDER BY item::INT) FROM {oracle.read([call['file']])} GROUP BY ALL"
        reads.append(
            Read(
                call,
                {
                    (book, tuple(map(int, trail.split()))): items
                    for book, trail, items in oracle.db.execute(rows).fetchall()
                },
            )
        )
    return reads


def writes_of(history: History, reads: list[Read]) -> dict[int, Write]:
    seen, shown = defaultdict(list), defaultdict(list)
    for job in sightings(history):
        seen[job["request_id"]].append(job)
    for read in reads:
        for number in read.numbers():
            shown[number].append(read.call)
    writes = {}
    for plan in history.all("statement"):
        number, request = plan["number"], plan["request"]
        proofs = shown[number] + [job for job in seen[request] if job["state"] == "finished"]
        writes[number] = Write(plan, seen[request], history.all("write", request=request), earliest(proofs, "ended"))
    return writes


def no_write_is_lost(history: History, oracle: Oracle) -> Iterator[str]:
    """A read has each write that was confirmed or read before it began, or before a write that it has began.
    An update reaches all rows that were there when it began."""
    reads = reads_of(history, oracle)
    writes = writes_of(history, reads)
    numbers = {write.plan["request"]: number for number, write in writes.items()}
    # The spans in which each overwrite is known to have been the newest at some instant.
    reigns = [(n, w.plan["began"], w.known_by) for n, w in writes.items() if w.plan["kind"] == "overwrite"]
    reigns += [(trail[0], began(read, writes), read.call["ended"]) for read in reads for trail in read.trails("slot")]
    for read in reads:
        has, since = read.numbers(), began(read, writes)
        for number, write in writes.items():
            is_owed = write.known_by < since or write.plan["request"] == read.call["ask"].get("after")
            if is_owed and number not in has and write.plan["kind"] != "overwrite":
                yield f"{read} lacks {write}, which had taken effect by {write.known_by}"
            if number in has and "after" in write.plan and numbers[write.plan["after"]] not in has:
                yield f"{read} has {write} without the statement before it in its folder"
            for trail in read.trails(write.plan["book"]) if number in has and write.plan["kind"] == "update" else []:
                was_there = known_by(writes, trail[0]) < write.plan["began"] or trail[0] == numbers.get(
                    write.plan.get("after")
                )
                if was_there and number not in trail:
                    yield f"{write} missed the rows of statement {trail[0]}, which came before it"
        for book in BOOKS:
            if not any(book == "slot" or trail[0] == CREATED for trail in read.trails(book)):
                yield f"{read} lacks the first rows of {book}"
        for trail, (other, start, end) in itertools.product(read.trails("slot"), reigns):
            if other != trail[0] and known_by(writes, trail[0]) < start and end < since:
                yield f"{read} has the rows of statement {trail[0]}, which overwrite {other} had replaced"


def known_by(writes: dict[int, Write], number: int) -> float:
    return writes[number].known_by if number in writes else -math.inf


def began(read: Read, writes: dict[int, Write]) -> float:
    """The read's version was the newest at some instant after this. A folder's report is older than its download."""
    own = -math.inf if "after" in read.call["ask"] else read.call["began"]
    return max([own, *(writes[number].plan["began"] for number in read.numbers() & writes.keys())])


def no_write_is_doubled(history: History, oracle: Oracle) -> Iterator[str]:
    reads = reads_of(history, oracle)
    for write in writes_of(history, reads).values():
        if len(jobs := {seen["id"] for seen in write.sightings}) > 1:
            yield f"{write} made the jobs {sorted(jobs)}"
    for read in reads:
        for (book, trail), items in read.rows.items():
            if len(set(items)) < len(items) or [other[0] for other in read.trails(book)].count(trail[0]) > 1:
                yield f"{read} has rows of statement {trail[0]} more than once"
            if len(set(trail)) < len(trail):
                yield f"{read} has rows that one statement updated twice: {trail}"


def failed_writes_change_nothing(history: History, oracle: Oracle) -> Iterator[str]:
    reads = reads_of(history, oracle)
    writes = writes_of(history, reads)
    for write in writes.values():
        if write.known_by < write.void_until():
            yield f"{write} had taken effect by {write.known_by}, though it failed, was cancelled or had not been sent"
    for read in reads:
        for book, trail in read.rows:
            if strays := [n for n in trail if n != CREATED and (n not in writes or writes[n].plan["book"] != book)]:
                yield f"{read} has {strays} in {book}, which no statement wrote there"


def readers_see_one_version(history: History, oracle: Oracle) -> Iterator[str]:
    """Each statement is there in all its rows or in none, and all reads fit one order of the statements."""
    reads = reads_of(history, oracle)
    for read in reads:
        whole = {(item % 2, item) for item in range(ITEMS) if read.call["ask"].get("half") in (None, item % 2)}
        for (book, trail), items in read.rows.items():
            updates = max(read.trails(book), key=len)[1:]
            if set(items) != whole:
                yield f"{read} has {len(set(items))} of the {len(whole)} rows {trail} of {book}"
            if trail[1:] != updates[len(updates) - len(trail) + 1 :]:
                yield f"{read} has the rows {trail} of {book}, and others with the updates {updates}"
        if len(read.trails("slot")) > 1:
            yield f"{read} has the rows of several overwrites: {sorted(read.trails('slot'))}"
    for early, late in itertools.pairwise(sorted(reads, key=lambda read: len(read.numbers("slot")))):
        has = early.numbers("slot")
        then = {
            (book, tuple(itertools.takewhile(has.__contains__, trail)))
            for book, trail in late.rows
            if book != "slot" and trail[0] in has
        }
        if then != {(book, trail) for book, trail in early.rows if book != "slot"}:
            yield f"no order of the statements gives both {early} and {late}"


def writes_fail_only_in_a_race(history: History, oracle: Oracle) -> Iterator[str]:
    """No reader fails, nor an insert unless it is retried. Another statement fails only if a write to its book may have taken effect while it ran."""
    writes = {write.plan["request"]: write for write in writes_of(history, reads_of(history, oracle)).values()}
    for seen in sightings(history):
        write = writes.get(seen["request_id"])
        if seen["state"] == "failed" and not (write and lost_a_race(write, seen, list(writes.values()))):
            yield f"job {seen['id']} ({write or seen['sql']}) failed: {seen['reason']!r}"
        cancels = [call for call in write.calls if call["sent"][0] == "cancel"] if write else []
        if write and seen["state"] == "cancelled" and seen["ended"] < earliest(cancels, "began"):
            yield f"{write} is cancelled, but nobody asked"
    for call in history.all("write", exit=3):
        if call["sent"][0] in ("submit", "wait"):
            yield f"{call['sent']} at {call['began']} was refused: {call['error']}"
    for call in history.all("read writes", exit=3):
        # Only a job keeps the files of rows that are replaced under it.
        if (
            call["ask"]["how"] in ("job", "report")
            or call["ended"] - call["began"] < history.start["policy"]["replaced"]
        ):
            yield f"{call['sent']} at {call['began']} was refused: {call['error']}"


def lost_a_race(write: Write, failure: dict, writes: list[Write]) -> bool:
    rivals = [other for other in writes if other is not write and other.plan["book"] == write.plan["book"]]
    if write.plan["kind"] == "insert":  # Only its retry may fail, and only for a later update.
        is_retried = earliest(write.retries(), "began") < failure["ended"]
        rivals = [r for r in rivals if is_retried and r.plan["kind"] == "update" and r.may_follow(write)]
    has_rival = any(
        other.plan["began"] < failure["ended"] and write.plan["began"] < other.known_by < math.inf for other in rivals
    )
    return has_rival and OVERTAKEN in failure["reason"]


def is_doomed(history: History, table: str = TABLE) -> bool:
    """As History.is_doomed, for all files that the table's statements and compactions had on the disks after healing."""
    owners = {seen["attempt"] for seen in sightings(history, table) if seen["table"]}
    files = [
        file.split("/")
        for look in history.all("disks", when="healed")
        for files in look["disks"].values()
        for file in files
    ]
    return history.is_doomed(Job("", "", {}, 0, parts=[name for owner, name in files if owner in owners]))


def reached(history: History) -> Iterator[str]:
    faults = history.all("fault", landed=True)
    for write in writes_of(history, []).values():
        kind, is_done = write.plan["kind"], write.known_by < math.inf
        facts = {
            f"{kind}s confirmed": is_done,
            f"{kind}s that lost a race": write.seen("failed"),
            "writes confirmed in a folder": is_done and write.plan["book"] == "night",
            "writes confirmed after a retry": is_done and write.seen("failed", "cancelled"),
            "writes confirmed, and acknowledged twice": is_done
            and sum(c["sent"][0] == "submit" and c["exit"] == 0 for c in write.calls) > 1,
            "writes with a fault before their confirmation": is_done
            and any(write.plan["began"] < f["ended"] < write.known_by for f in faults),
            "writes that ended failed or cancelled": not is_done and write.seen("failed", "cancelled"),
        }
        yield from (fact for fact, holds in facts.items() if holds)
    yield from (
        f"compactions {state}"
        for state in {s["id"]: s["state"] for s in sightings(history) if s["statement"] == COMPACT}.values()
    )
    for loss in history.all("fault", last=True):
        yield from (
            "reads of the written table after a site's loss"
            for c in history.all("read writes", exit=0)
            if c["began"] > loss["ended"]
        )


CHECKS = [
    no_write_is_lost,
    no_write_is_doubled,
    failed_writes_change_nothing,
    readers_see_one_version,
    writes_fail_only_in_a_race,
]
