"""What a record must show before a run may pass. A judge that was given nothing to judge finds nothing wrong."""

import re
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path

from history import History
from marks import CONTROLS

# The clients bring each of these about on purpose, so none is left to the draw. reach.py yields the phrases.
REQUIRED = {
    "slices": ["jobs that read slices", "reads of an output with no job"],
    "small-jobs": ["jobs with a stage that went the short way"],
    "writers": ["inserts confirmed", "updates confirmed", "overwrites confirmed", "reads of a written table with no job"],
    "deletes": [
        *(f"{kind}s of tickets through {how}" for kind in ("insert", "delete", "truncate") for how in ("submit", "psql")),
        "deletes that surely took rows",
        "truncates that surely took rows",
        "Postgres writes that were resent",
        "reads of tickets with no job",
    ],
    "shippers": ["jobs that read a copy by key", "jobs that waited for a watermark", "reads of a table that MERGE keeps"],
    "dark-loads": ["loads confirmed at a dark site"],
    "folds": ["folds", "faults as a fold began", "lots dropped an hour later", "lots repeated an hour later"],
    "followers": ["followers killed", "followed logs counted in full"],
    "rejects": ["counts of rejected lines"],
    "python": ["jobs with Python functions"],
    "compactions": ["compactions of balances that finished", "faults as a compaction began", "reads of balances (join)"],
    "gateways": ["jobs that filled fast links", "faults as a link's sharing began"],
    "restore": ["restores"],
    "residency": [
        "restricted reads served in the region",
        "restricted reads refused outside the region",
        "restricted reads with no job",
        "free results served outside the region",
        "errors whose row was withheld",
        "reads refused for want of a grant",
        "dark spells of a site of the region",
        *(f"searches that found the mark in the region's {kind} files" for kind in sorted(CONTROLS)),
        *(f"{kind} files searched outside the region" for kind in sorted(CONTROLS | {"ledger"})),
    ],
}
READS = {
    "direct read": "reads of an output",
    "read writes": "reads of a written table",
    "read tickets": "reads of tickets",
    "restricted read": "restricted reads",
}
AUDIT = re.compile(r'time=(\S+) level=INFO msg="read tables" audit=true user=\S+ job=(\S+) tables=\[(\w+)\]')


def audited_reads(logs: dict[Path, str]) -> list[dict]:
    """The audit log's lines for reads of one table. The job is `none` for a direct read."""
    return [
        {"site": log.parent.name, "at": datetime.fromisoformat(when).timestamp(), "job": job, "table": table}
        for log, text in logs.items()
        for when, job, table in AUDIT.findall(text)
    ]


def direct_reads(history: History) -> Iterator[str]:
    """A read had no job if, while it lasted, its site logged a direct read of its table and no job that read it."""
    lines = [line for entry in history.all("audit log") for line in entry["reads"]]
    for what, phrase in READS.items() if lines else ():
        for call in history.all(what, exit=0):
            began, ended = (history.start["unix_time"] + call[edge] for edge in ("began", "ended"))
            tables = re.findall(r'FROM "?(\w+)', call["sent"][-1])
            near = [line for line in lines if line["site"] == call["site"] and began <= line["at"] <= ended]
            if {line["job"] for line in near if line["table"] in tables} == {"none"}:
                yield f"{phrase} with no job"


def unproved(extras: Iterable[str], paths: Iterable[str]) -> list[str]:
    taken = set(paths)
    return [path for extra in sorted(extras) for path in REQUIRED.get(extra, []) if path not in taken]
