"""After `braid drop --table`, the command that it prints must bring back the table's declaration.

A table without partitions has a watermark. It is dropped and loaded again, as one must to change a column's type. The printed `braid declare` names only the sites.
A job for yesterday then finishes, with no warning, while site b has delivered only half of the day. The control declares the table again as it was.
"""
import re
import shlex

from nightly import TODAY, ago
from plain import plain, wait_out_midnight
from trial import verdict


def deliver(table, site, hours):
    (path := c.root / f"{next(c.serial)}.csv").write_text("site,ts\n" + "".join(f"{site},{ago(1)}T{hour:02}:30:00Z\n" for hour in hours))
    c.must("load", table, path, site=site)


def play(table, as_printed):
    declaration = ["declare", table, "--sites", "a,b", "--watermark", "ts", "--lateness", "15m"]
    deliver(table, "a", range(24))
    c.must(*declaration)
    code, out, error = c.run("drop", "--table", table)
    assert code == 0, error
    for command in map(shlex.split, re.findall(r"`braid (declare [^`]*)`", out + error)) if as_printed else [declaration]:
        c.must(*command)
    deliver(table, "a", range(24))
    deliver(table, "b", range(12))
    code, out, why = c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE ts < '{TODAY}'", lasting=3)
    return code != 0, (error, out.split()[-1:], why)


wait_out_midnight()
with plain("a/1", "b/1") as c:
    control = play("control", as_printed=False)
    assert control[0], control
    right, seen = play("web", as_printed=True)
verdict(right, seen)
