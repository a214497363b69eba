"""A job waits for the same user's earlier submissions, if they write what it uses.

A folder's INSERT waits for a day's rows. A query then reads that day of the table: as a single file in the trial, and in a folder in the control.
"""
import datetime
import json

from plain import plain
from trial import eventually, verdict

today = datetime.datetime.now(datetime.UTC).date()

def day(n):
    return today - datetime.timedelta(10 - n)


with plain("a/0") as c:
    def submit(folder, file, sql, alone=False):
        (c.root / folder).mkdir()
        (c.root / folder / file).write_text(sql)
        return json.loads(c.must("submit", c.root / folder / (file if alone else ""), "--param", f"day={day(1)}", "--wait=false", "--json"))["id"]

    def has_decided(job):
        status = json.loads(c.must("status", "--json", job))
        return status["job"]["state"] == "finished" or status["job"]["state"] == "waiting" and insert in status["waiting"]

    c.load("a", "scans", [0], f"day={day(0)}")
    c.must("sql", "CREATE TABLE daily (n BIGINT, day DATE) PARTITIONED BY (day)")
    insert = submit("night", "daily_rows.sql", "INSERT OVERWRITE daily PARTITION (day = $day) SELECT count(*) FROM scans WHERE day = $day")
    query = "SELECT coalesce(sum(n), 0) AS n FROM daily WHERE day = $day"
    control, report = submit("marts", "control.sql", query), submit("reports", "report.sql", query, alone=True)
    eventually(lambda: has_decided(report), "the query had finished, or waited for the INSERT")
    c.load("a", "scans", range(1, 6), f"day={day(1)}")
    for job in control, report:
        c.must("wait", job, limit=180)
    assert c.sql("FROM control")[1] == ["5"]
    answer = c.sql("FROM report")
verdict(answer[1] == ["5"], f"the day has 5 rows, and the report gave {answer}")
