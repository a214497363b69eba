"""Ordinary events in three regions' Iceberg tables, and one stream that is 12 hours behind. It needs pyiceberg, with SQLAlchemy.

With no declaration a job may wait, but must never finish without rows that are still to come. With a watermark, every job on whole
data must finish by itself: first by the rows that the streams go on to bring, and then by what their snapshots state.
"""
import json
import warnings
from datetime import UTC, datetime, time, timedelta

import pyarrow
from plain import LACKS_INPUT, plain, wait_out_midnight
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.transforms import DayTransform, HourTransform, IdentityTransform
from trial import eventually, verdict

warnings.simplefilter("ignore")
SITES, MINUTE, HOUR, DAY = ("eu", "us", "ap"), timedelta(minutes=1), timedelta(hours=1), timedelta(days=1)
wait_out_midnight()
TODAY = datetime.combine(datetime.now(UTC).date(), time())
YESTERDAY, NOON = TODAY - DAY, TODAY - 12 * HOUR


def rows(times):
    return [(at, depot) for at in times for depot in ("north", "south")]


def arrow(rows):
    return pyarrow.table({"ts": pyarrow.array([r[0] for r in rows], pyarrow.timestamp("us")), "depot": pyarrow.array([r[1] for r in rows], pyarrow.string())})


BASE = rows(TODAY - n * HOUR + MINUTE for n in range(1, 241))
BEGUN = BASE + rows([TODAY + MINUTE])
without = lambda gone: [r for r in BASE if not gone(*r)]
# What each site has where that differs from BASE, the partitioning, the sites that then delete what is over a week old, and the rows still to come.
CASES = {
    "nothing unusual": ({}, "day", (), []),
    "one region has begun today": ({"eu": BEGUN}, "day", (), []),
    "a clock says 1970": ({"eu": BASE + [(datetime(1970, 1, 1), "north")]}, "day", (), []),
    "a row is 30 days late": ({"eu": BASE + [(TODAY - 30 * DAY, "north")]}, "day", (), []),
    "two rows are, in two regions": ({"eu": BASE + [(TODAY - 30 * DAY, "north")], "us": BASE + [(TODAY - 20 * DAY, "north")]}, "day", (), []),
    "a holiday": ({"us": without(lambda at, _: at.date() == (TODAY - 3 * DAY).date())}, "day", (), []),
    "a depot was shut": ({"us": without(lambda at, depot: at >= YESTERDAY and depot == "south")}, "day,depot", (), []),
    "a quiet hour": ({"us": without(lambda at, _: YESTERDAY + 3 * HOUR <= at < YESTERDAY + 4 * HOUR)}, "hour", (), []),
    "one region deletes old days": ({}, "day", ("us",), []),
    "every region does": ({}, "day", SITES, []),
    "yesterday is sealed, and the streams go on": (dict.fromkeys(SITES, BEGUN), "day,sealed", (), []),
    "one stream is 12 hours behind": ({"eu": BEGUN, "ap": BEGUN, "us": without(lambda at, _: at >= NOON)}, "day", (), without(lambda at, _: at < NOON)),
}
SPANS = {"yesterday": (YESTERDAY, TODAY), "a week": (TODAY - 7 * DAY, TODAY), "no filter": None}
wrong = []


def outcomes(c, name):
    """Gives each span's count and warnings, or None if its job waits for input."""
    jobs = {span: json.loads(c.must("submit", "--json", f"SELECT count(*) FROM {name}" + (" WHERE ts >= '{}' AND ts < '{}'".format(*ends) if ends else "")).splitlines()[0])
            for span, ends in SPANS.items()}
    for span, job in jobs.items():
        def has_decided(job=job):
            status = json.loads(c.must("status", "--json", job["id"]))
            job.update(status["job"])
            return job["state"] in ("finished", "failed") or LACKS_INPUT.search(status["waiting"])
        eventually(has_decided, f"the job on {span} ended or named what it lacks")
        assert job["state"] != "failed", job
        yield span, (int(c.must("get", job["id"], "-").split()[1]), " ".join(job["warnings"])) if job["state"] == "finished" else None
        c.run("cancel", job["id"])


def check(c, what, name, have, coming, watermark=None):
    for span, got in outcomes(c, name):
        begin, end = SPANS[span] or (datetime.min, max(watermark, TODAY) if watermark else datetime.max)
        count = lambda rows, begin=begin, end=end: sum(begin <= at < end for at, _ in rows)
        if got is None and watermark and not count(coming):
            wrong.append(f"{what}, {span}: it waits")
        elif got and got[0] != count(have + coming):
            wrong.append(f"{what}, {span}: {got[0]} of {count(have + coming)} rows")
        elif got and watermark and (f"{watermark:%F %H:%M} UTC" in got[1]) != (span == "no filter"):
            wrong.append(f"{what}, {span}: its warnings are {got[1]!r}")


with plain(*(f"{site}/1" for site in SITES)) as c:
    (lake := c.root / "lake").mkdir()
    for site in SITES:
        with open(c.folder(f"{site}/1") / "node.yaml", "a") as config:
            config.write(f"attach: {{folders: [{lake}]}}\n")
        c.stop(f"{site}/1")
        c.start(f"{site}/1")
    c.settle()
    catalog = SqlCatalog("lake", uri=f"sqlite:///{c.root}/catalog.db", warehouse=f"file://{lake}")
    catalog.create_namespace("n")

    def attached(name, site, rows, spec="day"):
        table = catalog.create_table(f"n.{name}_{site}", arrow([]).schema)
        with table.update_spec() as update:
            update.add_field("ts", HourTransform() if spec == "hour" else DayTransform())
            if "depot" in spec:
                update.add_field("depot", IdentityTransform())
        table.append(arrow(rows))
        c.must("attach", name, table.location().removeprefix("file://"), "--trust-newest", site=site)
        return table

    for n, (case, (has, spec, trims, coming)) in enumerate(CASES.items()):
        name, tables, have = f"t{n}", {}, []
        for site in SITES:
            tables[site] = attached(name, site, has.get(site, BASE), spec)
            if site in trims:
                tables[site].delete(f"ts < '{(TODAY - 7 * DAY).isoformat()}'")
            have += [r for r in has.get(site, BASE) if site not in trims or r[0] >= TODAY - 7 * DAY]
        if "sealed" in spec:
            c.must("declare", name, "--sites", ",".join(SITES), "--seal-by", "ts_day")
            for site in SITES:
                c.must("seal", name, f"ts_day={(TODAY - 10 * DAY).date()}..ts_day={YESTERDAY.date()}", site=site)
        check(c, f"{case}, undeclared", name, have, coming)

        c.must("declare", name, "--watermark", "ts", "--lateness", "15m")
        is_behind = lambda site, coming=coming: bool(coming) and site == "us"
        for site in SITES:
            more = rows([(NOON if is_behind(site) else TODAY + HOUR) - 20 * MINUTE])
            tables[site].append(arrow(more))
            have += more
        check(c, f"{case}, by rows", name, have, coming, (NOON if coming else TODAY + HOUR) - 35 * MINUTE)

        for site in SITES:
            through = f"{(NOON if is_behind(site) else TODAY) + 15 * MINUTE:%FT%H:%M}Z"  # the lateness counts for a sink too
            tables[site].append(arrow([]), snapshot_properties={"kafka.connect.valid-through-ts": through})
        check(c, f"{case}, by snapshots", name, have, coming, NOON if coming else TODAY)

    # dbt's usual incremental filter, when one region commits five minutes after the others.
    minutes = rows(TODAY + m * MINUTE for m in range(30))
    live = {site: attached("live", site, BASE + minutes[:48]) for site in SITES}
    c.must("declare", "live", "--watermark", "ts", "--lateness", "1m")
    for site in SITES:
        live[site].append(arrow(minutes[48:50]))
        if site != "us":
            live[site].append(arrow(minutes[50:]))
    c.must("sql", "CREATE TABLE fact AS FROM live")
    live["us"].append(arrow(minutes[50:]))
    for site in SITES:
        c.must("load", "live", "--through", f"{TODAY + HOUR:%FT%H:%M}", site=site)
    c.must("sql", "INSERT INTO fact FROM live WHERE ts > (SELECT max(ts) FROM fact)")
    if (got := c.sql("SELECT count(*) FROM fact")[1]) != [str(3 * len(BASE + minutes))]:
        wrong.append(f"ts > max(ts) gave {got} of {3 * len(BASE + minutes)} rows")
verdict(not wrong, "; ".join(wrong))
