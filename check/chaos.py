"""Judges records of `braid lab chaos`: python chaos.py OUT...

Those records have neither the input nor the outputs' files, so only the checks of jobs, names and drops apply.
"""

import json
import sys
from pathlib import Path

import judge
from history import History

CHECKS = [judge.finished_is_final, judge.cancel_hides_output, judge.names_and_drops, judge.one_job_a_request]
VERBS = {"submit": "submit", "wait": "wait", "cancel": "cancel", "retry": "retry", "get": "get", "output": "get"}


def translate(line):
    """Gives a line of the record the form of the check's own history. Any error leaves the outcome unknown."""
    sent, got = line.get("sent"), line.get("got") or {}
    call = line | {"what": VERBS.get(line["what"], "drop"), "exit": None if "error" in line else 0, "got": []}
    if line["what"] == "submit":
        call |= {"request": sent["requestId"], "ask": {}}
    call["sent"] = [call["what"], sent.get("output") if isinstance(sent, dict) else sent]
    if "id" in (job := got.get("job", got)):
        job = {"rows": 0, "bytes": 0, "name": "", **job, "state": job["state"].lower(), "request_id": job["requestId"]}
        call["got"] = [{"job": job}]
    call["files"] = [part["file"]["hash"] for part in got.get("parts", [])]
    return call


def main():
    broken = False
    for folder in map(Path, sys.argv[1:]):
        lines = map(json.loads, (folder / "history.jsonl").read_text().splitlines())
        calls = [translate(line) for line in lines if line["what"] in (*VERBS, "drop")]
        history = History([{"what": "start"}, *calls])
        violations = [f"  {check.__name__}: {text}" for check in CHECKS for text in check(history, None)]
        print(
            f"{folder}: {len(calls)} calls, {len(history.jobs)} jobs, {len(violations)} violations",
            *violations,
            sep="\n",
        )
        broken |= bool(violations)
    return broken


if __name__ == "__main__":
    sys.exit(main())
