#!/usr/bin/env python3
"""Prints where a run's time went, as Markdown, from the logs of nodes that ran with BRAID_LOG=debug."""

import argparse
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import node_logs
from node_logs import Event

PHASES = {
    "map": "Map", "reuse": "Map", "combine": "Combine",
    "outline": "Asking before sending", "judge": "Asking before sending", "deliver": "Asking before sending", "rebuild": "Asking before sending",
    "send": "Transfer between sites", "reduce": "Reduce",
    "pack": "Second copy", "unpack": "Second copy", "copy": "Second copy", "confirm": "Publish",
}  # fmt: skip
HOLDUPS = {
    "no_parcel_s": "nothing to send",
    "pace_s": "sending at the pace",
    "window_s": "waiting for acknowledgements",
    "receiver_s": "waiting for the receiver",
    "sockets_s": "sockets full",
    "sender_s": "the sender busy",
    "no_session_s": "no connection",
}
AHEAD = "Work done ahead"


@dataclass
class Job:
    name: str
    began: float
    ended: float


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(len(ordered) * share) - 1)]


def grouped(events: Iterable[Event], key: Callable[[Event], str]) -> dict[str, list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[key(event)].append(event)
    return groups


def overlap(began: float, ended: float, start: float, end: float) -> float:
    return max(0, min(ended, end) - max(began, start))


def rise(samples: list[Event], field: str, start: float, end: float) -> float:
    """How much one process's running total rose in a period. It falls when the process restarts."""
    steps = ((a["at"], b["at"], b[field] - a[field]) for a, b in pairwise(samples) if b["at"] > a["at"])
    return sum(max(0, more) * overlap(was, now, start, end) / (now - was) for was, now, more in steps)


def integral(samples: list[Event], level: Callable[[Event], float], start: float, end: float) -> float:
    return sum(level(a) * overlap(a["at"], b["at"], start, end) for a, b in pairwise(samples))


def table(header: list[str], rows: Iterable[Iterable[object]]) -> None:
    lines = [header, ["---"] * len(header), *([f"{c:,.1f}" if isinstance(c, float) else str(c) for c in row] for row in rows)]
    print(*(f"| {' | '.join(line)} |" for line in lines), "", sep="\n")


def job_of(task: Event) -> str:
    return task["owner"].split("-")[1]


def phase_of(task: Event) -> str:
    return AHEAD if job_of(task).startswith("s") else "Second copy" if task["part"] else PHASES[task["op"]]


class Run:
    def __init__(self, logs: Path, start: float | None, end: float | None) -> None:
        self.events = events = node_logs.read(logs, node_logs.TIMING)
        written = {event["job"]: event["at"] for event in events["job written"]}  # the last try is the one that applied
        # A job that has changed drivers begins more than once, and the first time counts.
        jobs = {e["job"]: Job(e["name"] or e["job"], e["at"], written[e["job"]]) for e in reversed(events["job begins"]) if e["job"] in written}
        self.jobs = {key: job for key, job in jobs.items() if not key.startswith("s") and (start or 0) <= job.ended <= (end or math.inf)}
        if not self.jobs:
            raise SystemExit(f"no job finished in that period, by the logs under {logs}; were they made with BRAID_LOG=debug?")
        self.start = start or min(job.began for job in self.jobs.values())
        self.end = end or max(job.ended for job in self.jobs.values())
        of_jobs = (task for task in events["task"] if task["owner"].startswith("job-") and task["op"] in PHASES)
        self.tasks = [task for task in of_jobs if task["at"] >= self.start and task["at"] - task["took"] <= self.end]
        self.nodes = grouped(events["processors"], lambda event: event["node"]).values()
        # Nodes of one machine all report its totals, so take the one that ran longest.
        self.machines = {samples[0]["host"]: samples for samples in sorted(self.nodes, key=len)}.values()
        self.gateways = grouped(events["link state"], lambda event: f"{event['node']} {event['to']}").values()

    def in_tasks(self, start: float, end: float, span: Callable[[Event], tuple[float, float]], weight: Callable[[Event], float]) -> float:
        """The weighted time in a period of one span of each computing task. Spans count from the task's beginning."""
        computing = ((task, task["at"] - task["took"]) for task in self.tasks if task["computed"])
        return sum(weight(task) * overlap(began + span(task)[0], began + span(task)[1], start, end) for task, began in computing)

    def cores(self, start: float, end: float) -> dict[str, float]:
        total = {field: sum(rise(m, field, start, end) for m in self.machines) for field in ("busy_s", "idle_s", "disk_s", "stolen_s")}
        tasks = self.in_tasks(start, end, lambda t: (t["fetched"], t["computed"]), lambda t: t["cpu"] / max(1e-6, t["computed"] - t["fetched"]))
        nodes = sum(rise(node, "node_s", start, end) for node in self.nodes)
        return {
            "in tasks": tasks,
            "in nodes, which send, fetch, hash and decide": nodes,
            "in all else: the ledger, planners, clients, other programs": max(0, total["busy_s"] - tasks - nodes),
            "withheld by the host": total["stolen_s"],
            "waiting for a disk": total["disk_s"],
            "idle": total["idle_s"],
        }

    def cpu_s(self) -> float:
        """Of tasks and nodes."""
        return sum(list(self.cores(self.start, self.end).values())[:2])

    def slots(self, start: float, end: float) -> dict[str, float]:
        sites = grouped(self.events["site state"], lambda event: event["site"]).values()
        spans: dict[str, Callable[[Event], tuple[float, float]]] = {
            "fetching a task's input": lambda task: (0, task["fetched"]),
            "running a task": lambda task: (task["fetched"], task["computed"]),
            "storing its output": lambda task: (task["computed"], task["took"]),
        }
        levels: dict[str, Callable[[Event], float]] = {
            "idle, with no work ready at the site": lambda state: max(0, state["idle"] - state["waiting"]),
            "idle, while work waited": lambda state: min(state["idle"], state["waiting"]),
        }
        spent = {name: self.in_tasks(start, end, span, lambda task: not task["aside"]) for name, span in spans.items()}
        spent |= {name: sum(integral(site, level, start, end) for site in sites) for name, level in levels.items()}
        whole = sum(integral(site, lambda state: state["slots"], start, end) for site in sites)
        return spent | {"between tasks, waiting for the lead (the rest)": max(0, whole - sum(spent.values()))}

    def links(self, start: float, end: float) -> dict[str, float]:
        return {words: sum(rise(samples, field, start, end) for samples in self.gateways) for field, words in HOLDUPS.items()}

    def link_loads(self) -> list[tuple[float, float, str]]:
        """For each link, the seconds for which it had data waiting, its MB, and its name. The fullest comes first."""
        seconds: dict[str, float] = defaultdict(float)
        sent: dict[str, float] = defaultdict(float)
        for samples in self.gateways:
            name = f"{samples[0]['site']} to {samples[0]['to']}"
            seconds[name] += sum(rise(samples, field, self.start, self.end) for field in HOLDUPS if not field.startswith("no_"))
            sent[name] += rise(samples, "delivered", self.start, self.end) / 1e6
        return sorted(((seconds[name], sent[name], name) for name in sent), reverse=True)


def show_limits(run: Run, limit: float | None) -> None:
    length, loads = run.end - run.start, run.link_loads()
    count, cpu = sum(int(machine[0]["cores"]) for machine in run.machines), run.cpu_s()
    rows: list[tuple[str, object]] = [(f"**The run,** with {len(run.jobs)} jobs on {len(run.nodes)} nodes, s", length)]
    if limit:
        rows += [("The limit, as given, s", limit), ("**The run over the limit**", f"{length / limit:.2f}")]
    rows += [("CPU of tasks and nodes, s", cpu), (f"That over the {count} cores, s", cpu / count)]
    rows += [("Pieces, parts and probes between sites, MB", float(sum(megabytes for _, megabytes, _ in loads)))]
    rows += [(f"Sending from {name}: s; MB", f"{seconds:,.1f}; {megabytes:,.1f}") for seconds, megabytes, name in loads[:3]]
    table(["Time and limits", ""], rows)


def show_phases(run: Run) -> None:
    rows, phases = [], grouped((task for task in run.tasks if not task["err"]), phase_of)
    for phase in filter(phases.get, dict.fromkeys([*PHASES.values(), AHEAD])):
        tasks = phases[phase]
        ends = {task["node"]: task["at"] - run.start for task in tasks}
        sent = sum(task["bytes"] - task["unsent"] for task in tasks if task["op"] == "send") / 1e6
        times = [percentile(ends.values(), share) for share in (0.5, 0.9, 1)]
        rows.append([phase, *times, tasks[-1]["node"], f"{len(tasks):,}", float(sum(task["cpu"] for task in tasks)), sent])
    table(["Seconds until nodes had ended their last task", "Half", "90%", "The last", "Which was", "Tasks", "CPU s", "MB sent"], rows)
    requests = {
        "A job, from its first driver to its publishing": [job.ended - job.began for job in run.jobs.values()],
        "A call to the ledger": [call["took"] for call in run.events["ledger call"] if run.start <= call["at"] <= run.end],
    }
    rows = [[name, f"{len(took):,}", *(f"{percentile(took, share):.3f}" for share in (0.5, 0.99))] for name, took in requests.items() if took]
    table(["Requests", "Count", "Median, s", "99th percentile, s"], rows)


def show_shares(run: Run) -> None:
    """The tail begins when 90% of the nodes have ended their last task, or 90% of the time has passed if that is sooner."""
    last_tasks = {task["node"]: task["at"] for task in run.tasks if phase_of(task) not in (AHEAD, "Publish")}
    turn = min(percentile(last_tasks.values(), 0.9), run.start + 0.9 * (run.end - run.start))
    rows = []
    for what, measure in {"Cores": run.cores, "Slots": run.slots, "Links": run.links}.items():
        periods = measure(run.start, turn), measure(turn, run.end)
        rows += [[f"{what}: {name}", *(f"{spent[name] / max(1e-9, sum(spent.values())):.1%}" for spent in periods)] for name in periods[0]]
    table(["Share of the time", f"The first {turn - run.start:,.1f} s", f"The last {run.end - turn:,.1f} s"], rows)


def show_last_jobs(run: Run) -> None:
    rows, by_job = [], grouped(run.tasks, job_of)
    for key, job in sorted(run.jobs.items(), key=lambda item: -item[1].ended)[:6]:
        if not (tasks := by_job[key]):
            continue
        ends = {phase_of(task): f"{task['at'] - run.start:,.1f}" for task in tasks}
        longest = max(tasks, key=lambda task: task["took"])
        where = longest["node"] + (f" to {longest['to']}" if longest["to"] else "")
        failed = Counter(task["op"] for task in tasks if task["err"])
        rows.append([
            job.name, job.began - run.start, "; ".join(ends.get(phase, "none") for phase in ("Map", "Transfer between sites", "Reduce")), job.ended - run.start,
            sum(task["bytes"] - task["unsent"] for task in tasks if task["op"] == "send") / 1e6,
            f"{longest['op']} of {longest['bytes'] / 1e6:,.1f} MB, {where}, {longest['took']:,.1f} s", ", ".join(f"{n} {op}" for op, n in failed.most_common()),
        ])  # fmt: skip
    table(["The last jobs", "Began", "Last map; transfer; reduce", "Ended", "MB sent", "Longest task", "Tasks stopped or failed"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="a folder that has SITE/NODE.log somewhere under it")
    parser.add_argument("--start", type=float, help="a Unix time; by default, when the first job began")
    parser.add_argument("--end", type=float, help="a Unix time; by default, when the last job finished")
    parser.add_argument("--limit", type=float, help="the least seconds that the hardware could need, as the benchmark prints it")
    options = parser.parse_args()
    run = Run(options.logs, options.start, options.end)
    show_limits(run, options.limit)
    show_phases(run)
    show_shares(run)
    show_last_jobs(run)


if __name__ == "__main__":
    main()
