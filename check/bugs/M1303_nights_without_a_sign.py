"""A running total reads a staging table that is replaced each night, so all its nights have the same SQL and no parameter.

Night 1 is submitted under two request ids, and the command of night 2 never runs.
"""
from trial import cluster, verdict

SQL = "SELECT sum(v) AS v FROM (FROM total UNION ALL FROM staging)"

with cluster("ab", disk="1g") as c:
    c.must("a", "submit", "--wait", "--name", "total", "SELECT 0 AS v")
    codes = []
    for v, ids in ((1, ["1", "1b"]), (10, []), (100, ["3"])):
        c.must("a", "load", "staging", c.file("staging/0.csv", f"v\n{v}\n").parent, *["--replace"] * (v > 1))
        codes += [c.at("a", "submit", "--wait", "--name", "total", "--request-id", request, SQL)[0] for request in ids]
    total = c.rows("FROM total")
    verdict(any(codes) or total == ["111"], f"the commands gave {codes}, and the total is {total}")
