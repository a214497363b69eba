"""A job is never reported finished while an input site's data is missing (promise 2).

Site b has skipped a night that retention has passed, though its later due dates would have kept most of its rows.
"""
import datetime
import time

from trial import cluster, verdict

today = datetime.datetime.now(datetime.UTC).date()
skipped, count = f"made={today - datetime.timedelta(7)}", "SELECT count(*) FROM {} WHERE k LIKE 'b-7-%'"
layouts = {"loaded": "due={1}/made={0}", "sealed": "made={0}/until={1}", "sound": "due={1}/made={0}"}


def night(t, table, site, ago):
    made = today - datetime.timedelta(ago)
    for ahead in range({"a": 2, "b": 6}[site]):
        t.file(f"{site}/{table}/{layouts[table].format(made, made + datetime.timedelta(ahead))}/rows.csv", f"k\n{site}-{ago}-{ahead}\n")


with cluster() as t:
    for table in layouts:
        for site in "ab":
            for ago in range(1, 13):
                if (site, ago) != ("b", 7) or table == "sound":
                    night(t, table, site, ago)
            t.must(site, "load", table, t.root / "files" / site / table)
        t.at("a", "declare", table, "--date", "made")
        t.must("a", "retain", table, "--days", "4", "--drop-now")
    for table in layouts:
        deadline = time.monotonic() + 150
        while "expired" not in t.must("a", "tables", table).lower():
            assert time.monotonic() < deadline, t.must("a", "tables", table)
            time.sleep(1)
    for table in ("loaded", "sealed"):
        code, out, error = t.at("a", "sql", "--deadline", "5s", count.format(table))
        if code == 0 or skipped not in error:
            verdict(False, out + error)
    night(t, "loaded", "b", 7)
    t.must("b", "load", "loaded", t.root / "files/b/loaded")
    t.must("b", "seal", "sealed", skipped)
    seen = [t.rows(count.format(table)) for table in layouts]
    verdict(seen == [["3"], ["0"], ["3"]], (seen, error))
