#!/usr/bin/env python3
"""Writes `warehouse` for separate machines: the cluster, each machine's files and when it ships them, the jobs, and the links' rates.

The jobs and the rates are drawn as warehouse.py draws them, on a small copy of the data. Machines share no folder,
so all five tables are loaded. No partition is corrected, since its files lie on all of a site's machines.
"""
import argparse
import json
import random
import re
import statistics
import tempfile
from pathlib import Path

import spread
import spread_methods
import warehouse_jobs as jobs
import yaml
from spread_methods import Cut
from warehouse_data import NAMES, SMALL_TABLES, WINDOWED, Data, File
from warehouse_oracle import on, plain_statement
from warehouse_plan import DARK_FROM, DARK_UNTIL, FAULT_AT_S, FAULT_FOR_S, SWING_FOR_S, Options, Plan

# The copy on which jobs are measured. Its links are fast enough that none is raised to the lab's least rate.
SMALL_SCALE, SMALL_LINKS_S = .15, 1.


def by_day(query: str) -> str:
    """Here the payments are partitioned as the other tables are."""
    return re.sub(r"\{payments(\w*)}", r"{stock\1}", query)


def shipper(args: argparse.Namespace, plan: Plan, site: str, number: int, of: int) -> dict:
    """One machine has every so-manyth row of its site, and draws for itself which of its files are late or sent twice."""
    data, n = Data(Path(), args.seed, args.scale, plan.last), NAMES.index(site)
    data.rng = random.Random(f"deliveries {args.seed} {site} {number}")
    path = lambda file: "/".join(["tables", *file.path.parts[-4:-1], f"{site}-{number}-{file.path.name}"])
    ships = []
    for table in jobs.RAW:
        history: list[File] = []
        for night in range(plan.last - jobs.WINDOW_DAYS + 1, 1) if table in WINDOWED else []:
            history += data.export(table, n, night, [0])
        ships += [{"night": 1, "at": 0, "table": table, "lane": 0, "files": list(map(path, history)), "resent": False}] * bool(history)
        for night in plan.nights:
            data.deliver_day(table, n, night, lump=0)
    ships += [{"night": each.night, "at": plan.seconds(each.night, each.due), "table": each.table, "lane": each.lane,
               "files": list(map(path, each.files)), "resent": each.resent} for each in data.deliveries]
    step = lambda files: of * (1 if files[0].day == data.date(plan.last) else args.thinned)
    exports = [{"select": select.replace("range(size)", f"range({number}, size, {step(files)})"), "files": list(map(path, files))}
               for select, files in data.exports]
    return {"exports": exports, "ships": sorted(ships, key=lambda ship: ship["at"])}


def write_oracle(root: Path, plan: Plan, data: Data) -> None:
    """Only the last night is checked. The tables that a night changes carry the earlier nights' rows into it."""
    models = plan.nights[plan.last]
    methods = {model.name: spread_methods.of_warehouse(model.name, model.rows) for model in models}
    stored = [model for model in models if model.create or any(other.reads(model.name) for other in models)]

    def cut(key: str | None) -> Cut:
        needed = [model for model in models if methods[model.name].cut == key]
        for model in reversed(stored):
            needed += [model] * any(other.reads(model.name) for other in needed)
        names, text = {model.name for model in needed} & {model.name for model in stored}, " ".join(model.rows for model in needed)
        prepare = "".join(model.create.replace("PARTITIONED BY (day)", "") + ";" for model in stored if model.create and model.name in names)
        for night, tonight in plan.nights.items():
            prepare += "".join(on(data.date(night), by_day(plain_statement(model))) + ";" for model in tonight if model.name in names)
        # A table's other columns would only be sent for nothing.
        wanted = "|".join(sorted({"day", *re.findall(r"[a-z_]+", text)}))
        return Cut({table: f"COLUMNS('^({wanted})$') FROM {table}" for table in jobs.RAW if any(model.reads(table) for model in needed)}, prepare)

    query = lambda model: f"FROM {model.name}" if model in stored else on(data.date(plan.last), by_day(model.rows))
    cuts = {key: cut(key) for key in dict.fromkeys(method.cut for method in methods.values())}
    spread_methods.write(root, cuts, {model.name: (methods[model.name], query(model)) for model in models})


def scenario(args: argparse.Namespace, plan: Plan, machines: dict[str, int]) -> dict:
    """Each link is steady at its mean, since a network that is shaped from outside may be slow to change."""
    factor = args.scale / SMALL_SCALE * SMALL_LINKS_S / args.links_s
    mean = lambda pair: statistics.mean(plan.rate(pair, at) for at in range(SWING_FOR_S))
    site = plan.failing.split("/")[0]
    return {"sites": [{"name": name, "nodes": machines[name], "cores": args.slots} for name in NAMES],
            "links": [{"between": list(pair), "mbps": float(f"{factor * mean(pair):.3g}"), "rtt_ms": rtt_ms} for pair, rtt_ms in plan.rtt_ms.items()],
            "events": [{"at": f"{FAULT_AT_S}s", "kill": f"{site}/{plan.rng('failing').randrange(machines[site])}", "for": f"{FAULT_FOR_S}s"}]}


def write(args: argparse.Namespace, plan: Plan) -> None:
    root, data = args.dir, Data(Path(), args.seed, args.scale, plan.last)
    hosts = [line.split() for line in args.machines.read_text().splitlines()]
    at_site = {name: [host for site, host in hosts if site == name] for name in NAMES}
    for folder in ("jobs", "data", "shippers"):
        (root / folder).mkdir(parents=True)
    (root / "scenario.yaml").write_text(yaml.safe_dump(scenario(args, plan, {site: len(own) for site, own in at_site.items()})))
    spread.write_cluster(root, args.machines, args.slot_memory)
    for site, host in hosts:
        (root / f"shippers/{host}.json").write_text(json.dumps(shipper(args, plan, site, at_site[site].index(host), len(at_site[site]))))
    for night, models in plan.nights.items():
        (folder := root / f"nights/{night}").mkdir(parents=True)
        for model in models:
            (folder / f"{model.name}.sql").write_text(jobs.with_filters(by_day(model.statement())) + "\n")
    write_oracle(root, plan, data)
    days = {night: {"date": str(data.date(night)), "day_s": plan.seconds(night, 24)} for night in plan.nights}
    (root / "days.json").write_text(json.dumps({
        "macros": data.macros, "small_tables": SMALL_TABLES, "creates": [model.create for model in plan.recurring if model.create],
        "scale": args.scale, "hour_s": args.hour_s, "first_date": str(data.date(2 - jobs.WINDOW_DAYS)), "days": days}, indent=1))
    dark_from, dark_until = (plan.seconds(plan.last, hour) for hour in (DARK_FROM, DARK_UNTIL))
    print(f"The last day is night {plan.last}'s, and takes {days[plan.last]['day_s']:.0f} s. {plan.new_share:.0%} of its night's bytes are new work.\n"
          f"Until {dark_from:.0f} s into it, links have {args.lift:g} times the rates of scenario.yaml. Then they have those rates, "
          f"and {plan.dark} is cut off until {dark_until:.0f} s.\nA cold night's bound is about {plan.bound_s / SMALL_LINKS_S * args.links_s:.0f} s.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("dir", type=Path)
    add("machines", type=Path, help='has a line "SITE HOST" for each')
    add("--seed", type=int, required=True)
    add("--scale", type=float, required=True, help="as in warehouse.py; at 1 the last day has 4.3 million rows")
    add("--links-s", type=float, default=240, help="the links are scaled so that a cold night's plain partial results need about this long")
    add("--hour-s", type=float, default=120, help="the length of an hour at real rates")
    add("--lift", type=float, default=4, help="how many times faster links and hours are until 21:30 of the last day")
    add("--new", type=int, default=15, metavar="PERCENT", help="of a cold night's bytes, which is new or edited on the last night")
    add("--earlier", type=int, default=2, metavar="NIGHTS", help="how many come before the one that is scored")
    add("--earlier-day-s", type=float, default=30, help="the length of each earlier day")
    add("--thinned", type=int, default=8, help="earlier days have every so-manyth row, to spare time and disks")
    add("--lesser", type=int, default=34, metavar="JOBS", help="how many medium and small jobs there are, up to 34")
    add("--slots", type=int, default=4, help="of each machine")
    add("--slot-memory", default="2GiB")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        plan = Plan(Path(scratch), Options(seed=args.seed, scale=SMALL_SCALE, new=args.new / 100, earlier=args.earlier, links_s=SMALL_LINKS_S, speed=1,
                                           hour_s=args.hour_s, lift=args.lift, earlier_day_s=args.earlier_day_s, lump=4, lesser=args.lesser))
        plan.fill()
        write(args, plan)


if __name__ == "__main__":
    main()
