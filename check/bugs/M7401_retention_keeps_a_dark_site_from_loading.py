"""A table keeps two days. Two shippers of site c each give it their own growing folder, with all the days that they have.

The site is cut off, and a shipper loads its folder with a new file of today. The load fails with "the ledger did not answer",
since it first wants to note there that it has passed over expired files. So does every repeat, until the link is back.

The site must go on loading. It does for the control, a table whose old files all lie in one shipper's folder.
"""
import datetime

from plain import wait_out_midnight
from trial import cluster, eventually, verdict


def day(ago):
    return datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(ago)


wait_out_midnight()
with cluster("abc") as t:
    def add(table, shipper, ago):
        return t.file(f"{table}/{shipper}/day={day(ago)}/{shipper}.csv", f"k\n{shipper}{ago}\n").parent.parent

    for table, shippers in ("control", ["web1"]), ("hits", ["web1", "web2"]):
        for shipper in shippers:
            for ago in 3, 2, 1:
                folder = add(table, shipper, ago)
            t.must("c", "load", table, folder, "--loader", shipper)
        t.must("a", "retain", table, "--days", "2", "--drop-now")
    eventually(lambda: [t.rows(f"SELECT count(*) FROM {table}", site="c") for table in ("control", "hits")] == [["2"], ["4"]], "the oldest day had expired")

    t.event("cut: c, for: 10m")
    eventually(lambda: t.at("a", "nodes", "--patience", "2s")[1].count(" up ") == 2, "site c was dark")
    t.must("c", "load", "control", add("control", "web1", 0), "--loader", "web1")
    code, _, error = t.at("c", "load", "hits", add("hits", "web1", 0), "--loader", "web1", "--patience", "15s", limit=120)
verdict(code == 0, f"the dark site's load exited with {code}: {error[:160]}")
