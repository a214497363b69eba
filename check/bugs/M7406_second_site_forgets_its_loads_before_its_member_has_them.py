"""Of two sites, a has the votes. The ledger's member at b lags for a minute and a half, and b confirms three loads meanwhile. Then a is lost for good.

The operator restores b's own copy, as docs/ledger.md says. Site b has lost no disk, but its three loads are gone, and no job waits or warns.
It had published them at a, and trimmed them from its own log, though no member outside a had them.

The rows must be there, or jobs must wait for them. So it is in the control, where a is lost before the trim.
"""
import time

from operating import write
from plain import plain
from restoring import member_stalled, restore_at_second_site
from trial import eventually, verdict


def play(lag_s):
    with plain("a/1", "b/1") as c:
        c.must("load", "t", write(c, "0.csv", [0]), site="b")
        with member_stalled(c, "b/1"):
            for k in 1, 2, 3:
                c.must("load", "t", write(c, f"{k}.csv", [k]), site="b")
            c.must("tables", "t", site="b")
            time.sleep(lag_s)  # A log keeps what it has published for 60 to 70 s, and gives no sign of the trim.
            c.stop("a/1")
        restore_at_second_site(c)
        eventually(lambda: c.run("remove", "a", "--force", site="b")[0] == 0, "the lost site was removed")
        (c.root / "admin.yaml").write_text((c.root / "b.yaml").read_text())
        return c.answer_or_wait("SELECT 'keys:' || string_agg(k::VARCHAR, '+' ORDER BY k) || ';' FROM t", lasting=3)


def is_right(code, out, _):
    return code != 0 or "keys:0+1+2+3;" in out


assert is_right(*(seen := play(0))), seen
seen = play(100)
verdict(is_right(*seen), f"b confirmed 0 to 3, and the job gave {seen[1].split()[-1:]} with the warnings {seen[2]!r}")
