"""No one clock expires anything early, and a wrong clock changes no answer (promises 95 and 36; docs/install.md allows a clock to be wrong by hours).

A table keeps two days before today. The clock of site b is ahead by less than a day, and so has passed midnight. Its nightly load of a growing folder
has a late file of the oldest day that is kept. Jobs must then have that file's rows, or not finish. The control is the same load at site a.
"""
import datetime
import re
import time

from plain import plain, with_clock
from restoring import answer
from trial import eventually, verdict

if (left := 86400 - time.time() % 86400) < 600:  # the true date must not change under the test
    time.sleep(left + 1)
today = datetime.datetime.now(datetime.UTC).date()
oldest = today - datetime.timedelta(2)

with plain("a/1", "b/1", "c/1") as c:
    def load(site, files):
        for day, k in files:
            (path := c.root / site / f"day={day}" / f"{k}.csv").parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"k,origin\n{k},{site}{day}\n")
        profile = c.root / f"{site}.yaml"
        profile.write_text(re.sub(r"127\.0\.0\.1:\d+", c.nodes[f"{site}/1"], profile.read_text()))
        return c.run("load", "t", c.root / site, site=site, limit=180)

    for site in "ab":
        assert load(site, [(oldest + datetime.timedelta(n), 1) for n in range(3)])[0] == 0
    c.must("retain", "t", "--days", "2")
    c.stop("b/1")
    c.start("b/1", with_clock(c, (86400 - time.time() % 86400) / 86400))
    eventually(lambda: c.run("tables", site="b")[0] == 0, "b was back")

    query = f"SELECT sum(k) FROM t WHERE day = '{oldest}'"
    assert load("a", [(oldest, 10), (today, 2)])[0] == 0
    assert answer(c, query, site="a")[1] == ["12"], "the control failed"
    loaded = load("b", [(oldest, 100), (today, 3)])
    assert loaded[0] is not None, loaded
    seen = c.answer_or_wait(query)
    verdict(seen[0] != 0 or seen[1].split()[-1] == "112", f"the load gave {loaded}; the sum should be 112, and the query gave {seen}")
