"""A load fails at one site, and another site then loads the same file. The repeat is refused, and should leave nothing owed, as a refused first try does."""
from plain import plain
from trial import verdict

DAY = "day=2027-01-04"

with plain("a/1", "b/1") as c:
    for site in "ab":
        (c.root / site / DAY).mkdir(parents=True)
        (c.root / site / DAY / "common.csv").write_text("k\n" + "".join(f"row{i}\n" for i in range(100)))
    c.load("a", "t", ["own"], DAY)
    assert c.run("load", "--type", "k=BIGINT", "t", c.root / "a", site="a")[0]
    owed = c.run("seal", "t", DAY, site="a")
    assert "load them first" in owed[2], owed
    c.must("load", "t", c.root / "b", site="b")
    refused = c.run("load", "t", c.root / "a", site="a")
    assert "has the same bytes" in refused[2], refused
    code, _, error = c.run("seal", "t", DAY, site="a", limit=180)
    assert code is not None
    assert code or c.sql("SELECT count(*) FROM t", limit=180)[1] == ["101"]
verdict(code == 0, error or "the day is sealed")
