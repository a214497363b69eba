"""A mapper's awk fails halfway under `find -exec`. The job should fail, as it does in the control, where the shell starts awk.
"""
from plain import plain
from sources import configure
from trial import verdict

AWK = "awk 'NR == 3 {exit 3} {print}'"

with plain("a/1") as c:
    configure(c, {"a/1": "programs: true\n"})
    c.load("a", "t", [1, 2, 3, 4])

    def run(name, command):
        return c.run("submit", "t", "--name", name, "--mapper", f"cat > rows; {command}", "--reducer", "cat", "--wait", limit=180)

    control = run("control", f"{AWK} rows")
    assert control[0] == 1 and "status 3" in control[1] + control[2], control
    got = run("found", f"find rows -exec {AWK} {{}} ';'")
    assert got[0] is not None, got
    verdict(got[0] != 0, f"of 4 rows, the output has {c.sql('SELECT count(*) FROM found')}")
