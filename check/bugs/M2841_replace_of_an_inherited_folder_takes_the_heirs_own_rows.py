"""An heir "refuses changed versions" of inherited files (docs/reloading.md), and a job has each site's rows once.

Sites b and d each load a Spark folder of their own. Site d is retired to b. Spark writes d's folder again with
corrected values, and it is loaded at b with --replace. The control does that to b's own folder.
"""
from plain import plain
from trial import duck, verdict

with plain("a/1", "b/1", "c/1", "d/1") as c:

    def write(table, depot, kg):
        (day := c.root / table / depot / "day=2024-01-04").mkdir(parents=True, exist_ok=True)
        for old in day.iterdir():
            old.unlink()
        rows = f"SELECT '{depot}' AS depot, range AS k, {kg} AS kg FROM range(1000)"
        duck(f"COPY ({rows}) TO '{day}/part-00000-{depot}{kg}.snappy.parquet'")
        return day

    def correct(table, depot):
        code, out, error = c.run("load", table, "--replace", write(table, depot, 2), site="b", limit=100)
        assert code in (0, 3), error
        query = f"SELECT depot, count(*) FROM {table} GROUP BY 1 ORDER BY 1"
        return code, c.must("sql", "--allow-partial", "--format", "csv", query).splitlines()[1:], out + error

    for table in "control", "scans":
        for site in "bd":
            c.must("load", table, write(table, site, 1), site=site)
    c.must("drain", "d", "--to", "b", limit=180)
    c.must("remove", "d")
    assert correct("control", "b")[:2] == (0, ["b,1000", "d,1000"]), "the control failed"
    seen = correct("scans", "d")
    verdict(seen[1] == ["b,1000", "d,1000"], f"the correction of d's folder, and each depot's rows then: {seen}")
