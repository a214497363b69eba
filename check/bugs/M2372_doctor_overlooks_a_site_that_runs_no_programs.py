"""One of two sites lacks `programs: true`, so programs over its rows fail. The error or the doctor should name its node. The control reads only the other site.
"""
from plain import plain
from sources import configure
from trial import eventually, verdict

with plain("a/1") as c:
    configure(c, {"a/1": "programs: true\n"})
    c.load("a", "t", [1])
    program = "submit", "t", "--mapper", "cat", "--reducer", "cat", "--wait"
    c.must(*program)
    c.add("lagos/1")
    eventually(lambda: c.sql("SELECT 1", site="lagos")[0] == 0, "the new site runs jobs")
    c.load("lagos", "t", [2])
    job = c.run(*program, limit=180)
    doctor = c.run("doctor", "--skip-jobs", limit=180)
    assert job[0] is not None and "reach" in doctor[1], (job, doctor)
verdict(job[0] == 0 or "lagos" in job[2] or "programs" in doctor[1], f"the job gave {job}, and the doctor {doctor}")
