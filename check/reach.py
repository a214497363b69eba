"""What a history proves that braid was made to do. A check that never reached a path says nothing about it."""

import re
from datetime import datetime

import balances
import deletes
import gateways
import proofs
import regions
import streams
import writes
from answers import BAD, DATED, PROGRAMS, STATEMENTS, TABLE_READS, WINDOWS
from history import OVERTAKEN, in_window

SHORT_WAY = "too small to be worth a matching"
TASK = re.compile(r'time=(\S+) .*"profile task" owner=(\S+) stage=(\S+) op=(map|combine) side=(\d+) .* batch=(\d+) ')


def traces(logs):
    """The attempts that took paths which only the nodes' logs show. `logs` maps each log's path to its text."""

    def find(pattern):
        return {attempt for text in logs.values() for attempt in re.findall(pattern, text)}

    return {
        "that found a small table at a site already": find(r'is at this site already" owner=(\S+)'),
        "that asked before they sent": find(r"msg=task op=rebuild owner=(\S+)"),
        "that used another job's map": find(r"msg=task op=reuse owner=(\S+)"),
        "that made a piece before all had mapped": early_starters(logs),
    }


def early_starters(logs):
    tasks = sorted((*task, log.parent.name) for log, text in logs.items() for task in TASK.findall(text))
    combined, mapped, early = set(), set(), set()
    for _, attempt, stage, op, *batch in tasks:
        if op == "combine":
            combined.add((attempt, stage))
        elif (attempt, stage, *batch) not in mapped:  # A batch that is mapped again after a fault proves nothing.
            mapped.add((attempt, stage, *batch))
            early |= {attempt} if (attempt, stage) in combined else set()
    return early


def reached(history):
    """Yields a phrase for each time that a finished job, or a change of members, provably took a rarer path."""
    for job_id, stages in {look["job"]: look["stages"] for look in history.all("explain") if look["stages"]}.items():
        job = history.jobs[job_id]
        groups = [group for stage in stages for group in stage["groups"]]
        sliced = [side for stage in stages for side in stage.get("reuse", []) if side["slices"]]
        facts = {
            "jobs with a relay around a cut link": went_around(history, job, stages),
            "jobs with a relay, in a group that never moved": any(g.get("via") and not g["moves"] for g in groups),
            "jobs with a group that moved": any(group["moves"] for group in groups),
            "joins of several stages": len(stages) > 1 and any("join" in stage["title"] for stage in stages),
            "jobs with a share of several batches": any(at["batches"] > 1 for s in stages for at in s["sites"]),
            "jobs that read slices": bool(sliced),
            "jobs that read slices, and scanned other rows": any(0 < s["reused_bytes"] < s["input_bytes"] for s in sliced),
            "jobs that read slices, with a fault under them": sliced
            and any(runs_at(history, job, fault["ended"]) for fault in history.all("fault", landed=True)),
            "jobs that read slices of a window that had been amended": sliced and was_amended(history, job),
            "jobs with a stage that went the short way": any(SHORT_WAY in g.get("why", "") for g in groups),
        }
        yield from (fact for fact, holds in facts.items() if holds)
    for job in history.finished():
        sibling = [other for other in history.jobs.values() if other.ask == job.ask and other.seen("cancelled")]
        facts = {
            "jobs that changed their driver": len({seen["driver"] for seen in job.sightings} - {""}) > 1,
            "jobs that were retried": len({seen["attempt"] for seen in job.sightings}) > 1,
            "programs": job.ask["query"] in PROGRAMS,
            "jobs on attached files": job.ask["query"] == "gates",
            "jobs whose small table was replaced under them": job.ask["query"] == "rates"
            and any(runs_at(history, job, drop["began"]) for drop in history.all("drop") if "lot" in drop),
            "jobs whose rows were replaced or reverted under them": job.ask["query"] == "books"
            and any(runs_at(history, job, call["ended"]) for call in history.all("replace", exit=0)),
            "jobs that waited for a late site": job.ask["query"] in DATED
            and any("has not loaded" in seen["reason"] for seen in job.sightings),
            "jobs that were warned of expired rows": job.ask["query"] == "aging"
            and job.seen("finished")[0]["warnings"],
            "statements that changed a table": job.ask["query"] in STATEMENTS,
            "jobs whose table was changed in SQL under them": job.ask["query"] in TABLE_READS
            and any(
                other.ask["table"] == job.ask["table"] and runs_at(history, job, other.finished_by)
                for other in history.statements()
            ),
            "jobs marked as partial": job.ask.get("partial") and job.seen("finished")[0]["partial"],
            "jobs that inherited the mark": "source" in job.ask and job.seen("finished")[0]["partial"],
            "jobs that finished beside six hogs": job.ask.get("beside hogs"),
            "jobs whose twin was cancelled": job.ask.get("twin")
            and any(runs_at(history, job, other.seen("cancelled")[0]["began"]) for other in sibling),
            "jobs across a change of members": any(
                runs_at(history, job, call["ended"])
                for call in history.all("join", exit=0) + history.all("remove", exit=0)
            ),
        }
        yield from (fact for fact, holds in facts.items() if holds)
    for job in history.jobs.values():
        if job.seen("failed") and job.ask["query"].startswith(("gates", "fickle", "broken", "botch", *BAD)):
            yield f"jobs that failed as documented ({job.ask['query']})"
        if any(OVERTAKEN in seen["reason"] for seen in job.seen("failed")):
            yield "statements that were overtaken"
    for cut in history.all("power cut"):
        yield from ("jobs that had files when the power was cut" for _ in range(cut["had_files"]))
        yield from ("files torn by a power cut" for _ in range(cut["torn"]))
    yield from (f"jobs {trace['path']}" for trace in history.all("trace") for _ in trace["attempts"])
    yield from ("unconfirmed reads" for get in history.all("fetch", exit=0) if get["got"][0]["unconfirmed"])
    yield from ("planner killers refused" for call in history.all("submit", exit=3) if "planner" in call["error"])
    yield from ("hogs' tasks seen paused" for look in history.all("hogs") for _ in range(look["paused"]))
    yield from ("wiped sites healed" for _ in history.all("retry", healed=True, exit=0))
    yield from ("downloads that resumed" for get in history.all("get", exit=0) if get.get("arrived"))
    for watch in history.all("surplus"):
        yield from (f"files with a surplus copy after {watch['kind']}" for _ in range(watch["files"]))
        yield from (f"copies that rotted during {watch['kind']}" for _ in range(watch["rotted"]))
    yield from ("failed loads that jobs tried to slip past" for _ in history.all("owed"))
    yield from changes(history)
    yield from writes.reached(history)
    yield from deletes.reached(history)
    yield from regions.reached(history)
    yield from streams.reached(history)
    yield from balances.reached(history)
    yield from gateways.reached(history)
    yield from proofs.direct_reads(history)


def runs_at(history, job, instant):
    """The lab has one clock, so the end that braid gives can be compared with the check's times."""
    ended = datetime.fromisoformat(job.seen("finished")[0]["own end"]).timestamp() - history.start["unix_time"]
    return job.submitted_by < instant < ended


def was_amended(history, job):
    """Whether some site's day in the job's window had had a replacement or a late load before the job."""
    if job.ask["query"] not in WINDOWS:
        return False
    loads = [call for call in history.all("meter", exit=0) if in_window(job, call) and call["ended"] < job.submitted]
    return len({call["lot"] for call in loads}) > len({(call["site"], call["partition"]) for call in loads})


def went_around(history, job, stages):
    """Whether a site's piece reached a reducer to which its link was cut for all of the job's life."""
    sieges = [siege for siege in history.all("siege", kind="cut link") if siege["began"] < job.submitted]
    cut = {tuple(link) for siege in sieges if job.finished_by <= siege["ended"] for link in siege["links"]}
    return any(
        held and (at["site"], group["reducer"]) in cut
        for stage in stages
        for group in stage["groups"]
        for at, held in zip(stage["sites"], group["bytes_held"])
    )


def changes(history):
    joined = {call["node"] for call in history.all("join", exit=0)}
    yield from ("nodes that joined" for _ in joined)
    yield from ("sites that joined" for _ in {node.split("/")[0] for node in joined} - history.start["sites"].keys())
    for name, call in {call["sent"][1]: call for call in history.all("remove", exit=0)}.items():
        yield "sites given up" if "--force" in call["sent"] else "nodes retired" if "/" in name else "sites retired"
        before = [look for look in history.all("nodes") if look["ended"] < history.leaving_from(name) and look["got"]]
        for node in before[-1]["got"] if before else []:
            if node["name"] in call.get("nodes", []) and "voter" in node["duties"]:
                yield "voters retired"
    yield from ("heirs struck as input arrived" for _ in history.all("fault", ambush=True, landed=True))
    yield from ("drains undone" for call in history.all("drain", exit=0) if "--undo" in call["sent"])
    voters = {node["name"] for look in history.all("nodes") for node in look["got"] if "voter" in node["duties"]}
    yield from ("nodes that joined and came to vote" for _ in voters & joined)
