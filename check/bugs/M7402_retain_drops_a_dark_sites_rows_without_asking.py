"""Site c is cut off, and confirms a load of a day that is a month old. An administrator elsewhere runs `braid retain --days 7`, without `--drop-now`.

The command succeeds and gives no warning, since it sees no row that would expire. When the site returns, its rows are deleted for good.

"If rows would expire at once, the command does nothing until you add --drop-now", as it does for the control, whose old day was loaded before the cut.
It must refuse or name the site, or else the rows must stay.
"""
import datetime
import time

from plain import wait_out_midnight
from trial import cluster, eventually, verdict


def day(ago):
    return datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(ago)


wait_out_midnight()
with cluster("abc") as t:
    def load(table, ago):
        t.must("c", "load", table, t.file(f"{table}/day={day(ago)}/rows.csv", f"k\n{ago}\n").parent)

    def nodes_up():
        return t.at("a", "nodes", "--patience", "2s")[1].count(" up ")

    def rows(table):
        return t.rows(f"SELECT k FROM {table} ORDER BY k")

    for table in "control", "hits", "marker":
        load(table, 1)
        t.must("a", "declare", table, "--irregular")
    load("control", 30)
    load("marker", 30)
    assert rows("control") == ["1", "30"]

    t.event("cut: c, for: 30s")
    began = time.time()
    eventually(lambda: nodes_up() == 2, "site c was dark")
    load("hits", 30)
    assert t.at("a", "retain", "control", "--days", "7")[0] == 3
    code, out, error = t.at("a", "retain", "hits", "--days", "7")
    assert time.time() - began < 30, "the cut ended too soon"

    eventually(lambda: nodes_up() == 3 and rows("hits"), "site c was back")
    t.must("a", "tables", "hits")
    t.must("a", "retain", "marker", "--days", "7", "--drop-now")
    eventually(lambda: rows("marker") == ["1"], "a later policy had taken effect")
    end = time.time() + 10
    while (found := rows("hits")) != ["1"] and time.time() < end:
        time.sleep(0.5)
verdict(code != 0 or "site c" in out + error or found == ["1", "30"], f"retain exited with {code} and said {out + error!r}; of the rows 1 and 30 the table now has {found}")
