"""A name gives the output of its newest job, or an error if that job has not finished (promise 13).

An older job of the name waits for a seal, and a newer one fails. When the older job finishes at last, the name must still be refused,
also if the failure is by then older than the policy's `history`.
"""

from plain import plain
from trial import verdict

BROKEN = "SELECT sum(('x' || k)::INT) FROM other"

with plain("a/1") as c:
    c.load("a", "other", [1])
    c.load("a", "t", [1, 2, 3], "day=2027-01-04")
    c.must("declare", "t", "--sites", "a", "--seal-by", "day")

    def name_after(name, day, meanwhile):
        older = c.must("submit", "--name", name, f"SELECT 'older' AS job, count(*) FROM t WHERE day = '{day}'").split()[1]
        assert c.run("submit", "--wait", "--name", name, BROKEN)[0] == 1
        meanwhile()
        c.must("seal", "t", f"day={day}")
        c.run("wait", older)
        return c.run("get", name, "-")

    def pass_history():
        c.must("policy", "--history", "5s")
        c.pass_history()

    assert name_after("control", "2027-01-04", lambda: None)[0] == 3
    code, rows, error = name_after("total", "2027-01-05", pass_history)
    verdict(code != 0, f"get exits with {code}, and gives {rows.split()[1:]} {error}")
