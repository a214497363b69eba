"""A job waits for a site whose file of the day has no rows, since failed exports leave such files.

Site b's file has a header in the control, and a header and one bad line in the trial.
"""
import datetime

from plain import plain
from trial import verdict

today = datetime.datetime.now(datetime.UTC).date()

with plain("a/0", "b/0") as c:
    def load(table, site, ago, lines):
        (folder := c.root / table / site / f"day={today - datetime.timedelta(ago)}").mkdir(parents=True)
        (folder / "export.csv").write_text("id,site\n" + lines)
        return c.run("load", table, folder, "--on-error", "quarantine", site=site)[0]

    def play(table, lines):
        for site, ago in ("a", 2), ("b", 2), ("a", 1):
            assert load(table, site, ago, f"{ago},{site}\n") == 0
        assert load(table, "b", 1, lines) is not None
        return c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE day = '{today - datetime.timedelta(1)}'", lasting=3)

    control = play("control", "")
    assert control[0] == 1 and "site b has not loaded" in control[2], control
    answer = play("scans", "ERROR: connection refused\n")
verdict(answer[0] == 1 and "site b" in answer[2], f"site b has no row of that day, and the job gave {answer}")
