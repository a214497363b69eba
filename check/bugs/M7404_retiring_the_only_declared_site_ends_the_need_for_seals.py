"""A table needs seals, and its one site moves: it is drained to an heir and removed. Its loaders go on at the heir.

The removal has ended the table's declaration without a word. So a job on a day of which the heir has loaded half, and has sealed nothing, finishes with no warning.

The job must wait, as it does in the control before the move, or the heir's load or the removal must say that the table has to be declared again.
"""
import datetime

from operating import write
from plain import plain, wait_out_midnight
from trial import verdict


def day(ago):
    return datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(ago)


wait_out_midnight()
with plain("a/1", "b/1", "c/1", "d/1") as c:
    def load(site, ago, half):
        return c.run("load", "scans", write(c, f"{site}/day={day(ago)}/{half}.csv", [f"{half}{ago}"]).parent, site=site)

    def count(ago):
        return c.answer_or_wait(f"SELECT count(*) AS n FROM scans WHERE day = '{day(ago)}'", lasting=3)

    c.must("declare", "scans", "--sites", "c", "--seal-by", "day")
    assert load("c", 2, "morning")[0] == 0
    assert "has not sealed" in (control := count(2))[2], control
    assert load("c", 2, "evening")[0] == 0
    c.must("seal", "scans", f"day={day(2)}", site="c")

    said = c.run("drain", "c", "--to", "b", limit=180), c.run("remove", "c", limit=180), load("b", 1, "morning")
    assert said[0][0] == 0, said
    told = any(code != 0 or "declare" in out + error for code, out, error in said)
    code, out, warning = count(1)
verdict(told or code != 0, f"the job on half of an unsealed day counted {out.split()[-1:]}, with the warnings {warning!r}; the commands said {[each[1] for each in said]}")
