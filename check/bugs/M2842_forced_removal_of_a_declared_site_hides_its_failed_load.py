"""After `remove SITE --force`, "jobs warn of its failed loads until you run `braid forgo`" (docs/maintenance.md).

Site d hands its rows to b, refuses a late file since it is draining, and is switched off. The refusal of a plain
removal advises --force. The control is a table without declared sites, on which jobs are then warned.
"""
from plain import plain
from trial import eventually, verdict

DAY, TABLES = "day=2024-01-04", ("control", "declared", "sealed")

with plain("a/1", "b/1", "c/1", "d/1") as c:
    for table in TABLES:
        c.load("a", table, [1], DAY)
        c.load("d", table, [10], DAY)
    c.must("declare", "declared", "--sites", "a,d")
    c.must("declare", "sealed", "--sites", "a,d", "--seal-by", "day")
    c.must("seal", "sealed", DAY, site="a")
    c.must("drain", "d", "--to", "b", limit=180)

    (late := c.root / "late" / DAY).mkdir(parents=True)
    (late / "evening.csv").write_text("k\n100\n")
    for table in TABLES:
        assert c.run("load", table, late, site="d")[0] == 3
        query = ("sql", "--allow-partial", f"SELECT sum(k) FROM {table}")
        eventually(lambda query=query: "is partial: site d" in c.run(*query)[2], "the failed load held jobs")
    c.stop("d/1")
    eventually(lambda: "switched off, use --force" in c.run("remove", "d")[2], "the refusal advised --force")
    eventually(lambda: c.run("remove", "d", "--force")[0] == 0, "d was removed")

    seen = {table: c.sql(f"SELECT sum(k) FROM {table}", limit=100) for table in TABLES}
    assert all(answer[:2] == (0, ["11"]) for answer in seen.values()), seen
    assert "may lack rows" in seen.pop("control")[2], "the control failed"
    verdict(all("may lack rows" in answer[2] for answer in seen.values()), f"the exit codes, sums and warnings: {seen}")
