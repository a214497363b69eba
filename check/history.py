"""Reads a history: what is certain, and what is only possible, at each instant.

A call takes effect between its `began` and `ended`. One without a definite answer may take effect at any later time.
"""

import functools
import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from answers import HEAVY, PROGRAMS, SMALL, STATEMENTS, STEADY

UNFOLLOWED = "/* psql */ "
OUTDATED = "have been replaced since"  # What braid says of a job whose input was corrected after it had read it.
REMOVED = "have been dropped or changed since"  # Of a repeated request whose job read rows that are gone.
FOUND_PARTIAL = "which is partial"  # Of a repeated request whose job has finished as partial.
EXPIRED = "have expired"  # And of a job whose filters reach rows that a retention policy has dropped.
HALF_HANDED = "has handed some of these rows"  # Of a drop by site, during a drain.
DISK_FULL = "disk is full"
NO_TABLE = "does not exist"
OVERTAKEN = "has changed nothing"  # Of a statement whose table a later one has changed.
UNANSWERED = "has yet to say whether a load failed"  # Of a site that a job with a provisional pin waits for.
COMPACT = "COMPACT"  # The statement of a job that braid submits by itself. writes.py follows those.
ADD_ENVIRONMENT = "CREATE ENVIRONMENT"  # The statement of the job that records a `braid environment add`. scorers.py counts those.
PATIENCE = 90  # Seconds that braid may take over any one thing that it owes.
KEPT_DAYS = 2  # The policy of the table `aging`.


def settled(call):
    """The time after which a call can do nothing more."""
    return call["ended"] if call["exit"] in (0, 3) else math.inf


def night_failed(call):
    """A folder also lists as failed, but without an id, each job that it could not submit."""
    return call["exit"] == 3 or any(job["id"] and job["state"] == "failed" for job in call["got"])


def progress(status):
    """How much work each site has finished in each stage, and whether the job has a pin, if the reply is a status."""
    if "stages" not in status:
        return {}
    counts = {
        (stage["id"], site["site"], work): site[work]
        for stage in status["stages"] for site in stage["sites"] for work in ("batches_mapped", "groups_reduced")
    }  # fmt: skip
    return {"progress": Counter(counts), "has pin": bool(status["stages"]) or UNANSWERED in status["waiting"]}


def in_window(job, load):
    return f"day={job.ask['first']}" <= load["partition"] <= f"day={job.ask['last']}"


def earliest(calls, edge):
    return min((call[edge] for call in calls), default=math.inf)


@dataclass
class Job:
    id: str
    name: str
    ask: dict
    submitted: float  # Not before this.
    sightings: list = field(default_factory=list)  # The job as each reply gave it, with that call's times.
    parts: list | None = None

    def seen(self, *states):
        return [sighting for sighting in self.sightings if sighting["state"] in states]

    def at_work(self, sighting: dict) -> bool:
        """Whether the job ran then, or worked on a provisional pin, which braid reports as waiting.

        An attempt keeps the pin that a status has shown. A job on the tables that never change has no input to wait for.
        """
        if sighting["state"] != "waiting":
            return sighting["state"] == "running"
        query = self.ask["query"]
        if query in STEADY or query in HEAVY or query in SMALL or query in PROGRAMS or query.startswith("fickle"):
            return True
        return any(
            seen.get("has pin") and seen["attempt"] == sighting["attempt"] and seen["began"] <= sighting["began"]
            for seen in self.sightings
        )

    @property
    def submitted_by(self):
        return earliest(self.sightings, "ended")

    @property
    def finished_by(self):
        return earliest(self.seen("finished"), "ended")

    @property
    def pinned_by(self):
        """When the attempt that finished had its input, at the latest."""
        attempt = self.seen("finished")[0]["attempt"]
        return earliest([seen for seen in self.seen("running", "finished") if seen["attempt"] == attempt], "ended")

    @property
    def unfinished_at(self):
        return max([self.submitted, *(s["began"] for s in self.sightings if s["state"] != "finished")])


@dataclass
class Version:
    """One lot as all of a site's rows of `books`."""

    lot: int
    may_come: float
    came: float


@dataclass
class TableState:
    """The tables that SQL has made, between two statements: for each name, its lot and the job that made its rows."""

    tables: dict
    may_come: float
    must_go: float = math.inf


class History:
    def __init__(self, entries):
        self.entries, self.by_kind, self.jobs = entries, defaultdict(list), {}
        for entry in entries:
            self.by_kind[entry["what"]].append(entry)
        (self.start,) = self.all("start")
        for entry in (entry for entry in entries if entry["what"] not in ("night", "write")):
            for reply in entry.get("got", []):
                job = reply.get("job", reply)
                if entry["what"] == "chain" and entry["exit"] == 5 and job.get("id") == "":
                    continue  # No node answered its submission, so its outcome is unknown. See night_failed.
                if "attempt" in job and not job.get("sql", "").startswith(UNFOLLOWED) and job.get("statement") not in (COMPACT, ADD_ENVIRONMENT):
                    self.sight(job | progress(reply), entry)
                if "parts" in reply:
                    self.jobs[job["id"]].parts = [part["file"]["hash"] for part in reply["parts"]]

    @classmethod
    def read(cls, folder):
        return cls([json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()])

    def sight(self, job, call):
        if job["id"] not in self.jobs:
            submits = self.all("submit", request=job["request_id"])
            ask = submits[0]["ask"] if submits else {"query": "refusal"}  # It is listed under an id of braid's.
            submits = submits or self.all("submit", reused=job["name"]) or self.outdated_tries(job["name"])
            self.jobs[job["id"]] = Job(job["id"], job["name"], ask, earliest(submits, "began"))
        times = {"began": call["began"], "ended": call["ended"], "own end": job.get("ended")}
        self.jobs[job["id"]].sightings.append(job | times)

    def all(self, what, **fields):
        return [entry for entry in self.by_kind[what] if all(entry.get(key) == fields[key] for key in fields)]

    def outdated_tries(self, request):
        """All tries of a request, if one was refused for rows that had gone, or for loaded rows that had been replaced."""
        tries = self.all("submit", request=request)
        if any(repeat["exit"] != 0 for repeat in self.all("repeat", request=request, stale=True)):
            return tries
        replaced = any("table" not in call["ask"] and OUTDATED in call["error"] for call in tries)
        return tries if replaced or any(REMOVED in call["error"] for call in tries) else []

    def calls_on(self, what, job):
        return [call for call in self.all(what, forbidden=None) if call["sent"][1] == job.id]

    def named(self, name):
        return [job for job in self.jobs.values() if job.name == name]

    def first_pinned_by(self, job):
        """Braid may start a job again by itself, but must keep what it had pinned. A retry, or a new listing, need not."""
        if self.calls_on("retry", job) or job.ask["query"] in ("gates", "lake"):
            return job.pinned_by
        return earliest(job.seen("running", "finished"), "ended")

    def finished(self):
        return [job for job in self.jobs.values() if job.seen("finished")]

    def safe_until(self, job):
        """Until then, nothing can have dropped the job's output or let it expire."""
        if job.ask["query"] in STATEMENTS:
            states = self.table_states
            having = [i for i, state in enumerate(states) if any(job is of for _, of in state.tables.values())]
            if not having:
                return -math.inf
            went = min((state.may_come for state in states[having[-1] + 1 :]), default=math.inf)
            return went + self.start["policy"]["replaced"]
        others = [other for other in self.named(job.name) if other is not job and other.seen("finished")]
        heirs = [other for other in others if other.submitted_by >= job.submitted]
        expiry = min((max(heir.unfinished_at, job.unfinished_at) for heir in heirs), default=math.inf)
        return min(earliest(self.calls_on("drop", job), "began"), expiry + self.start["policy"]["replaced"])

    def kept(self):
        return [job for job in self.finished() if self.safe_until(job) == math.inf]

    def removals(self):
        """The calls that may have removed a node or a site."""
        return [call for call in self.all("remove") if call["exit"] != 3]

    def seals(self, site, partition):
        """The calls that may have sealed it."""
        return [call for call in self.all("seal", site=site, partition=partition) if call["exit"] != 3]

    def leaving_from(self, name):
        """When the first call to drain or remove a node or a site began."""
        return earliest(
            [call for call in self.all("drain", forbidden=None) + self.all("remove") if call["sent"][1] == name],
            "began",
        )

    def removed_from(self, site):
        """When the first call that may have removed a site began."""
        return earliest([call for call in self.removals() if call["sent"][1] == site], "began")

    def released_from(self, site: str, table: str, since: float) -> float:
        """When the operator may first have forgone a debt that a site has had since that time, in order to remove the site."""
        calls = [call for call in self.all("forgo for a removal", site=site) if call["exit"] != 3 and call["ended"] >= since]
        return earliest([call for call in calls if call["sent"][1] == table], "began")

    def may_be_draining(self, site, began, ended):
        """Whether a site may have been draining, or gone, at some instant of that time."""
        calls = [call for call in self.all("drain", forbidden=None) if call["sent"][1] == site and call["exit"] != 3]
        undoings = [call for call in calls if "--undo" in call["sent"] and call["exit"] == 0 and call["ended"] < began]
        undone = max((call["began"] for call in undoings), default=-math.inf)
        drains = [call for call in calls if "--undo" not in call["sent"] and call["ended"] > undone]
        return min(earliest(drains, "began"), self.removed_from(site)) <= ended

    def calm(self, began, ended):
        """For how many seconds of that time no fault was in force."""
        spans = [(siege["began"], siege["ended"]) for siege in self.all("siege")]
        for fault in self.all("fault"):
            spans.append((fault["began"], max(fault["ended"], fault["began"] + (fault.get("seconds") or 0))))
        calm, since = 0, began
        for start, end in sorted(spans):
            calm, since = calm + max(0, min(start, ended) - since), max(since, end)
        return calm + max(0, ended - since)

    def lots(self, table):
        """For each lot of a table that changes: when it may, and must, have come; and may, and must, have gone."""
        if table == "gates":
            for file in (file for file in self.all("file") if file["lot"]):
                ends = self.all("file", old=file["lot"])
                yield file["lot"], file["began"], file["ended"], earliest(ends, "began"), earliest(ends, "ended")
        for lot in {load["lot"] for load in self.all("load") if load["sent"][1] == table}:
            loads = self.all("load", lot=lot)
            drops = self.all("drop", lot=lot) + self.all("drop", partition=loads[0]["partition"])
            loaded = earliest([load for load in loads if load["exit"] == 0], "ended")
            dropped = earliest([d for d in drops if d["exit"] == 0 and d["began"] > max(map(settled, loads))], "ended")
            yield lot, earliest(loads + self.all("race", lot=lot), "began"), loaded, earliest(drops, "began"), dropped

    def versions(self, site, what="replace"):
        """What replacing and reverting made of a site's rows, in order. Once a step is acknowledged, its earlier
        tries may do nothing more: they would undo the steps after it."""
        calls = self.all(what, site=site)
        steps = [[call for call in calls if call["step"] == step] for step in sorted({call["step"] for call in calls})]
        return [
            Version(tries[0]["lot"], earliest(tries, "began"), earliest([t for t in tries if t["exit"] == 0], "ended"))
            for tries in steps
        ]

    def statements(self):
        """In the order of their submission. Each was acknowledged before the next was sent."""
        return sorted((j for j in self.jobs.values() if j.ask["query"] in STATEMENTS), key=lambda job: job.submitted)

    @functools.cached_property
    def table_states(self):
        """What the statements that finished must have made of the tables, in order. The others count for nothing."""
        states = [TableState({}, -math.inf)]
        for job in (job for job in self.statements() if job.seen("finished")):
            tables, ask = dict(states[-1].tables), job.ask
            old = tables.pop(ask["table"], (math.nan, None))
            if ask["query"] == "rename table":
                tables[ask["to"]] = old
            elif ask["query"] != "drop table":
                tables[ask["table"]] = (old[0] + 1 if ask["query"] == "count up" else ask["lot"], job)
            for state in states:
                state.must_go = min(state.must_go, job.finished_by)
            states.append(TableState(tables, job.unfinished_at))
        return states

    def lots_of_table(self, name, began, ended):
        """The lots that the name may have had at some instant of that time, and None if it may have been free."""
        states = [state for state in self.table_states if state.may_come <= ended and began <= state.must_go]
        return {state.tables.get(name, [None])[0] for state in states}

    def cancels_of_many(self, job):
        """The calls that were meant to cancel this job among others, if it was there."""
        calls = self.all("cancel many", owner=job.ask.get("user"))
        return [call for call in calls if call["names"] is None or job.name in call["names"]]

    def harm_between(self, began, ended):
        """The faults that may have destroyed files in that time."""
        return [
            fault for fault in self.all("fault")
            if fault["kind"].startswith(("wipe", "rewind", "corrupt"))
            and fault["ended"] >= began and fault["began"] <= ended
        ]  # fmt: skip

    def is_doomed(self, job):
        """Whether one site's copy of a part was corrupt when the other site was lost: two faults, not one."""
        for loss in self.all("fault", last=True):
            spoilt = {name for node, names in loss["spoilt"].items() if node not in loss["nodes"] for name in names}
            for healed in self.all("disks", when="healed"):
                sound = {
                    name for node, files in healed["disks"].items() if node not in loss["nodes"]
                    for name in {file.split("/")[1] for file in files} - set(loss["spoilt"][node])
                }  # fmt: skip
                if (spoilt - sound) & set(job.parts or []):
                    return True
        return False
