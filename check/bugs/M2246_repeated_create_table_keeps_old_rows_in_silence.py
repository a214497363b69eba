"""A repeated request warns if its tables have changed since it finished (docs/scheduling.md). The control repeats it with `braid submit`."""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    request = "--request-id", "night", "CREATE OR REPLACE TABLE total AS SELECT sum(k) AS n FROM scans"
    c.load("a", "scans", [1])
    c.must("sql", *request)
    c.load("a", "scans", [20])
    code, _, warning = c.run("submit", "--wait", *request)
    assert code == 0 and "scans has changed" in warning, "the control failed"
    code, said, warning = c.run("sql", *request)
    assert code is not None, warning
    verdict("scans" in warning, f"`braid sql` exited with {code}, said {said!r} and warned {warning!r}; the table has {c.sql('FROM total')[1]}")
