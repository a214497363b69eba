"""Finished output survives any single site's loss (promises 8, 9 and 19d). Of two sites, "if the site with the votes is lost, every output that was reported
can be fetched at the other with --unconfirmed, and `braid restore --own-copy` there starts the ledger again" (docs/ledger.md).

A table is made and confirmed. Then b's member of the ledger stalls, while b's node runs on. A replacement of the table does its work, but is rightly never
confirmed. Once the old rows have been dropped, site a is lost, and the ledger is restored at b. The table should have its old rows or its new ones. The control is the same without the
replacement.
"""
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from restoring import await_deletions, member_stalled, restore_at_second_site, stored
from trial import verdict


def play(replaced):
    with plain("a/1", "b/1") as c:
        c.must("sql", "CREATE TABLE accounts AS SELECT 1 AS n")
        c.must("policy", "--replaced", "10s")  # the default of a minute only takes longer; the answer also shows that b has every write so far
        confirmed = stored(c)
        with member_stalled(c, "b/1"):
            if replaced:
                assert c.run("submit", "CREATE OR REPLACE TABLE accounts AS SELECT 2 AS n", limit=180)[0] is not None
                await_deletions(c, confirmed)
            c.stop("a/1")

        restore_at_second_site(c)
        code, out, error = c.run("get", "accounts", "-", "--unconfirmed", "--patience", "60s", site="b", limit=240)
        assert code is not None, error
        return code == 0 and out.split()[-1] in ("1", "2"), f"after the restore `get accounts` exits with {code}: {out or error}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [False, True])
assert control[0], control
verdict(*seen)
