"""Two sites stream into a loaded table, and one is five minutes behind. `ts > (SELECT max(ts) ...)` must not skip its rows for good.
The rest follows another table's watermarks through a night: a bound, a wrong clock, late rows, a seal and a drop.
"""
import json
from datetime import UTC, datetime, time, timedelta

from plain import plain, wait_out_midnight
from trial import verdict

MINUTE = timedelta(minutes=1)
wait_out_midnight()
midnight = datetime.combine(datetime.now(UTC).date(), time())
day = (midnight - timedelta(1)).date()
wrong = []

with plain("a/1", "b/1") as c:
    def load(site, *minutes, table="t"):
        top = c.root / "files" / str(next(c.serial))
        for at in (midnight + m * MINUTE for m in minutes):
            (path := top / f"day={at.date()}" / "rows.csv").parent.mkdir(parents=True, exist_ok=True)
            path.write_text((path.read_text() if path.exists() else "site,ts\n") + f"{site},{at}\n")
        c.must("load", table, top, "--append", site=site)

    def expect(what, want, where="", *flags, table="t"):
        code, out, said = c.answer_or_wait(*flags, f"SELECT count(*) FROM {table} {where}", lasting=0)
        if (got := int(out.split()[-1]) if code == 0 else None) != want:
            wrong.append(f"{what}: {got} for {want} {said}")
        return said

    def marks():
        return {site["site"]: site["watermark"] for site in json.loads(c.must("tables", "t", "--json"))["sites"]}

    for first in range(0, 30, 5):
        load("a", *range(first, first + 5), table="live")
        if first < 25:
            load("b", *range(first, first + 5), table="live")
    c.run("declare", "live", "--watermark", "ts", "--lateness", "2m")
    c.must("sql", "CREATE TABLE fact AS FROM live")
    load("b", *range(25, 30), table="live")
    for site in "ab":
        load(site, 50, 50, table="live")
    c.must("sql", "INSERT INTO fact FROM live WHERE ts > (SELECT max(ts) FROM fact)")
    if (got := c.sql("SELECT count(*) FROM fact")[1]) != ["60"]:
        verdict(False, f"the incremental table has {got} of 60 rows")
    assert f"is complete before ts {midnight + 48 * MINUTE:%F %H:%M} UTC" in expect("no filter", 60, table="live")
    expect("no filter, and all that has come", 64, "", "--allow-partial", table="live")

    for site in "ab":
        load(site, *range(-60, -30))
        load(site, -10, -10)
    c.must("declare", "t", "--watermark", "ts", "--lateness", "2m")
    assert marks() == dict.fromkeys("ab", f"{midnight - 12 * MINUTE:%FT%T}Z"), marks()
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
    c.must("load", "t", "--through", f"{(midnight + timedelta(1)).date()}T01:00+01:00", site="b")
    expect("a seal, and a stated time", 7, f"WHERE day = '{midnight.date()}'")
    assert c.run("load", "t", "--through", "2199-01-01", site="b")[0] and c.run("load", "t", "--through", "soon", site="b")[0] == 2

    c.must("drop", "--table", "t", "--site", "b", "--partition", f"day={day}")
    expect("a day that one site has dropped", None, f"WHERE day = '{day}'")
verdict(not wrong, "; ".join(wrong))
