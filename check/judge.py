"""Judges a history against the promises. Each check yields a sentence for each violation that it can prove.

check/promises.md says which check covers which promise. `python judge.py FOLDER` judges a kept run again.
"""

import itertools
import json
import math
import re
import sys
from collections import Counter, defaultdict
from datetime import date, datetime
from pathlib import Path

import balances
import deletes
import disks
import gateways
import regions
import streams
import writes
from answers import BAD, CHANGING, DATED, HEAVY, NAMINGS, STATEMENTS, STEADY, TABLE_READS, WINDOWS, Oracle
from history import (
    EXPIRED,
    FOUND_PARTIAL,
    HALF_HANDED,
    KEPT_DAYS,
    NO_TABLE,
    OUTDATED,
    OVERTAKEN,
    PATIENCE,
    REMOVED,
    History,
    earliest,
    in_window,
    night_failed,
    settled,
)  # fmt: skip

REPLACED = {"books": "replace", "stock": "restock"}  # The calls that replace each table's rows.
SET_ASIDE = 15  # Seconds. A node has a file back some ten after its read errors have passed.
RETURN = 5  # Seconds in which a node that has been started again tells its lead what it holds.
QUIET = 15  # Seconds. Few jobs that need every site run at once, so some time passes between two of them.
UNCHECKED = "has yet to check its input"  # What a driver says for want of a reason. Only a fault may make that last.
EXITS = {"finished": 0, "failed": 1, "cancelled": 4}
SKEW = 300  # Seconds by which a job may be misdated. The clocks that the check spoils are hours out.
LOT = 2000  # Rows.


def downloads(history, *more):
    """A "fetch" may have skipped the ledger. It must be whole and right, but does not show that an output is kept."""
    for what in ("get", *more):
        for get in history.all(what, exit=0):
            yield get, history.jobs[get["got"][0]["job"]["id"]]


def outputs(history):
    saves = [(save, history.jobs[save["sent"][1]]) for save in history.all("save") if save["files"]]
    calls = [*downloads(history, "fetch", "get table"), *saves]
    return {(job.id, tuple(get["files"])): (job, get["files"]) for get, job in calls}.values()


def asked(history, job, lots):
    """A job that was started again for a load at its till may have that load too. It may never lose a row."""
    steps = history.all("till step", job=job.id) if job.pinned_by > history.first_pinned_by(job) else []
    before = {lot for lot, *_ in job.ask.get("rows", [])}
    later = [row for step in steps for row in step["rows"] if row[0] in lots - before and step["step"] != "replace"]
    return job.ask | {"rows": job.ask["rows"] + later} if later else job.ask


def right_answers(history, oracle):
    for job, files in outputs(history):
        lots = ()
        if job.ask["query"] in CHANGING or "table" in job.ask or "till" in job.ask:
            lots = oracle.lots_in(files)  # Other checks say whether these are the right ones.
        if job.ask["query"] == "day":
            loads = history.all("load", partition=f"day={job.ask['day']}")
            # At a site that is leaving, a load without an answer cannot be repeated to learn its fate.
            unknown = {c["lot"] for c in loads if settled(c) == math.inf}
            unknown &= {c["lot"] for c in loads if c["ended"] > history.leaving_from(c["site"])}
            lots = {load["lot"] for load in loads if load["exit"] == 0} | (lots & unknown)
        for wrong in oracle.wrongs(asked(history, job, lots), files, lots):
            yield f"job {job.id} ({job.ask}) has {wrong}"
    for export in (export for export in history.all("export") if export["file"]):
        job, files = history.jobs[export["job"]], [export["file"]]
        for wrong in oracle.wrongs(asked(history, job, set(map(int, oracle.lots_in(files)))), files):
            yield f"{export['sent']} at {export['began']} saved {wrong}"
    for call in history.all("psql", exit=0) + history.all("sql", exit=0) + history.all("show", exit=0):
        for wrong in oracle.wrongs(call["ask"], [call["file"]]):
            yield f"{call['what']} at {call['began']} ({call['ask']}) got {wrong}"


def pinned_input(history, oracle):
    for job, files in outputs(history):
        if (table := job.ask["query"]) not in ("feed", "rates", "gates", "crates"):
            continue
        seen = oracle.lots_in(files)
        for lot, may_come, came, may_go, went in history.lots(table):
            if lot not in seen and came < job.submitted and may_go > history.first_pinned_by(job):
                yield f"job {job.id} lacks lot {lot} of {table}, which was there at {came}, before it"
            if lot in seen and (went < job.submitted or may_come > job.pinned_by):
                yield f"job {job.id} has lot {lot} of {table}, which went before it or came after it"
        for file in history.all("file") if table == "gates" else []:
            if {file["lot"], file["old"]} <= seen:
                yield f"job {job.id} has two versions of {file['name']}"


def seals(history, _):
    sites = history.all("declare")[0]["sent"][3].split(",") if history.all("declare") else []
    for job in history.finished():
        for site in sites if job.ask["query"] == "day" else []:
            sealed = history.seals(site, f"day={job.ask['day']}")
            if min(earliest(sealed, "began"), history.removed_from(site)) > job.finished_by:
                yield f"job {job.id} finished before {site} sealed its day"
    for load in history.all("load", exit=0, forbidden=None):
        sealed = history.all("seal", site=load["site"], partition=load["partition"], exit=0)
        if earliest(sealed, "ended") < earliest(history.all("load", lot=load["lot"]), "began"):
            yield f"{load['site']} loaded lot {load['lot']} into {load['partition']} after sealing it"


def replacing_is_atomic(history, oracle):
    """A job has one lot of each site: one that was the site's at some instant between its submission and its pin."""
    for call in history.all("replace", exit=3) + history.all("restock", exit=3):
        yield f"{call['sent']} at {call['began']} was refused: {call['error']}"
    for job, files in outputs(history):
        what = REPLACED.get(job.ask["query"])
        for site in {call["site"] for call in history.all(what)}:
            versions = history.versions(site, what)
            seen = oracle.lots_in(files) & {version.lot for version in versions}
            ends = [*(version.came for version in versions[1:]), math.inf]
            pinned = history.first_pinned_by(job)
            possible = {v.lot for v, end in zip(versions, ends) if v.may_come < pinned and job.submitted < end}
            if len(seen) != 1 or not seen <= possible:
                yield f"job {job.id} has the lots {sorted(seen)} of {site}, and not one of {sorted(possible)}"


def windows_are_current(history, oracle):
    """Of each site's day in its window, a job has the lots of some instant between its submission and its pin.
    Every site loads every day, so it may lack none. right_answers wants each lot whole, and none from another day."""
    for call in history.all("meter", exit=3):
        yield f"{call['sent']} at {call['began']} was refused: {call['error']}"
    for job, files in outputs(history):
        if job.ask["query"] not in WINDOWS:
            continue
        lots, pinned = oracle.lots_in(files), history.first_pinned_by(job)
        for site, partition in {(c["site"], c["partition"]) for c in history.all("meter") if in_window(job, c)}:
            calls = history.all("meter", site=site, partition=partition)
            steps = [list(tries) for _, tries in itertools.groupby(calls, lambda call: call["lot"])]
            ends = [*(earliest([t for t in tries if t["exit"] == 0], "ended") for tries in steps[1:]), math.inf]
            possible = [t[0]["lots"] for t, end in zip(steps, ends) if t[0]["began"] < pinned and job.submitted < end]
            if (seen := sorted(lots & {call["lot"] for call in calls})) not in possible:
                yield f"job {job.id} has the lots {seen} of {partition} at {site}, and not one of {possible}"


def direct_reads_are_whole(history, oracle):
    """A query of a name, which needs no job, gives the rows of that name's newest job."""
    for call in history.all("direct read", exit=3):
        yield f"{call['sent']} at {call['began']} was refused: {call['error']}"
    for job, files in outputs(history):
        for call in history.all("direct read", exit=0, ask={"job": job.id}):
            for wrong in oracle.wrongs(job.ask, [call["file"]], oracle.lots_in(files)):
                yield f"{call['sent']} at {call['began']} got {wrong}"


def outdated_outputs_say_so(history, oracle):
    """A download warns if its job read rows that are now replaced or reverted, and no repeat is refused for that without cause."""
    for site in {call["site"] for call in history.all("replace")}:
        versions = history.versions(site)
        ends = [*(version.may_come for version in versions[2:]), math.inf]
        for old, new, end in zip(versions, versions[1:], ends):
            for get, job in downloads(history):
                in_time = job.ask["query"] == "books" and new.came < get["began"] and get["ended"] < end
                if in_time and OUTDATED not in get["error"] and old.lot in oracle.lots_in(get["files"]):
                    yield f"the download at {get['began']} did not warn that job {job.id} read the replaced lot {old.lot}"
    for submit in history.all("submit", exit=1):
        is_outdated = OUTDATED in submit["error"]
        may_be_replaced = submit["ask"]["query"] in REPLACED and may_have_lost_rows(history, submit)
        if is_outdated and not may_be_replaced and not may_be_remade(history, oracle, submit):
            yield f"request {submit['request']} is said to have read rows that were replaced: {submit['error']}"
        is_changed = REMOVED in submit["error"] and not may_have_lost_rows(history, submit)
        if is_changed and not may_be_remade(history, oracle, submit):  # A table that was replaced has changed too.
            yield f"request {submit['request']} is said to have read rows that were dropped: {submit['error']}"


def may_be_remade(history, oracle, submit):
    """Whether a request's job read a table that is made in SQL, and a later version may have come by the end of this try."""
    ask, first = submit["ask"], earliest(history.all("submit", request=submit["request"]), "began")
    if ask["query"] not in TABLE_READS:
        return False
    lots = history.lots_of_table(ask["table"], first, submit["ended"]) - {None}
    own = [files for job, files in outputs(history) if job.sightings[0]["request_id"] == submit["request"]]
    read = oracle.lots_in(own[0]) if own else lots
    return any(old < new for old in read for new in lots)  # Each version has a higher lot than the last.


def may_have_lost_rows(history, submit):
    """Whether anything took rows from a request's table between its first try and this one."""
    table, first = (
        CHANGING.get(submit["ask"]["query"]),
        earliest(history.all("submit", request=submit["request"]), "began"),
    )
    if "table" in submit["ask"]:  # It was dropped or renamed, or its name is another's by now.
        return any(
            job.ask["query"] in ("drop table", "rename table") and job.ask["table"] == submit["ask"]["table"]
            and job.seen("finished") and job.submitted < submit["ended"] and first < job.finished_by
            for job in history.statements()
        )  # fmt: skip
    if table in ("feed", "rates", "gates"):
        return any(may_go < submit["ended"] and first < went for *_, may_go, went in history.lots(table))
    if table in REPLACED:
        return any(call["began"] < submit["ended"] and first < settled(call) for call in history.all(REPLACED[table]))
    if table == "lake":
        return any(first < commit["ended"] and commit["began"] < submit["ended"] for commit in history.all("commit"))
    return table == "aging"  # Its days expire at any time.


def tables_change_in_one_step(history, oracle):
    """A table that is made in SQL has the rows of the last statement that finished, at every site, until it is dropped.

    A query has the version of some instant of its submission, however long it runs. right_answers wants it whole.
    """
    reads = [(job.ask["table"], job.submitted, job.submitted_by, files, f"job {job.id}")
             for job, files in outputs(history) if job.ask["query"] in TABLE_READS]  # fmt: skip
    for get in history.all("get table", exit=0):
        reads.append((get["sent"][1], get["began"], get["ended"], get["files"], f"the download at {get['began']}"))
    for name, began, ended, files, who in reads:
        seen, possible = oracle.lots_in(files), history.lots_of_table(name, began, ended)
        if len(seen) != 1 or not seen <= possible:
            yield f"{who} has the lots {sorted(seen)} of {name}, and not one of {possible}"
    made = {job.id: lot for state in history.table_states for lot, job in state.tables.values() if job}
    for job, files in outputs(history):
        if job.ask["query"] in STATEMENTS and oracle.lots_in(files) != {made.get(job.id)}:
            yield f"job {job.id} ({job.ask}) made the lots {sorted(oracle.lots_in(files))}, and not {made.get(job.id)}"
    for get in history.all("get table", exit=3):
        possible = history.lots_of_table(get["sent"][1], get["began"], get["ended"])
        outlived = len(possible) > 1 and get["ended"] - get["began"] > history.start["policy"]["replaced"]
        if None not in possible and not outlived:
            yield f"table {get['sent'][1]} could not be downloaded at {get['began']}: {get['error']}"


def one_snapshot(history, oracle):
    """A job on the Delta table has the lot of one commit, which was the newest at some instant before its pin."""
    commits = history.all("commit")
    ends = [*(commit["ended"] for commit in commits[1:]), math.inf]
    for job, files in outputs(history):
        if job.ask["query"] == "lake":
            possible = {c["lot"] for c, end in zip(commits, ends) if c["began"] < job.pinned_by and job.submitted < end}
            if len(seen := oracle.lots_in(files)) != 1 or not seen <= possible:
                yield f"job {job.id} has the lots {sorted(seen)} of the Delta table, and not one of {sorted(possible)}"


def failed_loads_stop_seals(history, _):
    for seal in history.all("seal after failure"):
        if seal["exit"] == (3 if "--despite-failure" in seal["sent"] else 0):
            yield f"{seal['sent']} at {seal['began']}, after a failed load, exited with {seal['exit']}: {seal['error']}"


def failed_loads_hold_jobs(history, oracle):
    """A job has each lot of its day whose load had succeeded or failed before it, unless the lot was given up."""
    for job, files in outputs(history):
        if job.ask["query"] != "cargo":
            continue
        partition, seen = f"day={job.ask['date']}", oracle.lots_in(files)
        for load in history.all("haul", exit=0, partition=partition):
            if load["ended"] < job.submitted and load["lot"] not in seen:
                yield f"job {job.id} lacks lot {load['lot']}, which {load['site']} had loaded before it"
        for load in history.all("owed", partition=partition):
            given_up = min(
                earliest(history.all("give up", lot=load["lot"]), "began"),
                history.removed_from(load["site"]),
                history.released_from(load["site"], "cargo", earliest(history.all("haul", lot=load["lot"]), "began")),
            )
            if load["ended"] < job.submitted and load["lot"] not in seen and given_up > job.pinned_by:
                yield f"job {job.id} finished without lot {load['lot']}, whose load had failed at {load['site']}"
    for load in history.all("haul"):
        calls = history.all("give up", site=load["site"], partition=load["partition"], exit=0)
        sealed = earliest([call for call in calls if call["sent"][0] == "seal"], "ended")
        is_late = sealed < earliest(history.all("haul", lot=load["lot"]), "began")
        if is_late and load["exit"] == 0:
            yield f"{load['site']} loaded lot {load['lot']} into {load['partition']} after sealing it"
        if load["exit"] != 3 or load.get("spoiler") or (is_late and f"has sealed {load['partition']}" in load["error"]):
            continue
        if not history.may_be_draining(load["site"], load["began"], load["ended"]):
            yield f"the load of lot {load['lot']} at {load['site']} was refused: {load['error']}"


def nights_are_fresh(history, _):
    """A sound folder runs, and its names then have outputs. right_answers wants tonight's rows in them."""
    for call in history.all("night") + history.all("show"):
        if night_failed(call):
            yield f"{call['sent']} at {call['began']} exited with {call['exit']}: {call['error']}"


def ended_after(history, job, instant):
    """Whether braid dates the job's end after that instant. That proves nothing in a run with a wrong clock."""
    stamp = job.seen("finished")[0]["own end"]
    if not stamp or history.all("fault", kind="misdate node"):
        return False
    return datetime.fromisoformat(stamp).timestamp() - history.start["unix_time"] > instant


def removal_loses_no_copy(history, _):
    """Between the two looks no disk is harmed but the one that the entry names, which may cost a file one copy.
    Input that is lost shows in failures_have_cause."""
    for removal in history.all("removal"):
        for job in history.finished():
            # The files of a job that still ran afterwards were no output yet. two_sites_at_success judges those.
            if ended_after(history, job, removal["ended"]):
                continue
            for part in job.parts or [] if job.unfinished_at < removal["ended"] < history.safe_until(job) else []:
                file = f"{job.seen('finished')[0]['attempt']}/{part}"
                before, after = (disks.sites_with(removal[look], file) for look in ("before", "after"))
                before -= given_up(removal, file, before - after)
                was_wiped = removal.get("wiped") in disks.holders(removal["before"], file)
                if len(after) < min(len(before), 1 if was_wiped else 2):
                    yield f"removing {removal['name']} left job {job.id} sound at {sorted(after)}, of {sorted(before)}"


def given_up(removal, file, sites):
    """Those of the sites whose copy only awaited its deletion. The manifest named two others, and not them, both before
    the check spoilt any copy and just before the removal."""
    looks = [look.get(file, []) for look in removal.get("manifests", [{}])]
    return sites.difference(*looks) if all(len(set(named)) >= 2 for named in looks) else set()


def lacked_its_table(history, ask, reason, began, ended):
    is_missing = ask["query"] in TABLE_READS and NO_TABLE in reason
    return is_missing and None in history.lots_of_table(ask["table"], began, ended)


def was_overtaken(history, job, reason, ended):
    later = [other for other in history.statements() if job.submitted < other.submitted < ended]
    return OVERTAKEN in reason and any(o.ask["table"] == job.ask["table"] and o.seen("finished") for o in later)


def no_file_counts_twice(history, _):
    """A copy of loaded files is refused, unless a flag says to pass over it. right_answers judges the jobs' rows."""
    for call in history.all("copy", exit=0) + history.all("copy", exit=3):
        rows = sum(reply["rows"] for reply in call["got"])
        may_succeed = "--skip-loaded" in call["sent"] or healed_unreadable_rows(history, call)
        may_succeed = may_succeed or healed_absent_rows(history, call)
        if rows or (call["exit"] == 0) != may_succeed:
            yield f"{call['sent']} at {call['began']} exited with {call['exit']} and {rows} rows: {call['error']}"


def healed_unreadable_rows(history, call):
    """Whether a copy says that it healed a load, while reads failed at its site or their files were still set aside."""
    return any(reply.get("healed_files") for reply in call["got"]) and any(
        fault["kind"].startswith("misread") and fault["nodes"][0].split("/")[0] == call["site"]
        and fault["began"] < call["ended"] and call["began"] < fault["ended"] + SET_ASIDE
        for fault in history.all("fault")
    )  # fmt: skip


def healed_absent_rows(history, call):
    """Whether a copy says that it healed a load, of which some file was sound only on nodes that were down or harmed then."""
    harmed = {node for fault in history.harm_between(call["began"], call["ended"]) for node in fault["nodes"]}
    down = {
        node for fault in history.all("fault") for node in fault["nodes"]
        if fault["kind"].startswith(("kill", "pause", "wipe", "rewind"))
        and fault["began"] < call["ended"] and call["began"] < fault["ended"] + (fault["seconds"] or 0) + RETURN
    }  # fmt: skip
    is_absent = any(set(nodes) <= down | harmed for nodes in call.get("holders", {}).values())
    return is_absent and any(reply.get("healed_files") for reply in call["got"])


def bad_files_change_nothing(history, _):
    """right_answers and replacing_is_atomic would see the rows of such a load, or the loss of those it replaced."""
    for call in history.all("bad load"):
        if call["exit"] == 0:
            yield f"the bad file {call['file']} was loaded at {call['began']}"
        place = f"{call['file']}: line {call['line']}" if call["line"] else call["file"]
        if (call["exit"] == 3 or call["file"] in call["error"]) and place not in call["error"]:
            yield f"{call['file']} was refused at {call['began']} without its name or line: {call['error']}"
    for listing in history.all("tables", exit=0):
        if "stray" in json.dumps(listing["got"]):
            yield f"at {listing['began']} a table has the column of a load that failed"


def lost_loads_heal(history, _):
    """Later jobs may not fail, by failures_have_cause, and have each row once, by right_answers."""
    for call in history.all("heal", exit=3):
        yield f"{call['site']} could not heal with {call['sent']}: {call['error']}"
    for retry in history.all("retry", healed=True):
        if not history.jobs[retry["sent"][1]].seen("finished"):
            yield f"job {retry['sent'][1]} did not finish after its input was healed"


def marked(job):
    """The sites that a finished job's output says it lacks."""
    return {shortfall["site"] for shortfall in job.seen("finished")[0]["partial"]}


def left_out(job):
    """The sites of which a finished job's output says that it has no rows at all, since they were behind and out of reach."""
    return {s["site"] for s in job.seen("finished")[0]["partial"] if "none of its rows were read" in s.get("why", "")}


def was_struck(history, site, job):
    """Whether a fault stopped a node of the site, or cut one of its links, while the job could be pinned."""
    return any(
        site in {node.split("/")[0] for node in fault["nodes"]} | {end for link in fault["links"] for end in link}
        for fault in history.all("fault")
        if fault["kind"].startswith(("kill", "pause", "wipe", "rewind", "cut"))
        and fault["began"] < job.pinned_by and job.submitted < fault["ended"] + (fault["seconds"] or 0) + RETURN
    )  # fmt: skip


def late_sites(history, oracle):
    """Each site that has loaded an earlier date is in the answer, has sealed the date, was removed, or is in the mark."""
    loads = [load for load in history.all("load", forbidden=None) if load["sent"][1] == "daily"]
    for job, files in outputs(history):
        if job.ask["query"] not in DATED:
            continue
        partition, seen = f"day={job.ask['date']}", oracle.lots_in(files)
        source = history.named(job.ask["source"])[0] if "source" in job.ask else job
        before = [load for load in loads if load["exit"] == 0 and load["ended"] < source.submitted]
        for site in left_out(job):
            if not was_struck(history, site, source):
                yield f"job {job.id} left out {site}, which no fault had put out of reach"
            if any(load["site"] == site and load["lot"] in seen for load in loads):
                yield f"job {job.id} has rows of {site}, and says that it has none"
        for load in before:
            if load["site"] in left_out(job):
                continue
            if load["lot"] not in seen and (load["partition"] == partition or job.ask["query"] == "all dates"):
                yield f"job {job.id} lacks lot {load['lot']}, which {load['site']} had loaded before it"
        if job.ask["query"] in ("all dates", *NAMINGS) and all(load["partition"] != partition for load in before):
            continue  # No site had that date yet.
        has = {load["site"] for load in loads if load["partition"] == partition and load["lot"] in seen}
        for site in {load["site"] for load in before} - has - marked(job):
            sealed = earliest(history.seals(site, partition), "began")
            if min(sealed, history.removed_from(site)) > job.pinned_by:
                yield f"job {job.id} ({job.ask}) finished without {partition} of {site}, and is not marked so"


def partial_marks(history, _):
    """Only a job that asked may be partial, and only for a site that was behind. Its readers inherit the mark."""
    for job in history.finished():
        if len({json.dumps(seen["partial"]) for seen in job.seen("finished")}) > 1:
            yield f"the replies about job {job.id} differ in its mark"
        if "source" in job.ask:
            (source,) = history.named(job.ask["source"])
            if source.seen("finished") and marked(job) != marked(source):
                yield f"job {job.id} is marked {sorted(marked(job))}, and its input {sorted(marked(source))}"
        elif marked(job) and not job.ask.get("partial"):
            yield f"job {job.id} is partial, though nobody allowed that"
        else:
            for site in marked(job):
                loads = history.all("load", site=site, partition=f"day={job.ask['date']}")
                if loads and all(load["exit"] == 0 and load["ended"] < job.submitted for load in loads):
                    yield f"job {job.id} says that {site} was behind, which had loaded its date"
    for get, job in downloads(history):
        if not all(site in get["error"] and "partial" in get["error"] for site in marked(job)):
            yield f"the download at {get['began']} did not warn that job {job.id} is partial"
    partial = {job.sightings[0]["request_id"] for job in history.finished() if marked(job)}
    for submit in history.all("submit", exit=1):
        if FOUND_PARTIAL in submit["error"] and submit["request"] not in partial:
            yield f"request {submit['request']} is said to have finished as partial: {submit['error']}"


def cancelling_many(history, _):
    """failures_have_cause says whether any other job was cancelled."""
    for call in history.all("cancel many", exit=3):
        yield f"{call['sent']} at {call['began']} was refused: {call['error']}"
    for job in history.jobs.values():
        for call in history.cancels_of_many(job):
            later = [seen for seen in job.seen("waiting", "running") if seen["began"] > call["ended"]]
            if call["exit"] == 0 and job.submitted_by < call["began"] and later:
                yield f"job {job.id} is {later[0]['state']} at {later[0]['began']}, after {call['sent']}"


def failures_have_cause(history, _):
    for job in history.jobs.values():
        for reason, ended in {seen["reason"]: seen["ended"] for seen in job.seen("failed")}.items():
            if "lost" in job.ask:
                excused = job.ask["lost"] in reason
            elif bad := BAD.get(job.ask["query"]):
                excused = bad.reason and bad.reason in reason
            elif job.ask["query"] == "broken mapper":
                excused = "exit status 3" in reason and "bad row" in reason
            elif job.ask["query"] == "refusal":
                causes = history.all("submit", reused=job.name) or history.outdated_tries(job.name)
                excused = "refused" in reason and causes
            elif job.ask["query"] == "orphan":
                excused = job.ask["input"] in reason
            elif job.ask["query"].startswith("fickle"):
                excused = "different" in reason
            elif job.ask["query"] == "gates":  # Only a file that changed under it, by name.
                changes = [file for file in history.all("file") if file["old"] and file["name"] in reason]
                excused = any(job.submitted < file["ended"] and file["began"] < ended for file in changes)
            elif "table" in job.ask:
                excused = (
                    (job.ask["query"] == "botch table" and "bad row" in reason)
                    or (job.ask["query"] in STATEMENTS and was_overtaken(history, job, reason, ended))
                    or lacked_its_table(history, job.ask, reason, job.submitted, job.submitted_by)
                )
            else:
                excused = job.ask.get("deadline")
            if not reason or not excused:
                yield f"job {job.id} ({job.ask}) failed: {reason!r}"
        cancelled = earliest(job.seen("cancelled"), "ended")
        many = [call for call in history.cancels_of_many(job) if job.submitted < call["ended"]]
        if cancelled < earliest(history.calls_on("cancel", job) + many, "began"):
            yield f"job {job.id} is cancelled, but nobody asked"
    for submit in history.all("submit", exit=3, reused=None):
        too_costly = submit["ask"]["query"] == "planner killer" and "the planner" in submit["error"]
        first = earliest(history.all("submit", request=submit["request"]), "began")
        no_table = lacked_its_table(history, submit["ask"], submit["error"], first, submit["ended"])
        if "lost" not in submit["ask"] and submit["ask"]["query"] != "orphan" and not too_costly and not no_table:
            yield f"submission {submit['request']} was refused: {submit['error']}"
    for load in history.all("load", exit=3, forbidden=None):
        sealed = earliest(history.seals(load["site"], load["partition"]), "began")
        if sealed > load["ended"] and not history.may_be_draining(load["site"], load["began"], load["ended"]):
            yield f"the load of lot {load['lot']} at {load['site']} was refused: {load['error']}"


def one_full_disk_stops_no_load(history, _):
    """Unless the site has only two nodes, so that the rows would lie on one disk. The client repeats such a load."""
    for call in history.all("no room"):
        fills = history.all("fault", kind="fill node")
        is_full = any(
            fill["nodes"][0].split("/")[0] == call["site"]
            and fill["began"] < call["ended"]
            and call["began"] < fill["ended"]
            for fill in fills
        )
        if not is_full or history.start["sites"][call["site"]] > 2:
            yield f"{call['sent']} at {call['began']} was refused at {call['site']}: {call['error']}"


def refused_loads_hold_jobs(history, oracle):
    """A load that found no room has failed like any other, so no later job may do without its rows."""
    for call in (call for call in history.all("no room") if "lot" in call and "partition" in call):
        table, partition = call["sent"][1], call["partition"]
        ends = [forgo for forgo in history.all("forgo") if forgo["sent"][1:3] == [table, partition]]
        ends += history.all("drop", partition=partition) + history.all("give up", lot=call["lot"])
        ends += history.seals(call["site"], partition)
        for job, files in outputs(history):
            ask = job.ask
            reads_it = ask["query"] == table in ("feed", "crates") or (
                CHANGING.get(ask["query"]) == table and partition == f"day={ask.get('date')}" and "source" not in ask
            )
            is_owed = call["ended"] < job.submitted and job.pinned_by < earliest(ends, "began")
            if reads_it and is_owed and not marked(job) and call["lot"] not in oracle.lots_in(files):
                yield f"job {job.id} finished without lot {call['lot']}, for which {call['site']} had had no room"


def no_clock_misdates_a_job(history, _):
    """A job's time of submission is its now(), and its deadline counts from that."""
    for job in (job for job in history.jobs.values() if job.submitted < math.inf and "submitted" in job.sightings[0]):
        stamp = datetime.fromisoformat(job.sightings[0]["submitted"]).timestamp() - history.start["unix_time"]
        if not job.submitted - SKEW < stamp < job.submitted_by + SKEW:
            yield f"job {job.id} was submitted at {job.submitted}, and is dated {job.sightings[0]['submitted']}"


def finished_is_final(history, _):
    for job in history.finished():
        if len(forms := {(seen["attempt"], seen["rows"], seen["bytes"]) for seen in job.seen("finished")}) > 1:
            yield f"job {job.id} finished in several ways: {forms}"
        for seen in job.sightings:
            if seen["state"] != "finished" and seen["began"] > job.finished_by:
                yield f"job {job.id} was finished by {job.finished_by}, and {seen['state']} at {seen['began']}"
        if len({tuple(get["files"]) for get, of in downloads(history, "fetch", "get table") if of is job}) > 1:
            yield f"job {job.id} gave different files to two downloads"
        for call in history.calls_on("cancel", job) + history.calls_on("retry", job):
            if call["exit"] == 0 and call["began"] > job.finished_by:
                yield f"job {job.id} was finished by {job.finished_by}, yet a later {call['what']} succeeded"


def cancel_hides_output(history, _):
    for job in history.finished():
        attempt = job.seen("finished")[0]["attempt"]
        for seen in job.seen("cancelled", "failed"):
            retried = any(settled(retry) > job.submitted for retry in history.calls_on("retry", job))
            if seen["attempt"] == attempt or not retried:
                yield f"attempt {seen['attempt']} was {seen['state']} at {seen['ended']}, yet the job finished"
        for cancel in history.calls_on("cancel", job):
            if cancel["exit"] == 0 and all(settled(r) < cancel["began"] for r in history.calls_on("retry", job)):
                yield f"job {job.id} finished, though the cancel at {cancel['began']} succeeded and no retry followed"


def whole_downloads(history, _):
    for get in history.all("get") + history.all("fetch") + history.all("get table"):
        if get["exit"] not in (0, None) and get["files"]:
            yield f"the failed download at {get['began']} left {len(get['files'])} files"
        if get["exit"] is None and "arrived" in get and get["files"] not in ([], history.jobs[get["sent"][1]].parts):
            yield f"the download that was killed at {get['ended']} left files that are not the whole output"
    for export in history.all("export"):
        if export["exit"] is not None and (export["exit"] == 0) != bool(export["file"]):
            yield f"{export['sent']} at {export['began']} exited with {export['exit']}, and left {export['file']}"
    for get, job in downloads(history, "fetch"):
        (reply,) = get["got"]
        if reply["job"]["state"] != "finished" or get["sent"][1] not in (job.id, job.name):
            yield f"`get {get['sent'][1]}` at {get['began']} gave job {job.id}, which is {reply['job']['state']}"
        if reply["parts"] and get["files"] != [part["file"]["hash"] for part in reply["parts"]]:
            yield f"the files of job {job.id} at {get['began']} are not those of its manifest"


def users_files_are_safe(history, _):
    """Only a file may take a file's place, and only if the download did not fail. right_answers judges that file."""
    for save in history.all("save"):
        replaced = save["files"] and save["sent"][2].endswith(".parquet") and save["exit"] in (0, None)
        if not replaced and (save["exit"] == 0 or not save["intact"]):
            yield f"{save['sent']} at {save['began']} exited with {save['exit']}; intact: {save['intact']}"


def reads_without_the_ledger(history, _):
    for get, job in downloads(history, "fetch"):
        if get["what"] == "get" or "--unconfirmed" in get["sent"]:
            continue
        dropped = earliest([drop for drop in history.calls_on("drop", job) if drop["exit"] == 0], "ended")
        if dropped < get["began"] or get["got"][0]["unconfirmed"]:
            yield f"`get {get['sent'][1]}` at {get['began']} did without the ledger, though nobody allowed that"
    for get in history.all("fetch"):
        if get["exit"] != 0 and get["ended"] < get.get("owed_until", -math.inf):
            yield f"{get['site']} holds the output, but failed {get['sent']} at {get['began']}: {get['error']}"


def names_and_drops(history, _):
    for get, job in downloads(history):
        if earliest([drop for drop in history.calls_on("drop", job) if drop["exit"] == 0], "ended") < get["began"]:
            yield f"job {job.id} was read at {get['began']} at {get.get('site')}, after it was dropped"
        for other in history.named(get["sent"][1]):
            claimed = other.finished_by if "--last-finished" in get["sent"] else other.submitted_by
            if claimed < get["began"] and is_newer(history, other, job):
                yield f"{job.name} gave job {job.id} at {get['began']}, after {other.id} had replaced it"
        refused = earliest(history.all("submit", exit=3, reused=get["sent"][1]), "ended")
        if refused < get["began"] and "--last-finished" not in get["sent"]:
            yield f"{job.name} gave job {job.id} at {get['began']}, after a later submission was refused"


def is_newer(history, job, than):
    """Two submissions that overlap may be in either order, until the name has passed from one to the other."""
    reads = [get for get, of in downloads(history) if of is job and get["sent"][1] == job.name]
    passed = any(
        (than.finished_by if "--last-finished" in get["sent"] else than.submitted_by) < get["began"] for get in reads
    )
    return job is not than and (than.submitted_by < job.submitted or passed)


def awaits_the_newest(history, get):
    """Whether a refusal blames a job that may have been the newest of the name, and may not have finished."""
    if "--last-finished" in get["sent"]:
        return False
    blamed = re.search(r"job (\w+) has no output, since it is failed", get["error"])
    if blamed and blamed[1] not in history.jobs:  # A refused submission, whose id only the last listing gives.
        return earliest(history.all("submit", reused=get["sent"][1]), "began") < get["ended"]
    named = history.named(get["sent"][1])
    known = [job for job in named if job.submitted_by < get["began"]]
    return any(
        job.id in get["error"] and job.submitted < get["ended"] and get["began"] < job.finished_by
        for job in named
        if not any(job.submitted_by < other.submitted for other in known)
    )


def nothing_is_forgotten(history, _):
    for get in history.all("get", exit=3):
        if awaits_the_newest(history, get):
            continue
        for job in history.finished():
            if get["sent"][1] not in (job.id, job.name) or history.is_doomed(job):
                continue
            if job.finished_by < get["began"] and get["ended"] < history.safe_until(job):
                yield f"job {job.id} is kept, but its download at {get['began']} was refused: {get['error']}"
        # Whichever job holds a name, the name has an output. Only a slow download can see that one expire.
        named = history.named(get["sent"][1])
        dropped = earliest([drop for job in named for drop in history.calls_on("drop", job)], "began")
        in_time = get["ended"] < min(dropped, get["began"] + history.start["policy"]["replaced"])
        if in_time and any(job.finished_by < get["began"] for job in named):
            yield f"the name {get['sent'][1]} had no output at {get['began']}: {get['error']}"
    for listing in history.all("jobs", exit=0):
        listed = {job["id"] for job in listing["got"]}
        for job in history.jobs.values():
            if job.id not in listed and job.submitted_by < listing["began"]:
                yield f"job {job.id} is not in the list at {listing['began']}"


def one_job_a_request(history, _):
    jobs = defaultdict(list)
    for job in history.jobs.values():
        jobs[job.sightings[0]["request_id"]].append(job.id)
    yield from (f"request {request} made the jobs {ids}" for request, ids in jobs.items() if len(ids) > 1)
    for job in history.jobs.values():
        if job.ask["query"] == "refusal" and job.sightings != job.seen("failed"):
            yield f"job {job.id} was not refused, though nobody submitted it"
    for again in history.all("submit", exit=0) + history.all("submit", exit=3):
        if again.get("reused") and (again["exit"] == 0 or "was first used for" not in again["error"]):
            yield f"request {again['request']} was repeated with other SQL, and not refused"


def two_sites_at_success(history, _):
    for get, job in downloads(history):
        if any(len(set(part["sites"])) < 2 for part in get["got"][0]["parts"]):
            yield f"the manifest of job {job.id} has a part at fewer than two sites"
    for look in history.all("disks", when="success"):
        job = history.jobs[look["job"]]
        if look["ended"] > history.safe_until(job):
            continue
        # A copy may be destroyed just after its site confirmed it.
        harmed = {node.split("/")[0] for f in history.harm_between(job.submitted, look["ended"]) for node in f["nodes"]}
        for part in job.parts or []:
            if len((sites := disks.sites_with(look["disks"], part)) | harmed) < 2:
                yield f"job {job.id} was reported finished with part {part[:12]} only at {sorted(sites)}"
        if job.ask["query"] == "long manifest" and job.parts:
            others = {file.split("/")[1] for files in look["disks"].values() for file in files} - set(job.parts)
            if all(len(sites | harmed) < 2 for sites in [set(), *(disks.sites_with(look["disks"], f) for f in others)]):
                yield f"job {job.id} was reported finished without its manifest's file at two sites"


def survives_a_site(history, _):
    for loss in history.all("fault", last=True):
        reads = downloads(history, *["fetch"] * (len(history.start["sites"]) == 2))  # One of two may have no majority.
        read = {job.id for get, job in reads if get["began"] > loss["ended"]}
        for job in history.finished():
            drop = earliest(history.calls_on("drop", job), "began")
            was_kept = history.safe_until(job) == drop and drop > loss["ended"]
            if job.ask["query"] in STATEMENTS:  # No table changes after the loss, until all are dropped.
                was_kept = history.safe_until(job) - history.start["policy"]["replaced"] > loss["ended"]
            if was_kept and job.id not in read and not history.is_doomed(job):
                errors = [get["error"] for get in history.calls_on("get", job) + history.calls_on("fetch", job)]
                yield f"job {job.id} could not be read after {loss['sent']}: {errors[-1:]}"


def work_goes_on(history, _):
    for siege in history.all("siege", finished=False):
        yield f"no job finished from {siege['began']} to {siege['ended']} under one fault: {siege['kind']}"
    for job in (job for job in history.jobs.values() if "stranded" not in job.ask):
        if (last := max(job.sightings, key=lambda seen: seen["began"]))["state"] in ("waiting", "running"):
            yield f"job {job.id} ({job.ask}) is still {last['state']} at {last['began']}"
    yield from (f"patience ran out at {end['ended']}: {end['error']}" for end in history.all("gave up"))
    removed = [node for call in history.removals() for node in call.get("nodes", [])]
    for crash in history.all("crash"):
        if not any(f'node={node} how="exit status 3"' in crash["error"] for node in removed):
            yield f"a crash in {crash['log']}: {crash['error']}"


def nothing_starves(history, _):
    """Judged while the faults go on. A good job may not run for all of the patience with no fault in force, nor for
    as long after a later job of the same kind, and of no higher priority, has finished. Nor may a drain last so long."""
    good = [job for job in history.jobs.values() if job.ask["query"] not in BAD]
    for job in good:
        at_work = list(filter(job.at_work, job.sightings))
        for attempt in {seen["attempt"] for seen in at_work}:
            running = [seen for seen in at_work if seen["attempt"] == attempt]
            since, until = earliest(running, "ended"), max(seen["began"] for seen in running)
            if (calm := history.calm(since, until)) > PATIENCE:
                yield f"job {job.id} ({job.ask}) ran from {since} to {until}, and {calm:.0f} s of that had no fault"
            for other in good:
                is_junior = other.submitted > since and other.sightings[0]["priority"] <= running[0]["priority"]
                if is_junior and other.ask["query"] == job.ask["query"] and other.finished_by + PATIENCE < until:
                    yield f"job {job.id} ({job.ask}) still ran at {until}, long after the later job {other.id}"
                    break
    waiting_since = {}
    for call in history.all("drain", forbidden=None):
        name = call["sent"][1]
        if call["exit"] == 0:
            waiting_since.pop(name, None)
        elif history.calm(since := waiting_since.setdefault(name, call["began"]), call["began"]) > PATIENCE:
            yield f"the drain of {name} that began at {since} outlasted {PATIENCE} s without a fault"


def standstills(job):
    """The spans in which a job was at work in one attempt, and no status of it had more finished work than an earlier one."""
    looks = sorted(job.sightings, key=lambda seen: seen["began"])
    for (at_work, _), run in itertools.groupby(looks, lambda seen: (job.at_work(seen), seen["attempt"])):
        most, since, until = Counter(), None, None
        for seen in run if at_work else []:
            if since is None or seen.get("progress", Counter()) - most:
                yield from [(since, until)] * (until is not None)
                most, since, until = most | seen.get("progress", Counter()), seen["ended"], None
            elif "progress" in seen:
                until = seen["began"]
        yield from [(since, until)] * (until is not None)


def passed_over(history, job, since, until):
    """For how much of that time others were served: later jobs that need every site with input, at no higher priority.
    Each that began and finished within it counts for its own time, and for the QUIET seconds on either side."""
    spans = sorted(
        (max(since, other.submitted - QUIET), min(until, other.finished_by + QUIET))
        for other in history.finished()
        if other.ask["query"] in STEADY | HEAVY and since < other.submitted and other.finished_by < until
        and other.sightings[0]["priority"] <= job.sightings[0]["priority"]
        and other.finished_by - other.submitted < PATIENCE / 2
    )  # fmt: skip
    served = 0
    for start, end in spans:
        served, since = served + max(0, end - max(start, since)), max(since, end)
    return served


def nothing_stands_still(history, _):
    """Whatever faults fall meanwhile, no good job goes without progress for all of the patience while others finish."""
    for job in (job for job in history.jobs.values() if job.ask["query"] not in BAD):
        for since, until in standstills(job):
            if until - since > PATIENCE and (served := passed_over(history, job, since, until)) > PATIENCE:
                yield f"job {job.id} ({job.ask}) stood still from {since} to {until}; others ran for {served:.0f} s"


def tills_follow_their_steps(history, _):
    """right_answers wants exactly the rows from before a step in the job that had pinned them."""
    for call in history.all("till change", exit=3):
        tries = history.all("till change", step=call["step"])
        verb, site = call["sent"][0], call["sent"][-1] if HALF_HANDED in call["error"] else call["site"]
        if (verb == "load" or HALF_HANDED in call["error"]) and history.may_be_draining(site, -math.inf, call["ended"]):
            continue
        if verb != "drop" or HALF_HANDED in call["error"] or all(other["exit"] == 3 for other in tries):
            yield f"{call['sent']} at {call['began']} was refused: {call['error']}"
    for call in history.all("doubtful load", exit=0):
        yield f"{call['sent']} at {call['began']} took a file that was {call['how']}: {call['got']}"
    for call in history.all("till listing", exit=0) + history.all("till listing", exit=3):
        listed = {at["site"]: at["rows"] for table in call["got"] for at in table["sites"] if at["rows"]}
        loaded = {site: LOT * lots for site, lots in Counter(site for _, site, _ in call["rows"]).items()}
        may_have_moved = any(history.leaving_from(site) < call["ended"] for site in loaded)
        if listed != loaded and not (may_have_moved and sum(listed.values()) == sum(loaded.values())):
            yield f"{call['sent']} at {call['began']} lists {listed} for the lots {call['rows']}"
    for call in history.all("repeat", exit=0):
        if call["stale"] or call["got"][0]["id"] != call["job"]:
            yield f"the repeat of {call['request']} at {call['began']} gave job {call['got'][0]['id']} as if fresh"
    for call in history.all("repeat", stale=False):
        if call["exit"] == 3 or OUTDATED in call["error"] or REMOVED in call["error"]:
            yield f"the repeat of {call['request']} at {call['began']} was refused without cause: {call['error']}"


def reports_are_true(history, oracle):
    """The exit code of `wait`, the reason for a wait, and the count of an output's rows."""
    for call in history.all("wait"):
        for seen in (seen for seen in call["got"] if seen["state"] in EXITS):
            if call["exit"] != EXITS[seen["state"]]:
                yield f"`wait` at {call['began']} exited with {call['exit']} for job {seen['id']}, {seen['state']}"
        if call["exit"] in (0, 4) and [EXITS.get(seen["state"]) for seen in call["got"]] != [call["exit"]]:
            yield f"`wait` at {call['began']} exited with {call['exit']} for {call['got']}"
    silent_since = {}  # A job is between two things for a moment, and then has nothing to say.
    for call, seen in ((status, got) for status in history.all("status", exit=0) for got in status["got"]):
        job = seen.get("job", seen)
        if job["state"] != "waiting" or job["reason"] or (seen["waiting"] and UNCHECKED not in seen["waiting"]):
            silent_since.pop(job["id"], None)
            continue
        since = silent_since.setdefault(job["id"], call["ended"])
        if (history.calm(since, call["began"]) if seen["waiting"] else call["began"] - since) > QUIET:
            yield f"job {job['id']} has waited from {since} to {call['began']}, and nothing says what for"
    for job, files in outputs(history):
        if (said := job.seen("finished")[0]["rows"]) != (rows := oracle.count(files)):
            yield f"job {job.id} is said to have {said} rows, and has {rows}"


def nothing_outlives_the_lab(history, _):
    for down in history.all("down"):
        yield from (f"a process outlived the lab: {process}" for process in down["left"])


def no_site_has_most_votes(history, _):
    """Of three sites or more. One has exactly half while a member of a ledger of three is replaced, but not for long."""
    half_since, formed = {}, earliest(history.all("fault"), "began")
    for look in history.all("nodes", exit=0):
        if look["began"] < formed or len({node["name"].split("/")[0] for node in look["got"]}) < 3:
            continue
        seats = [node["name"].split("/")[0] for node in look["got"] for duty in node["duties"] if "voter" in duty]
        heavy = {site: votes for site, votes in Counter(seats).items() if 2 * votes >= len(seats)}
        half_since = {site: half_since.get(site, look["ended"]) for site in heavy}
        for site, votes in heavy.items():
            if 2 * votes > len(seats) or look["began"] > half_since[site] + PATIENCE:
                yield f"{site} has {votes} of {len(seats)} votes, and has had half or more since {half_since[site]}"


def roles_hold(history, _):
    for call in history.entries:
        if "forbidden" in call and call["exit"] == 0:
            yield f"{call['forbidden']} was allowed to {call['sent']} at {call['began']}"


def repair_and_cleanup(history, _):
    rules = {
        "healed": disks.short_of_copies,
        "surplus gone": disks.short_of_copies,
        "site lost": disks.outputs_short_of_copies,
        "all dropped": disks.leftovers,
    }
    for when, complaints in rules.items():
        for look in history.all("disks", when=when):
            then = History([entry for entry in history.entries if entry["ended"] <= look["ended"]])
            yield from (f"{when}: {complaint}" for complaint in complaints(then, look["disks"]))


def only_surplus_goes(history, _):
    """Nothing destroys a file while the check watches, so a count of sound copies that falls is braid's doing."""
    for watch in history.all("surplus"):
        most = Counter()
        for look in watch["looks"]:
            now = disks.safety(look, watch["looks"][-1])
            for file, where in most - now:
                yield f"after {watch['kind']}, {file} went from {most[file, where]} {where} to {now[file, where]}"
            most |= now
        for file, sites in disks.surplus(watch["disks"]):
            yield f"after {watch['kind']}, {file} is still on {sites} at {watch['ended']}"


def only_old_rows_expire(history, oracle):
    """The dates are long past, so the days that are kept count back from the newest. right_answers wants whole lots."""
    loads = [load for load in history.all("load") if load["sent"][1] == "aging"]
    days = {load["lot"]: date.fromisoformat(load["partition"].removeprefix("day=")) for load in loads}
    for job, files in outputs(history):
        if job.ask["query"] != "aging":
            continue
        seen, warned = oracle.lots_in(files), EXPIRED in " ".join(job.seen("finished")[0]["warnings"])
        newest = max(days[load["lot"]] for load in loads if load["began"] < history.first_pinned_by(job))
        for lot in {load["lot"] for load in loads if load["exit"] == 0 and load["ended"] < job.submitted} - seen:
            if (newest - days[lot]).days < KEPT_DAYS:
                yield f"job {job.id} lacks {days[lot]}, though the newest day was at most {newest}"
            if not warned:
                yield f"job {job.id} lacks {days[lot]}, and has no warning"


CHECKS = [
    right_answers, pinned_input, seals, failures_have_cause, finished_is_final, cancel_hides_output, whole_downloads,
    names_and_drops, nothing_is_forgotten, one_job_a_request, two_sites_at_success, survives_a_site, work_goes_on,
    roles_hold, repair_and_cleanup, users_files_are_safe, reads_without_the_ledger, replacing_is_atomic,
    no_file_counts_twice, bad_files_change_nothing, lost_loads_heal, late_sites, partial_marks, cancelling_many,
    outdated_outputs_say_so, only_surplus_goes, only_old_rows_expire, tables_change_in_one_step, one_snapshot,
    failed_loads_stop_seals, nothing_starves, no_site_has_most_votes, failed_loads_hold_jobs, nights_are_fresh,
    removal_loses_no_copy, one_full_disk_stops_no_load, nothing_stands_still, tills_follow_their_steps,
    reports_are_true, nothing_outlives_the_lab, refused_loads_hold_jobs, no_clock_misdates_a_job,
    windows_are_current, direct_reads_are_whole, *writes.CHECKS, *deletes.CHECKS, *regions.CHECKS,
    *streams.CHECKS, balances.balances_follow_their_statements, gateways.shared_links_lose_nothing,
]  # fmt: skip


def judge(history, oracle):
    return list(dict.fromkeys((check.__name__, text) for check in CHECKS for text in check(history, oracle)))


if __name__ == "__main__":
    folder = Path(sys.argv[1])
    violations = judge(History.read(folder), Oracle(folder))
    print("\n".join(f"{check}: {text}" for check, text in violations) or "no violation")
    sys.exit(bool(violations))
