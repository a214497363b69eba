#!/usr/bin/env python3
"""Sums up a night of spread.py.

  ideal DIR           print the ideal, from the sizes of the same night at two small scales
  sum DIR FILE...     the figures, from report.json and all that watch, tally, check and ideal printed. Exits 1 if a job is bad.
"""
import argparse
import json
import math
import re
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

import yaml

import ideal
import judge
import spread

SMALL_SCALES = (0.25, 0.5)
# A link counts as fast above this rate, and as having data waiting above this many bytes.
FAST_MBPS, WAITING = 1000, 32e6


def sizes(recipe):
    """The megabytes of each job's partial results at each site, and of its output (at the site None)."""
    with tempfile.TemporaryDirectory() as folder:
        night = spread.night(recipe)
        night.write(Path(folder))
        scenario = judge.Scenario(Path(folder))
        asked = {(job, site): partials if site else [query] for job, query, partials, _ in night.jobs for site in [*scenario.sites, None]}
        with ThreadPoolExecutor(judge.WORKERS) as pool:
            return dict(zip(asked, pool.map(lambda key: scenario.megabytes(asked[key], key[1]), asked)))


def print_ideal(root, spec):
    """Each size is carried on to the true scale by the power with which it grew between the small ones."""
    recipe = json.loads((root / "recipe.json").read_text())
    less, more = (sizes({**recipe, "scale": scale}) for scale in SMALL_SCALES)
    held, out = defaultdict(dict), {}
    for (job, site), size in more.items():
        growth = min(1, max(0, math.log(size / less[job, site], SMALL_SCALES[1] / SMALL_SCALES[0])))
        size *= (recipe["scale"] / SMALL_SCALES[1]) ** growth
        if site:
            held[job][site] = size
        else:
            out[job] = size
    print(json.dumps({"ideal_s": ideal.ideal_seconds(spec, held, out)}))


def fault(job, lines, hosts):
    """Says what is wrong with a job, by the lines that `check` printed for it, or returns None."""
    if job["state"] != "finished":
        return f"{job['state']}: {job['reason']}"
    if wrong := [line["wrong"] for line in lines if line.get("wrong")]:
        return wrong[0]
    shares = [line for line in lines if "want" in line]
    if not lines or shares and sorted(line["host"] for line in shares) != sorted(hosts):
        return "not checked once by every machine that should"
    want, got = ([sum(line[side][n] for line in shares) for n in (0, 1)] for side in ("want", "got"))
    return None if want == got else f"its count and digest are {got}, expected {want}"


class Usage:
    """What the machines and their nodes did, by the samples of `watch`."""

    def __init__(self, samples):
        self.counters, self.kernel, self.sent = defaultdict(Counter), defaultdict(Counter), Counter()
        self.memory = Counter()
        self.held, self.disks = defaultdict(dict), defaultdict(dict)
        metrics, kernels = {}, {}
        for sample in sorted(samples, key=lambda sample: sample["t"]):
            site, host, tick = sample["site"], sample["host"], int(sample["t"] // spread.SAMPLE_S)
            self.disks[tick][host] = sample["disk"]
            for to, count in sample["sent"].items():
                self.sent[site, to] += count
            for name, value in sample["kernel"].items():
                self.kernel[site][name] += value - kernels.get(host, sample["kernel"])[name]
            kernels[host] = sample["kernel"]
            for node, now in sample["nodes"].items():
                if not now:  # It is down, and stays as it was last seen.
                    continue
                before = metrics.get(node, now)
                restarted = abs(now["start_time_seconds"] - before["start_time_seconds"]) > 2
                for series, value in now.items():
                    self.counters[site][series] += value - (0 if restarted else before.get(series, 0))
                metrics[node] = now
                self.memory[node] = max(self.memory[node], now["resident_memory_bytes"])
                self.held[tick][node] = now["store_held_bytes"]

    def wan_gb(self):
        return sum(n for (site, to), n in self.sent.items() if to not in (site, "clients")) / 1e9

    @staticmethod
    def growth(ticks):
        """The most that the sum of all has stood above its first value."""
        first, latest, most = {}, {}, 0
        for _, values in sorted(ticks.items()):
            first, latest = values | first, latest | values
            most = max(most, sum(latest.values()) - sum(first.values()))
        return most


def summed(counters):
    total = Counter()
    for counter in counters:
        total.update(counter)
    return total


def print_cpu(usage, tallies, input_bytes):
    counters = summed(usage.counters.values())
    print("\ntask       runs   cpu_s  input_x  fetched_x  output_x")
    for kind in sorted({match[1] for series in counters if (match := re.search(r'kind="(\w+)"', series))}):
        runs, cpu, *sizes = (counters[f'task_{name}_total{{kind="{kind}"}}'] for name in ("runs", "cpu_seconds", "input_bytes", "fetched_bytes", "output_bytes"))
        print(f"{kind:<8} {runs:6.0f} {cpu:7.0f}", *(f"{size / input_bytes:9.2f}" for size in sizes))
    print("\nsite      tasks_s  nodes_s  machines_s  of it system  busy  waiting for disk")
    for site, kernel in usage.kernel.items():
        tasks = sum(value for series, value in usage.counters[site].items() if series.startswith("task_cpu"))
        busy = kernel["user"] + kernel["system"]
        whole = busy + kernel["idle"] + kernel["waiting"] + kernel["stolen"]
        print(f"{site:<9} {tasks:7.0f} {usage.counters[site]['cpu_seconds_total']:8.0f} {busy:11.0f} {kernel['system']:13.0f} {busy / whole:5.0%} {kernel['waiting'] / whole:5.0%}")
    names, by_job = {owner: name for tally in tallies for owner, name in tally["names"].items()}, Counter()
    for owner, seconds in summed(tally["cpu"] for tally in tallies).items():
        by_job[names.get(owner, "unknown").rstrip("-_0123456789")] += seconds
    print("\njobs                       cpu_s", *(f"{job:<25} {seconds:6.0f}" for job, seconds in by_job.most_common()), sep="\n")


def print_links(spec, tallies, usage, makespan):
    """Prints how full each link was, and returns the fast links' median while they had data waiting.

    Several gateways may carry one link, so their queues and deliveries are summed for each second.
    """
    queued, delivered = defaultdict(Counter), defaultdict(Counter)
    for tally in tallies:
        last = {}
        for at, to, queue, count in tally["flows"]:
            link, (then, queue_then, count_then) = (spread.site_of(tally["node"]), to), last.get(to, (0, 0, math.inf))
            last[to] = at, queue, count
            if count < count_then or at <= then:
                continue
            for second in range(int(then), int(at) + 1):
                overlap = min(at, second + 1) - max(then, second)
                delivered[link][second] += (count - count_then) * overlap / (at - then)
                queued[link][second] += min(queue, queue_then) * overlap
    print("\nlink                 Mbps     GB  used  waiting_s  used while waiting (median)")
    fast = []
    for mbps, ends in sorted(((link["mbps"], link["between"]) for link in spec["links"]), reverse=True):
        for link in (tuple(ends), tuple(ends[::-1])):
            used = [delivered[link][second] * 8e-6 / mbps for second, queue in queued[link].items() if queue > WAITING]
            fast += used if mbps > FAST_MBPS else []
            print(f"{'>'.join(link):<18} {mbps:6} {usage.sent[link] / 1e9:6.1f} {usage.sent[link] * 8e-6 / mbps / makespan:5.0%} {len(used):10}",
                  f"{median(used):5.0%}" if used else "")
    return median(fast) if fast else math.nan


def print_sum(root, spec, files):
    lines = [json.loads(line) for file in files for line in Path(file).read_text().splitlines()]
    having = lambda field: [line for line in lines if field in line]
    jobs, tallies = having("jobs")[0]["jobs"], having("flows")
    verdicts = having("wrong") + having("want")
    faults = {job["name"]: fault(job, [line for line in verdicts if line["job"] == job["name"]], spread.machines(root)) for job in jobs}
    makespan = max(job["ended_s"] for job in jobs)
    waits = sorted(job["ended_s"] - job["submitted_s"] for job in jobs if job["name"].startswith("small"))
    usage = Usage(line for line in having("sent") if 0 <= line["t"] < makespan + spread.SAMPLE_S)
    counters, kernel = summed(usage.counters.values()), summed(usage.kernel.values())
    input_bytes = sum(line["loaded"] for line in having("loaded"))

    print(*(f"{name}: {what}" for name, what in faults.items() if what), sep="\n")
    large = sorted((job for job in jobs if not job["name"].startswith(("small", "medium"))), key=lambda job: job["ended_s"])
    print("large jobs ended at", *(f"{job['name']}={job['ended_s']:.0f}" for job in large))
    print_cpu(usage, tallies, input_bytes)
    fast_links = print_links(spec, tallies, usage, makespan)
    print("\nleads' most memory, MB:", *(f"{tally['node']}={usage.memory[tally['node']] / 1e6:.0f}" for tally in tallies if tally["led"]))
    print("warnings:", dict(summed(tally["warnings"] for tally in tallies).most_common()))
    figures = {"jobs": len(jobs), "bad": sum(map(bool, faults.values())), "makespan_s": makespan}
    for line in having("ideal_s"):
        figures |= {"ideal_s": line["ideal_s"], "over_ideal": makespan / line["ideal_s"]}
    over_input = {"fetched": counters["store_fetched_bytes_total"], "kernel_inside": sum(n for (site, to), n in usage.sent.items() if site == to),
                  "written": counters["store_written_bytes_total"], "kernel_written": kernel["written"],
                  "peak": usage.growth(usage.held), "kernel_peak": usage.growth(usage.disks)}
    figures |= {"input_gb": input_bytes / 1e9, **{f"{name}_x": count / input_bytes for name, count in over_input.items()},
                "wan_gb": usage.wan_gb(),
                "cpu_s": sum(value for series, value in counters.items() if "cpu_seconds" in series), "kernel_cpu_s": kernel["user"] + kernel["system"],
                "fast_links_used": fast_links, "small_median_s": waits[len(waits) // 2], "small_p95_s": waits[len(waits) * 95 // 100]}
    if loads := sorted(line["late_s"] for line in having("late_s")):
        figures |= {"day_wan_gb": Usage(line for line in having("sent") if line["t"] < 0).wan_gb(), "loads": len(loads),
                    "load_median_s": median(loads), "load_p99_s": loads[len(loads) * 99 // 100], "load_failures": sum(line["failed"] for line in having("late_s"))}
    print(" ".join(f"{name}={round(value, 2)}" for name, value in figures.items()))
    sys.exit(figures["bad"] > 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("verb", choices=("ideal", "sum"))
    parser.add_argument("dir", type=Path)
    parser.add_argument("files", nargs="*")
    args = parser.parse_args()
    scenario_spec = yaml.safe_load((args.dir / "scenario.yaml").read_text())
    if args.verb == "ideal":
        print_ideal(args.dir, scenario_spec)
    else:
        print_sum(args.dir, scenario_spec, args.files)
