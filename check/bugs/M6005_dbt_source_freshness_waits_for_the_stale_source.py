"""`dbt source freshness` must report a source that has stopped. It must not wait for that source's rows.

A table with a watermark has had no row since noon yesterday, and may be an hour old. The check's `SELECT max(ts)` waits for the site to pass midnight, for the default six hours.
In the control the rows are up to date. The script gives the wait 30 s, and accepts any end of the command that does not call the source fresh.
"""
import datetime
import json
import re
from concurrent.futures import ThreadPoolExecutor

from nightly import ago, dbt_project
from plain import LACKS_INPUT, plain, wait_out_midnight
from trial import eventually, verdict

SOURCE = "sources:\n- name: raw\n  schema: public\n  tables:\n  - name: TABLE\n    config: {loaded_at_field: ts, deadline: 5s, freshness: {error_after: {count: 1, period: hour}}}\n"


def held():
    return [job for job in map(json.loads, c.must("jobs", "--active", "--json").splitlines()) if LACKS_INPUT.search(job["reason"] or json.loads(c.must("status", "--json", job["id"]))["waiting"])]


def play(table, through):
    (path := c.root / f"{table}.csv").write_text(f"k,ts\n1,{through - datetime.timedelta(minutes=5):%FT%T}Z\n")
    c.must("load", table, path, site="a")
    c.must("declare", table, "--watermark", "ts")
    c.must("load", table, "--through", f"{through:%FT%H:%M}", site="a")
    with ThreadPoolExecutor() as pool:
        run = pool.submit(c.run, *dbt_project(c, table, {"models/sources.yml": SOURCE.replace("TABLE", table)}), "source", "freshness", limit=250)
        eventually(lambda: run.done() or held(), "dbt ended, or its job waited for input")
        if not c.until(run.done, 30) and (jobs := held()):
            waiting = c.must("status", jobs[0]["id"]).splitlines()[:2]
            c.must("cancel", jobs[0]["id"])
            return None, f"it still waits: {waiting}"
        return run.result()[0], re.findall(r"1 of 1 (?!START).*", run.result()[1])


wait_out_midnight()
with plain("a/1") as c:
    control = play("control", datetime.datetime.now(datetime.UTC))
    assert control[0] == 0, control
    code, seen = play("web", datetime.datetime.combine(ago(1), datetime.time(12), datetime.UTC))
verdict(code not in (None, 0), seen)
