"""The only machine of a cluster restarts with its clock two days ahead. A job should not take that for the time.
"""
import time

from plain import plain, with_clock
from trial import eventually, verdict

with plain("a/1") as c:
    query = f"SELECT round((epoch(now()) - {time.time()}) / 86400)::INT AS days_ahead"
    assert c.sql(query, limit=180)[1] == ["0"]
    c.stop()
    c.start("a/1", with_clock(c, 2))
    eventually(lambda: c.run("tables")[0] == 0, "the node is back")
    got = c.answer_or_wait(query)
verdict(got[0] != 0 or got[1].split()[-1] == "0", got)
