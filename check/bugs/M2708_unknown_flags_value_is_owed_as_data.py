"""The wait for a failed load ends when its files are loaded (docs/waiting.md).

A load mistypes --profile, and is repeated with the right flag. In the control, the mistyped flag has an equals sign.
"""
import datetime
import re

from plain import LACKS_INPUT, plain
from trial import verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def ago(days):
    return TODAY - datetime.timedelta(days)


def export(partitions):
    """A new folder with one row in each partition."""
    root = c.root / f"export{next(c.serial)}"
    for partition in partitions:
        (root / partition).mkdir(parents=True)
        (root / partition / "rows.csv").write_text(f"k\n{next(c.serial)}\n")
    return root


def count(table, where="true"):
    """The number of rows, or None if the job waits; and its warnings, or why it waits."""
    code, out, error = c.answer_or_wait(f"SELECT 'n' || count(*) AS c FROM {table} WHERE {where}", lasting=3)
    assert code == 0 or LACKS_INPUT.search(error), error
    return None if code else int(re.search(r"n(\d+)", out)[1]), error


with plain("a/1") as c:
    profile = c.root / "a.yaml"

    def play(table, *mistyped):
        c.must("load", table, export([f"day={ago(2)}"]), site="a")
        night = export([f"day={ago(1)}"])
        assert c.run("load", table, night, *mistyped, site="a")[0] == 2
        repeat = c.must("load", table, night, "--profile", profile, site="a")
        return *count(table, f"day = '{ago(1)}'"), repeat

    control = play("control", f"--profil={profile}")
    assert control[0] == 1, control
    seen = play("scans", "--profil", profile)
    verdict(seen[0] == 1, seen)
