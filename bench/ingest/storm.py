"""Starves a large site's lead while hundreds of shippers load at once, and counts connections and failures. See README.md."""

import argparse
import collections
import contextlib
import json
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

from run import Ingest, Lab, now, say  # type: ignore[import-not-found]


def lead_of(lab: Lab) -> tuple[str, int]:
    nodes = lab.at("a", "nodes").splitlines()
    name = next(line.split()[0] for line in nodes if line.startswith("a/") and "lead" in line)
    found = subprocess.check_output(["pgrep", "-P", str(lab.process.pid), "-f", f"/{name}/node.yaml"], text=True)
    return name, int(found)


def pin(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


@contextlib.contextmanager
def starved(pid: int, core: int, rivals: int) -> Iterator[None]:
    """The process shares a core with some busy loops."""
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(rivals)]
    try:
        for each in [pid, *(loop.pid for loop in loops)]:
            pin(each, [core])
        yield
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


def accepted(pid: int) -> int:
    """Counts the TCP connections that have been accepted at a process's site."""
    lines = Path(f"/proc/{pid}/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if "Tcp:" in line)
    return int(values[names.index("PassiveOpens")])


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def events(lab: Lab) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    for log in lab.root.glob("disk/*/logs/*/*.log"):
        for line in log.read_text().splitlines():
            with contextlib.suppress(ValueError):
                entry = json.loads(line)
                counts[entry["msg"]] += entry["count"] if entry["msg"] == "handshakes have failed" else 1
                for service, count in re.findall(r"(\w[^,]*): (\d+)", entry.get("for", "") if "hosts" in entry else ""):
                    counts[f"of those, for {service}"] += int(count)
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"nodes": 100, "shippers": 800, "seconds": 40, "rivals": 40}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    o = parser.parse_args()
    os.environ["BRAID_LOG"] = "debug,json"
    *cores, last = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores)
    with Lab({"a": f"nodes: {o.nodes}, cores: 1, memory_mb: 256", "b": "nodes: 1, cores: 1, memory_mb: 256"}) as lab:
        ingest = Ingest(lab)
        ingest.ship(["a"], "-files", 1)
        name, lead = lead_of(lab)
        before, connections, cpu, began = events(lab), accepted(lead), cpu_s(lead), now()
        with starved(lead, last, o.rivals):
            shipped = ingest.ship(["a"], "-shippers", o.shippers, "-for", f"{o.seconds}s", "-grace", "60s", "-slots", 4)
        say("loads", done=shipped.files, s=now() - began, **shipped.figures())
        say("the site", connections=accepted(lead) - connections, lead_cpu_s=cpu_s(lead) - cpu, lead=name)
        say("errors", dict(shipped.errors))
        say("logged", dict((events(lab) - before).most_common(20)))
        say("all rows are right", s=ingest.check())


if __name__ == "__main__":
    main()
