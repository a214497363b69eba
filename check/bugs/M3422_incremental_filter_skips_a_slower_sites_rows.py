"""Two sites stream into a loaded table, and one is five minutes behind. `ts > (SELECT max(ts) ...)` must not skip its rows for good.
The rest follows the table's watermarks through a night: a wrong clock, a bound, late rows, a seal and a drop.
"""
import json
from datetime import UTC, datetime, time, timedelta

from plain import plain
from trial import verdict

MINUTE = timedelta(minutes=1)
midnight = datetime.combine(datetime.now(UTC).date(), time()) - timedelta(1)
day = (midnight - timedelta(1)).date()
wrong = []

with plain("a/1", "b/1") as c:
    def load(site, *minutes):
        top = c.root / "files" / str(next(c.serial))
        for at in (midnight + m * MINUTE for m in minutes):
            (path := top / f"day={at.date()}" / "rows.csv").parent.mkdir(parents=True, exist_ok=True)
            path.write_text((path.read_text() if path.exists() else "site,ts\n") + f"{site},{at}\n")
        c.must("load", "t", top, "--append", site=site)

    def expect(what, want, where="", *flags):
        code, out, said = c.answer_or_wait(*flags, f"SELECT count(*) FROM t {where}", lasting=0)
        if (got := int(out.split()[-1]) if code == 0 else None) != want:
            wrong.append(f"{what}: {got} for {want} {said}")
        return said

    def marks():
        return {site["site"]: site["watermark"] for site in json.loads(c.must("tables", "t", "--json"))["sites"]}

    for first in range(-60, -30, 5):
        load("a", *range(first, first + 5))
        if first < -35:
            load("b", *range(first, first + 5))
    c.run("declare", "t", "--watermark", "ts", "--lateness", "2m")
    c.must("sql", "CREATE TABLE fact AS FROM t")
    load("b", *range(-35, -30))
    for site in "ab":
        load(site, -10, -10)
    c.must("sql", "INSERT INTO fact FROM t WHERE ts > (SELECT max(ts) FROM fact)")
    if (got := c.sql("SELECT count(*) FROM fact")[1]) != ["60"]:
        verdict(False, f"the incremental table has {got} of 60 rows")

    assert marks() == dict.fromkeys("ab", f"{midnight - 12 * MINUTE:%FT%T}Z"), marks()
    assert f"is complete before ts {midnight - 12 * MINUTE:%F %H:%M} UTC" in expect("no filter", 60)
    expect("no filter, and all that has come", 64, "", "--allow-partial")
    expect("a bound that all have passed", 60, f"WHERE ts < '{midnight - 12 * MINUTE}'")
    expect("a bound just after that", None, f"WHERE ts <= '{midnight - 12 * MINUTE}'")
    load("a", 30, 30)
    load("b", 600)
    assert f"site b has delivered table t only up to {midnight - 12 * MINUTE:%F %H:%M}" in expect("one row from a wrong clock", None, f"WHERE day = '{day}'")
    job = json.loads(c.must("submit", "--json", f"SELECT count(*) FROM t WHERE ts >= '{day}' AND ts < '{midnight}'").splitlines()[0])["id"]
    assert "watermark " in c.must("status", job)
    load("b", 20, 20)
    c.must("wait", job)
    assert c.must("get", job, "-").split()[1] == "64"

    load("a", 40, 41)
    assert job not in c.must("jobs", "--stale")
    c.must("seal", "t", f"day={day}", site="a")
    load("a", -100)
    assert job in c.must("jobs", "--stale")
    expect("a late row", 65, f"WHERE day = '{day}'")

    c.must("seal", "t", f"day={midnight.date()}", site="a")
    c.must("seal", "t", f"day={(midnight + timedelta(3)).date()}", site="b")
    expect("a seal of a day to come", None, f"WHERE day = '{midnight.date()}'")
    c.must("load", "t", "--through", (midnight + timedelta(1)).date(), site="b")
    expect("a seal, and a stated time", 7, f"WHERE day = '{midnight.date()}'")
    assert c.run("load", "t", "--through", "2199-01-01", site="b")[0] and c.run("load", "t", "--through", "soon", site="b")[0] == 2

    c.must("drop", "--table", "t", "--site", "b", "--partition", f"day={day}")
    expect("a day that one site has dropped", None, f"WHERE day = '{day}'")
verdict(not wrong, "; ".join(wrong))
