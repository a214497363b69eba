"""On a table with a watermark, a job without a filter must not copy half of yesterday into a staging table, from which the next job takes that day."""
import json
from datetime import UTC, datetime, timedelta

from plain import plain, wait_out_midnight
from trial import eventually, verdict

wait_out_midnight(120)
today = datetime.now(UTC).date()
day = today - timedelta(1)

with plain("a/1", "b/1") as c:
    def load(site, hours, through):
        (path := c.root / f"{site}{hours[0]}.csv").write_text("site,ts\n" + "".join(f"{site},{day} {hour:02}:00:00\n" for hour in hours))
        c.must("load", "t", path, "--through", through, site=site)

    load("a", range(24), today)
    load("b", range(12), f"{day}T12:00")
    c.must("declare", "t", "--watermark", "ts")
    job = json.loads(c.must("submit", "--json", "--name", "staging", "FROM t").splitlines()[0])["id"]
    eventually(lambda: any(sign in c.must("status", job) for sign in ("has delivered table", "finished")), "the job ended or named what it lacks")
    load("b", range(12, 24), today)
    c.must("wait", job)
    got = c.sql(f"SELECT count(*) FROM staging WHERE ts::DATE = '{day}'")
verdict(got[1] == ["48"], f"yesterday has 48 rows, and the staging table gave {got}")
