"""A job waits for a dark site. Meanwhile a load fails at another site, and the ledger has that. The job finishes without its rows, and without a warning."""
import json

from plain import plain
from trial import verdict

FIRST, DAY = "day=2026-01-01", "day=2026-01-02"

with plain("a/0", "b/0", "c/0") as c:
    # The only difference is that site c has yet to load the day of the table `control`.
    for table in "control", "scans":
        for n, site in enumerate("abc"):
            c.load(site, table, [n], FIRST)
            if (table, site) != ("control", "c"):
                c.load(site, table, [10 + n], DAY)
    c.stop("c/0")

    def status(table):
        return " ".join(c.run("status", f"of_{table}", site="a")[1:])

    def state(table):
        return json.loads(c.must("status", f"of_{table}", "--json", site="a"))["job"]["state"]

    for table, sign in ("control", "has not loaded"), ("scans", "site c has yet to say"):
        c.must("submit", "--name", f"of_{table}", "--request-id", table, f"SELECT count(*) FROM {table} WHERE day = '2026-01-02'", site="a")
        assert c.until(lambda table=table, sign=sign: sign in status(table)), status(table)
        bad = c.root / table / DAY / "evening.csv"
        bad.parent.mkdir(parents=True)
        bad.write_text("k\n20\n21,22,23\n")
        code, _, error = c.run("load", table, bad.parent, site="a")
        assert code == 1 and "jobs that may read them wait" in error, (code, error)
        assert state(table) == "waiting"

    c.start("c/0")
    c.load("c", "control", [12], DAY)

    def is_held(table):
        assert c.until(lambda: "evening.csv" in status(table) or state(table) == "finished", 90), status(table)
        return state(table) != "finished"

    held = is_held("scans")
    assert is_held("control")
    verdict(held, c.run("get", "of_scans", "-", site="a"))
