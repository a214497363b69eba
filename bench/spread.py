#!/usr/bin/env python3
"""The benchmark's night on separate machines. README.md has the steps; you run each on the machines that it names.

  write DIR MACHINES        anywhere: the scenario without its data, and its cluster
  generate DIR HOST WORK    on each machine: write its share of its site's files into WORK/tables
  start DIR HOST WORK       on each machine: start its nodes, with their disks and logs in WORK
  load DIR HOST WORK        on each machine: load those files
  watch DIR HOST WORK       on each machine: do its nodes' faults from --start, and print what it uses
  tally DIR HOST WORK       on each machine: print what its nodes' logs say of tasks, links and leads
  digest DIR HOST WORK OUT  on each machine: keep the night's lines of those logs that where.py reads, compressed
"""
import argparse
import http.client
import itertools
import json
import lzma
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

import yaml

import make
import node_logs
import spread_methods

SAMPLE_S, PROFILE_S = 2, 20
DIGEST_FROM_S = 10  # before the night, so that running totals have a first value
FAULTS = ("kill", "pause", "wipe")
SERIES = re.compile(r"^(?:braid_(?=store|task)|process_(?=cpu|resident_memory|start))(\S+) (\S+)$", re.M)
# It is anchored, since a search from every character of `ss`'s long lines would take a large share of the machine that it measures.
CONNECTION = re.compile(r"^\d+ +\d+ +(\S+) +(\S+) .*?bytes_acked:(\d+)", re.M)
# One link changes at a time, so that a slow shaper can keep up.
SWING_GAP_S, SWINGS = 3, 42


def night(recipe):
    scenario = make.Scenario(**recipe)
    make.night(scenario)
    return scenario


def steady(s, stretch):
    """Holds each link at its middle rate, and delays every job and fault by a factor."""
    nodes = {site["name"]: site["nodes"] for site in s.sites}

    def existing(fault, node):
        """A site's only node is not wiped, since no answer could then be right."""
        site, number = node.split("/")
        return {"kill" if fault == "wipe" and nodes[site] == 1 else fault: f"{site}/{int(number) % nodes[site]}"}

    s.jobs = [(*job, round(at * stretch)) for *job, at in s.jobs]
    s.events = [(round(at * stretch), {"for": what["for"], **existing(fault, what[fault])}) for at, what in s.events for fault in FAULTS if fault in what]


def harden(s):
    """Replaces the events by more and worse ones."""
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
    counts = Counter(line.split()[0] for line in Path(args.machines).read_text().splitlines())
    for site, (name, lo, hi) in zip(scenario.sites, make.Scenario(args.seed, 1, 1).spans(args.nodes)):
        site.update(nodes=hi - lo or counts[name], cores=args.slots)
    if args.steady:
        steady(scenario, args.steady)
    else:
        harden(scenario)
    scenario.files = []
    scenario.write(args.dir)
    (args.dir / "recipe.json").write_text(json.dumps(recipe))
    spread_methods.write(args.dir, spread_methods.NIGHT_CUTS, {job: (spread_methods.of_night(job), query) for job, query, *_ in scenario.jobs})
    write_cluster(args.dir, args.machines, args.slot_memory)


def write_cluster(root, machines_file, slot_memory):
    with open(root / "nodes.txt", "w") as nodes:
        subprocess.run(["braid", "lab", "spread", root, machines_file, root / "cluster", "--slot-memory", slot_memory], stdout=nodes, check=True)


def addresses(root):
    """Maps each node to its host and port."""
    return {node: address.rsplit(":", 1) for node, address in map(str.split, (root / "nodes.txt").read_text().splitlines())}


def site_of(node):
    return node.split("/")[0]


def machines(root):
    """Maps each machine to its site, in the same order everywhere."""
    return {host: site_of(node) for node, (host, _) in addresses(root).items()}


class Node:
    def __init__(self, root, work, name, address):
        self.name, self.dir, self.address = name, work / name, address
        profile = yaml.safe_load((root / f"cluster/profiles/{site_of(name)}.yaml").read_text())
        self.token, self.tls = profile["token"], ssl.create_default_context(cadata=profile["authority"])

    def start(self):
        with open(self.dir / "log", "a") as log:
            process = subprocess.Popen(["braid", "node", "--config", self.dir / "node.yaml"], stdout=log, stderr=log, process_group=0,
                                       env={**os.environ, "BRAID_LOG": "debug,json"})
        (self.dir / "pid").write_text(str(process.pid))

    def pid(self):
        return int((self.dir / "pid").read_text())

    def entries(self, start):
        """The whole lines of its log, each with its time since the start. A kill may cut one short, and the next then follows it."""
        with open(self.dir / "log", errors="replace") as log:
            for entry in (json.loads(line) for line in log if line.rfind('{"time"') == 0 and line.endswith("}\n")):
                yield datetime.fromisoformat(entry["time"]).timestamp() - start, entry

    def suffer(self, fault, seconds):
        os.killpg(self.pid(), signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        print(json.dumps({"at": time.time(), fault: self.name}), flush=True)
        time.sleep(seconds)
        if fault == "pause":
            return os.killpg(self.pid(), signal.SIGCONT)
        if fault == "wipe":
            shutil.rmtree(self.dir / "data")
        self.start()

    def get(self, path, timeout):
        """Returns a page of the node's, or nothing if the node is down."""
        connection = http.client.HTTPConnection("braid")
        try:
            connection.sock = self.tls.wrap_socket(socket.create_connection(self.address, timeout), server_hostname="braid")
            connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
            reply = connection.getresponse()
            return reply.read() if reply.status == 200 else b""
        except (OSError, http.client.HTTPException):
            return b""
        finally:
            connection.close()

    def metrics(self):
        return {series: float(value) for series, value in SERIES.findall(self.get("/metrics", 1).decode())}

    def profile(self, at):
        (self.dir / f"cpu-{at}.pprof").write_bytes(self.get(f"/debug/pprof/profile?seconds={PROFILE_S}", 2 * PROFILE_S))


def own_nodes(args):
    return [Node(args.dir, args.work, name, address) for name, address in addresses(args.dir).items() if address[0] == args.host]


def generate(args):
    sites = machines(args.dir)
    peers = [host for host, site in sites.items() if site == sites[args.host]]
    scenario = night(json.loads((args.dir / "recipe.json").read_text()))
    *large, routes = scenario.files
    files = [file for file in large if file[0].startswith(f"data/{sites[args.host]}/")][peers.index(args.host)::len(peers)]
    # The oracle needs the routes at every machine.
    files = [("tables/" + path.split("/", 2)[2], select) for path, select in [*files, routes]]
    if len({Path(path).parent for path, _ in files}) < len({Path(path).parent.name for path, _ in scenario.files}):
        raise SystemExit(f"{args.host} would lack a table: raise the scale, or give its site fewer machines")
    scenario.write_files(args.work, files)


def start(args):
    for node in own_nodes(args):
        shutil.copytree(args.dir / "cluster/nodes" / node.name, node.dir)
        node.start()


def load(args):
    sites = machines(args.dir)
    for table in args.work.glob("tables/*"):
        if table.name != "routes" or args.host == next(iter(sites)):
            subprocess.run(["braid", "load", "--append", table.name, table, "--profile", args.dir / f"cluster/profiles/{sites[args.host]}.yaml"],
                           stdout=sys.stderr, check=True)
            print(json.dumps({"table": table.name, "loaded": sum(path.stat().st_size for path in table.iterdir())}))


def acknowledged():
    """The bytes that each open connection has delivered, by its two ends."""
    listing = subprocess.run(["ss", "-tinHO", "state", "established"], capture_output=True, text=True).stdout
    return {(own, peer): int(count) for own, peer, count in CONNECTION.findall(listing)}


def kernel_counts():
    """The whole machine's seconds of CPU, and the bytes that its disks have written."""
    user, nice, system, idle, waiting, hard, soft, stolen = (int(n) / os.sysconf("SC_CLK_TCK") for n in Path("/proc/stat").read_text().split()[1:9])
    sectors = sum(int((disk.parent / "stat").read_text().split()[6]) for disk in Path("/sys/block").glob("*/device"))
    return {"user": user + nice, "system": system + hard + soft, "idle": idle, "waiting": waiting, "stolen": stolen, "written": sectors * 512}


def watch(args):
    def later(at, action, *arguments):
        threading.Timer(args.start + at - time.time(), action, arguments).start()

    nodes = {node.name: node for node in own_nodes(args)}
    for event in yaml.safe_load((args.dir / "scenario.yaml").read_text())["events"]:
        for fault in FAULTS:
            if node := nodes.get(event.get(fault)):
                later(int(event["at"][:-1]), node.suffer, fault, int(event["for"][:-1]))
    for at, node in itertools.product(args.profile_at, nodes.values()):
        later(at, node.profile, at)
    sites = machines(args.dir)
    by_address, before = {socket.gethostbyname(host): site for host, site in sites.items()}, None
    for at in range(-args.before, args.seconds, SAMPLE_S):
        time.sleep(max(0, args.start + at - time.time()))
        now, sent = acknowledged(), Counter()
        for ends, count in now.items() if before is not None else ():
            own, peer = (end.rpartition(":")[0] for end in ends)
            if own != peer:
                sent[by_address.get(peer, "clients")] += max(0, count - before.get(ends, 0))
        before = now
        print(json.dumps({"t": round(time.time() - args.start, 2), "host": args.host, "site": sites[args.host], "sent": sent, "connections": len(now),
                          "kernel": kernel_counts(), "disk": shutil.disk_usage(args.work).used,
                          "nodes": {name: node.metrics() for name, node in nodes.items()}}), flush=True)


def digest(args):
    for node in own_nodes(args):
        (args.out / node.name).parent.mkdir(parents=True, exist_ok=True)
        with lzma.open(args.out / f"{node.name}.log.xz", "wt", preset=3) as kept:
            for at, entry in node.entries(args.start):
                is_timing = entry["msg"] in node_logs.TIMING or entry["level"] in ("WARN", "ERROR")
                if at > -DIGEST_FROM_S and is_timing or args.profile and entry["msg"] in node_logs.PROFILE:
                    print(json.dumps(entry, separators=(",", ":")), file=kept)


def tally(args):
    for node in own_nodes(args):
        cpu, names, links, warnings, led = Counter(), {}, [], Counter(), False
        for at, entry in node.entries(args.start):
            what = entry["msg"]
            if what == "profile task" and at > 0:
                cpu[entry["owner"]] += entry["cpu_s"]
            elif what.startswith("profile") and "name" in entry:
                names[entry["owner"]] = entry["name"]
            elif what == "link" and at > 0:
                links.append([round(at, 2), entry["to"], entry["queued"], entry["delivered"]])
            elif entry["level"] in ("WARN", "ERROR") and at > 0:
                warnings[what] += 1
            led |= what == "taking the lead"
        print(json.dumps({"node": node.name, "cpu": cpu, "names": names, "flows": links, "warnings": warnings, "led": led}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(required=True)
    own = {verb: verbs.add_parser(verb.__name__) for verb in (write, generate, start, load, watch, tally, digest)}
    for verb, words in own.items():
        words.set_defaults(verb=verb)
        words.add_argument("dir", type=Path)
        words.add_argument("machines" if verb is write else "host")
        if verb is not write:
            words.add_argument("work", type=Path)
    for flag, default in {"--seed": 1, "--scale": 14.0, "--speed": 4.0, "--slots": 1, "--slot-memory": "2GiB"}.items():
        own[write].add_argument(flag, type=type(default), default=default)
    own[write].add_argument("--nodes", type=int, default=0, help="in all, shared among the sites as the data is; the default is one a machine")
    own[write].add_argument("--steady", type=float, metavar="STRETCH", help="constant links, and the night's own jobs and four faults this many times later")
    own[digest].add_argument("out", type=Path)
    own[digest].add_argument("--profile", action="store_true", help="also keep what record.py reads, which is several times as large")
    for verb in (watch, tally, digest):
        own[verb].add_argument("--start", type=int, required=True, help="time 0, in Unix seconds")
    own[watch].add_argument("--before", type=int, default=0, help="how many seconds before time 0 to begin")
    own[watch].add_argument("--seconds", type=int, default=900)
    own[watch].add_argument("--profile-at", type=int, nargs="*", default=[], help="when to take CPU profiles, which are left beside the logs")
    args = parser.parse_args()
    args.verb(args)
