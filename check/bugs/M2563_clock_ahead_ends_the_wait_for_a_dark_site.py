"""No output is copied while its site has been dark for less than `dark-site` (promise 39b), and a clock may be wrong by hours (docs/install.md).

One of an output's two sites goes dark. The other restarts with its clock six hours ahead, and must still wait for four hours.
In the control it restarts with a right clock.
"""
import re
from concurrent.futures import ThreadPoolExecutor

from plain import plain, with_clock
from restoring import stored
from trial import eventually, verdict


def play(hours):
    with plain("a/1", "b/1", "c/1") as c:
        def holders():
            return sorted({path.relative_to(c.root).parts[0][0] for path in stored(c, "job-")})

        c.must("submit", "--wait", "--name", "rollup", "SELECT 1")
        eventually(lambda: len(holders()) == 2, "the job's spare copy had gone")  # a part that is rerouted leaves one at a third site
        stays, dark = holders()
        c.stop(f"{dark}/1")
        # The status counts from four hours even before there is a record.
        eventually(lambda: re.search(r"3h59m[0-4]?\ds|3h5[0-8]m", c.run("status", "rollup", site=stays)[1]), "the absence was recorded")
        c.stop(f"{stays}/1")
        c.start(f"{stays}/1", with_clock(c, hours / 24))
        eventually(lambda: c.run("policy", "--history", "700h", site=stays)[0] == 0, "the ledger took a write again")
        c.until(lambda: len(holders()) == 3, 300 if hours else 60)  # waiting gives no sign, and a slow copy must not pass for it
        return holders()


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [0, 6])
assert len(control) == 2, control
verdict(len(seen) == 2, f"within minutes of a site going dark, the output was at {seen}")
