"""Night 1 of a running total fails, and night 2 replaces the output of another job of its folder. Night 1 is then repeated."""
from trial import cluster, verdict

with cluster("ab", disk="1g") as c:
    c.file("night/aside.sql", "SELECT $v AS v")
    night = c.file("night/total.sql", "SELECT sum(v) AS v FROM (FROM total UNION ALL SELECT $v FROM gate WHERE open OR error('shut'))").parent
    c.must("a", "load", "gate", c.file("gate/0.csv", "open\nfalse\n").parent)
    c.must("a", "submit", "--wait", "--name", "total", "SELECT 0 AS v")

    def run(v):
        return c.at("a", "submit", night, "--param", f"v={v}", "--request-id", v, "--retry")

    assert [run(1)[0], run(10)[0]] == [1, 3]
    c.must("a", "load", "gate", c.file("gate/0.csv", "open\ntrue\n").parent, "--replace")
    code, out, _ = run(1)
    assert run(10)[0] == 0 and c.rows("FROM total") == ["11"]
    verdict(code == 0, f"the repeat mended the total, and gave {code}: {out}")
