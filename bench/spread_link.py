#!/usr/bin/env python3
"""Fills one fast link between two sites of separate machines, with plain TCP and with a job. README.md has the steps.

  write DIR MACHINES               anywhere: a cluster of the two sites that MACHINES names, with as many machines at each
  load DIR HOST WORK ROWS          on each machine, after `spread.py start`: load so many random rows of 2 kB, and print its share of the answer
  control DIR HOST WORK TIME PAIRS on each machine: from that time, so many pairs of machines flood each other; prints the Mbps that arrived
  job DIR HOST WORK                on one machine: run a job whose rows must cross whole, and print its time and answer
  carried LOGS                     anywhere: each direction's Mbps while data waited, from the logs that `spread.py digest` has kept
"""
import argparse
import base64
import json
import os
import socket
import statistics
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import node_logs
import spread
import sql
import yaml

FILES, WINDOWS = 10, 20_001
# Each window's last row is nobody's predecessor, and those are the rows with the highest ids.
JOB = f"SELECT sum(hash(p))::VARCHAR AS total FROM (SELECT lag(frame) OVER (PARTITION BY id % {WINDOWS} ORDER BY id) AS p FROM wide) WHERE p IS NOT NULL"
PORT, CONNECTIONS, WARM_S, FLOOD_S = 7500, 48, 5, 12
WAITING = 32e6  # bytes at a link's gateways, above which it should be full


def write(root: Path, machines: Path) -> None:
    counts = Counter(line.split()[0] for line in machines.read_text().splitlines())
    for folder in ("jobs", "data"):
        (root / folder).mkdir(parents=True)
    sites = [{"name": site, "nodes": count, "cores": 4} for site, count in counts.items()]
    (root / "scenario.yaml").write_text(yaml.safe_dump({"sites": sites, "links": [{"between": list(counts), "mbps": 2000, "rtt_ms": 150}], "events": []}))
    spread.write_cluster(root, machines, "2GiB")


def profile(root: Path, host: str) -> list[str]:
    return ["--profile", str(root / f"cluster/profiles/{spread.machines(root)[host]}.yaml")]


def load(root: Path, host: str, work: Path, rows: int) -> None:
    hosts = list(spread.machines(root))
    (work / "wide").mkdir(parents=True)

    def write_file(part: int) -> None:
        first = hosts.index(host) * rows
        with open(work / f"{part}.csv", "wb") as text:
            text.writelines(b"%d,%s\n" % (n, base64.b64encode(os.urandom(2001))) for n in range(first + part * rows // FILES, first + (part + 1) * rows // FILES))
        sql.run(f"""SET threads = 1; COPY (SELECT id, from_base64(b) AS frame FROM read_csv('{part}.csv', header = false, columns = {{id: BIGINT, b: VARCHAR}}))
            TO 'wide/{part}.parquet' (COMPRESSION uncompressed, ROW_GROUP_SIZE 10000)""", work)
        (work / f"{part}.csv").unlink()

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_file, range(FILES)))
    [(share,)] = sql.run(f"SELECT coalesce(sum(hash(frame)), 0)::VARCHAR FROM 'wide/*.parquet' WHERE id < {len(hosts) * rows - WINDOWS}", work)
    subprocess.run(["braid", "load", "--append", "wide", work / "wide", *profile(root, host)], stdout=subprocess.DEVNULL, check=True)
    print(json.dumps({"share": int(share)}))


def control(root: Path, host: str, start: int, pairs: int) -> None:
    hosts = list(spread.machines(root))
    number, half, count = hosts.index(host), len(hosts) // 2, CONNECTIONS // pairs
    if number % half >= pairs:
        return
    server, arrived = socket.create_server((host if host.startswith("127.") else "", PORT), backlog=count), [0] * count

    def take(n: int) -> None:
        buffer = bytearray(1 << 20)
        with suppress(OSError), server.accept()[0] as connection:
            while size := connection.recv_into(buffer):
                arrived[n] += size

    def give(_: int) -> None:
        block = os.urandom(1 << 18)
        time.sleep(max(0, start - time.time()))
        with suppress(ConnectionResetError, BrokenPipeError), socket.socket() as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
            connection.connect((hosts[(number + half) % len(hosts)], PORT))
            while True:
                connection.sendall(block)

    for n in range(count):
        for flow in (take, give):
            threading.Thread(target=flow, args=[n], daemon=True).start()
    totals = []
    for second in range(WARM_S, FLOOD_S + 1):
        time.sleep(max(0, start + second - time.time()))
        totals.append(sum(arrived))
    print(json.dumps({"pairs": pairs, "mbps": round(statistics.median(b - a for a, b in pairwise(totals)) * 8e-6)}))


def job(root: Path, host: str) -> None:
    began = time.time()
    done = subprocess.run(["braid", "sql", JOB, *profile(root, host)], stdout=subprocess.PIPE, text=True, check=True)
    print(json.dumps({"began": int(began), "took_s": round(time.time() - began, 1), "total": int(done.stdout.split()[-1])}))


def carried(logs: Path) -> None:
    """A link may have several gateways, so their queues and deliveries are summed for each second."""
    gateways = defaultdict(list)
    queued, delivered = (defaultdict[str, dict[int, float]](lambda: defaultdict(float)) for _ in range(2))
    for state in node_logs.read(logs, {"link state"})["link state"]:
        gateways[state["node"]].append(state)
    for states in gateways.values():
        for before, after in pairwise(states):
            for second in range(int(before["at"]), int(after["at"]) + 1):
                overlap = min(after["at"], second + 1) - max(before["at"], second)
                delivered[after["site"]][second] += max(0, after["delivered"] - before["delivered"]) * overlap / (after["at"] - before["at"])
                queued[after["site"]][second] += min(before["queued"], after["queued"]) * overlap
    for site, queues in queued.items():
        rates = [delivered[site][second] * 8e-6 for second, queue in queues.items() if queue > WAITING]
        print(json.dumps({"from": site, "gb": round(sum(delivered[site].values()) / 1e9, 1), "waited_s": len(rates), "mean_mbps": round(statistics.mean(rates or [0])),
                          "median_mbps": round(statistics.median(rates or [0]))}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=["write", "load", "control", "job", "carried"])
    parser.add_argument("dir", type=Path)
    parser.add_argument("rest", nargs="*")
    args = parser.parse_args()
    match [args.verb, *args.rest]:
        case ["write", machines]:
            write(args.dir, Path(machines))
        case ["load", host, work, rows]:
            load(args.dir, host, Path(work), int(rows))
        case ["control", host, _, start, pairs]:
            control(args.dir, host, int(start), int(pairs))
        case ["job", host, _]:
            job(args.dir, host)
        case ["carried"]:
            carried(args.dir)
        case _:
            parser.error(f"{args.verb} takes other arguments")


if __name__ == "__main__":
    main()
