"""The rejected lines of a file that has no other can be read, since they say why its day is missing.

Site b's file of yesterday has only an error's text. In the control it has a sound row too.
"""
import datetime

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

with plain("a/0", "b/0") as c:
    def load(table, site, ago, lines):
        (folder := c.root / table / site / f"day={today - datetime.timedelta(ago)}").mkdir(parents=True)
        (folder / "export.csv").write_text("id,site\n" + lines)
        c.must("load", table, folder, "--on-error", "quarantine", site=site)

    def play(table, sound):
        for site, ago in ("a", 2), ("b", 2), ("a", 1):
            load(table, site, ago, f"{ago},{site}\n")
        load(table, "b", 1, sound + "ERROR: connection refused\n")
        code, out, error = c.answer_or_wait(f"SELECT count(*) FROM rejects.{table}", lasting=3)
        return error if code else out.split()[-1]

    assert (control := play("control", "1,b\n")) == "1", control
    got = play("scans", "")
verdict(got == "1", f"the table has 1 rejected line, and the query of those gives: {got}")
