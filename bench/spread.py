#!/usr/bin/env python3
"""The benchmark's night on separate machines. README.md has the steps; you run each on the machines that it names.

  write DIR MACHINES     anywhere: the scenario without its data, and its cluster
  start DIR HOST WORK    on each machine: start its nodes, with their disks and logs in WORK
  load DIR HOST          on each machine: generate its share of its site's files, and load them
  watch DIR HOST WORK    on each machine: do its nodes' faults from --start, and print what it uses
"""
import argparse
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

import yaml

import make

SAMPLE_S = 5
# One link changes at a time, so that a slow shaper can keep up.
SWING_GAP_S, SWINGS = 3, 42


def night(recipe):
    scenario = make.Scenario(**recipe)
    make.night(scenario)
    return scenario


def harden(s, nodes):
    """Gives the sites their real shares of the nodes, and replaces the events."""
    for site, (_, lo, hi) in zip(s.sites, make.Scenario(s.seed, 1, 1).spans(nodes)):
        site["nodes"] = hi - lo
    s.events, middle = [], dict(s.mbps)
    factor = {pair: s.rng.choice([2, .5]) for pair in middle}
    s.mbps = {pair: middle[pair] * factor[pair] for pair in middle}
    for n, pair in zip(range(1, SWINGS + 1), itertools.cycle(s.rng.sample(list(middle), len(middle)))):
        factor[pair] = 1 / factor[pair]
        s.event(n * SWING_GAP_S, link=list(pair), mbps=s.rate(middle[pair] * factor[pair]))
    # A draw would hit only plain nodes. A site's node 0 starts as its voter and 1 as its lead; `braid nodes` names the gateways.
    victims = [f"{site['name']}/{int(site['nodes'] * s.rng.uniform(.3, .5))}" for site in s.sites]
    victims[3:3] = [f"chicago/{s.sites[1]['nodes'] - 1}", "mumbai/0", "hamburg/1"]
    for n, (node, fault) in enumerate(zip(victims, itertools.cycle(["kill", "wipe", "pause", "kill", "wipe"]))):
        for wave in (5, 90):  # Jobs stand still in the outage, so the first wave alone would miss their second half.
            s.event(wave + 4 * n, **{fault: node, "for": "20s"})
    s.event(25, **{"cut": "santiago", "for": "60s"})


def write(args):
    recipe = {"seed": args.seed, "scale": args.scale, "speed": args.speed}
    scenario = night(recipe)
    harden(scenario, args.nodes)
    scenario.files = []
    scenario.write(args.dir)
    (args.dir / "recipe.json").write_text(json.dumps(recipe))
    with open(args.dir / "nodes.txt", "w") as nodes:
        subprocess.run(["braid", "lab", "spread", args.dir, args.machines, args.dir / "cluster", "--slot-memory", args.slot_memory],
                       stdout=nodes, check=True)


def hosts(root):
    """Maps each node to its machine."""
    return {node: address.rpartition(":")[0] for node, address in map(str.split, (root / "nodes.txt").read_text().splitlines())}


def site_of(node):
    return node.split("/")[0]


class Node:
    def __init__(self, work, name):
        self.name, self.dir = name, work / name

    def start(self):
        with open(self.dir / "log", "a") as log:
            process = subprocess.Popen(["braid", "node", "--config", self.dir / "node.yaml"], stdout=log, stderr=log, process_group=0)
        (self.dir / "pid").write_text(str(process.pid))

    def pid(self):
        return int((self.dir / "pid").read_text())

    def suffer(self, fault, seconds):
        os.killpg(self.pid(), signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        print(json.dumps({"at": time.time(), fault: self.name}), flush=True)
        time.sleep(seconds)
        if fault == "pause":
            return os.killpg(self.pid(), signal.SIGCONT)
        if fault == "wipe":
            shutil.rmtree(self.dir / "data")
        self.start()

    def usage(self):
        """The node's own process, without its tasks and its voter: seconds of CPU, and megabytes."""
        try:
            stat = Path(f"/proc/{self.pid()}/stat").read_text().split()
        except OSError:
            return None
        return (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK"), int(stat[23]) * os.sysconf("SC_PAGE_SIZE") >> 20


def own_nodes(args):
    return [Node(args.work, name) for name, host in hosts(args.dir).items() if host == args.host]


def start(args):
    for node in own_nodes(args):
        shutil.copytree(args.dir / "cluster/nodes" / node.name, node.dir)
        node.start()


def load(args):
    placed = hosts(args.dir)
    site = next(site_of(node) for node, host in placed.items() if host == args.host)
    machines = sorted({host for node, host in placed.items() if site_of(node) == site})
    scenario = night(json.loads((args.dir / "recipe.json").read_text()))
    files = [file for file in scenario.files if file[0].startswith(f"data/{site}/")]
    with tempfile.TemporaryDirectory() as work:
        scenario.write_files(Path(work), files[machines.index(args.host)::len(machines)])
        for table in Path(work).glob("data/*/*"):
            subprocess.run(["braid", "load", "--append", table.name, table, "--profile", args.dir / f"cluster/profiles/{site}.yaml"], check=True)


def acknowledged():
    """The bytes that each open connection has delivered, by its two ends."""
    listing = subprocess.run(["ss", "-tinHO", "state", "established"], capture_output=True, text=True).stdout
    return {(own, peer): int(count) for own, peer, count in re.findall(r"(\S+:\d+) +(\S+:\d+) .*?bytes_acked:(\d+)", listing)}


def watch(args):
    nodes = {node.name: node for node in own_nodes(args)}
    for event in yaml.safe_load((args.dir / "scenario.yaml").read_text())["events"]:
        for fault in ("kill", "pause", "wipe"):
            if node := nodes.get(event.get(fault)):
                threading.Timer(args.start + int(event["at"][:-1]) - time.time(), node.suffer, (fault, int(event["for"][:-1]))).start()
    sites = {socket.gethostbyname(host): site_of(node) for node, host in hosts(args.dir).items()}
    here, before = site_of(next(iter(nodes))), acknowledged()
    for at in range(0, args.seconds, SAMPLE_S):
        time.sleep(max(0, args.start + at - time.time()))
        now, sent = acknowledged(), Counter()
        for ends, count in now.items():
            sent[sites.get(ends[1].rpartition(":")[0], "clients")] += max(0, count - before.get(ends, 0))
        before = now
        print(json.dumps({"t": at, "site": here, "sent": sent, "disk_mb": shutil.disk_usage(args.work).used >> 20,
                          "load": os.getloadavg()[0], "nodes": {name: node.usage() for name, node in nodes.items()}}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(required=True)
    own = {verb: verbs.add_parser(verb.__name__) for verb in (write, start, load, watch)}
    for verb, words in own.items():
        words.set_defaults(verb=verb)
        words.add_argument("dir", type=Path)
        words.add_argument("machines" if verb is write else "host")
    for verb in (start, watch):
        own[verb].add_argument("work", type=Path)
    for flag, default in {"--seed": 1, "--scale": 14.0, "--speed": 4.0, "--nodes": 1000, "--slot-memory": "2GiB"}.items():
        own[write].add_argument(flag, type=type(default), default=default)
    own[watch].add_argument("--start", type=int, required=True, help="time 0, in Unix seconds")
    own[watch].add_argument("--seconds", type=int, default=900)
    args = parser.parse_args()
    args.verb(args)
