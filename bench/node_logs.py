"""Reads the logs of nodes that ran with BRAID_LOG=debug, as text or as JSON."""

import json
import lzma
import re
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

Event = dict[str, Any]
TIMING = {"task", "job begins", "job written", "ledger call", "processors", "site state", "link state"}  # the messages that say where time goes
PROFILE = {"profile plan", "profile feed", "profile layout", "profile scan", "profile task"}  # those from which the simulator takes its jobs
FIELD = re.compile(r'(\w+)=("(?:[^"\\]|\\.)*"|\S*)')
DURATIONS = {"took", "fetched", "computed", "cpu"}
NUMBERS = {"bytes", "unsent", "rate", "queued", "delivered", "slots", "idle", "waiting", "cores"}
SECONDS = {"h": 3600, "m": 60, "s": 1, "ms": 1e-3, "µs": 1e-6, "ns": 1e-9}


def value_of(name: str, text: str) -> object:
    if name in DURATIONS:
        return sum(float(number) * SECONDS[unit] for number, unit in re.findall(r"([\d.]+)([^\d.]+)", text))
    if name in NUMBERS or name.endswith("_s"):
        return float(text)
    return {"<nil>": None, "true": True, "false": False}.get(text, text.strip('"'))


def events_in(path: Path, messages: set[str]) -> Iterator[Event]:
    wanted = re.compile(r'\bmsg"?[=:]"?(' + "|".join(messages) + r')[" ]')
    with lzma.open(path, "rt") if path.suffix == ".xz" else path.open(errors="replace") as lines:
        for line in lines:
            if not line.endswith("\n") or line.count("msg") > 1 and line.count("level") > 1 or not wanted.search(line):
                continue  # a kill may have cut the line short, and the next start's first line may follow it
            if line.startswith("{"):
                yield {name: value / 1e9 if name in DURATIONS else value for name, value in json.loads(line).items()}
            else:
                yield {name: value_of(name, text) for name, text in FIELD.findall(line)}


def read(folder: Path, messages: set[str]) -> dict[str, list[Event]]:
    """Each message's events in order of time, from folder/SITE/NODE.log or NODE.log.xz. They have `at` in Unix time, `node` and `site`."""
    events: dict[str, list[Event]] = defaultdict(list)
    for path in [*folder.rglob("*.log"), *folder.rglob("*.log.xz")]:
        for event in events_in(path, messages):
            at, site = datetime.fromisoformat(event["time"]).timestamp(), path.parent.name
            events[event["msg"]].append(event | {"at": at, "site": site, "node": f"{site}/{path.name.partition('.log')[0]}"})
    for kind in events.values():
        kind.sort(key=lambda event: event["at"])
    return events
