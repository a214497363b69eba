"""Site b is cut off, and confirms 70 small loads of a table with 4,000 columns (braid takes up to 10,000). Once it is back, it tries to publish all their
records in one write, which is larger than the ledger takes. It repeats that write for ever. Its seal never arrives, so the night's job waits for good, and --replace and drops fail.

The site should publish in parts. The control is a table with 10 columns.

Loads that come within a minute are merged, so a real site has one record for each minute of its outage. To need no hour, each load here has its own --null, which keeps them apart.
"""
import datetime
import json
import random
from concurrent.futures import ThreadPoolExecutor

from plain import wait_out_midnight
from trial import cluster, eventually, verdict

wait_out_midnight()
day, widths, LOADS, ROWS = datetime.date.today() - datetime.timedelta(days=1), {"control": 10, "clicks": 4000}, 70, 60

with cluster("abc") as t:
    def link(mbps):
        for other in "ac":
            t.event(f"link: [b, {other}], mbps: {mbps}")

    def load(table, n):
        columns = range(widths[table])
        rows = [[f"prop{i}" for i in columns]] + [[str(random.randrange(10**6)) for i in columns] for row in range(ROWS)]
        path = t.file(f"{table}/{n}/day={day}/hits{n}.csv", "".join(",".join(row) + "\n" for row in rows))
        t.must("b", "load", table, path.parent, "--null", f"none{n}", limit=200)

    def state(job):
        seen = json.loads(t.must("a", "status", job, "--json"))
        return seen["job"]["state"], seen["job"]["reason"] or seen["waiting"]

    for table in widths:
        t.must("a", "declare", table, "--sites", "b", "--seal-by", "day")
        load(table, 0)
    link(0)
    for table in widths:
        load(table, 1)  # by itself, since the first load in the dark waits a moment for the ledger
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda pair: load(*pair), [(table, n) for table in widths for n in range(2, LOADS + 1)]))
    for table in widths:
        t.must("b", "seal", table, f"day={day}")
        t.must("a", "submit", "--name", f"{table}_night", f"SELECT count(*) FROM {table} WHERE day = '{day}'")
    link(500)
    eventually(lambda: state("control_night")[0] == "finished", "the control's job finishes")
    assert t.rows("FROM control_night") == [str(ROWS * (LOADS + 1))]

    def refusals():
        return [line for log in t.logs() for line in log.read_text(errors="replace").splitlines() if "table=clicks" in line and "more than the ledger can take" in line]

    eventually(lambda: state("clicks_night")[0] == "finished" or len(refusals()) >= 20, "the job finishes, or twenty tries at publishing have been refused")
    if state("clicks_night")[0] == "finished":
        verdict(t.rows("FROM clicks_night") == [str(ROWS * (LOADS + 1))], t.rows("FROM clicks_night"))
    verdict(False, f"the job is {state('clicks_night')}; dropping the table gives {t.at('a', 'drop', '--table', 'clicks')}; b's log says {refusals()[-1]}")
