"""Any table that can be loaded can be given a residency rule (docs/residency.md). The control has an underscore for the dot."""
from plain import plain
from trial import verdict

with plain("a/1", "b/1", "c/1") as c:

    def restrict(table):
        c.load("a", table, ["secret"])
        declared, _, error = c.run("declare", table, "--stay-in", "a,b")
        read, rows, _ = c.sql(f'SELECT k FROM "{table}"', site="c", limit=90)
        assert None not in (declared, read)
        return declared, read, rows, error

    assert restrict("crm_people")[:3] == (0, 3, []), "the control failed"
    c.must("sql", "CREATE SCHEMA mart")
    for in_a_schema in "mart.people", "public.people":
        assert c.run("declare", in_a_schema, "--stay-in", "a,b")[0] == 3, f"a rule for {in_a_schema} would guard nothing"
    if (early := c.run("declare", "crm.early", "--stay-in", "a,b"))[0] != 0:
        verdict(False, f"before the first load, declare gave {early}")
    c.load("a", "crm.early", ["secret"])
    assert [c.sql('FROM "crm.early"', site=site, limit=90)[:2] for site in "bc"] == [(0, ["secret"]), (3, [])]
    declared, read, rows, error = restrict("crm.people")
    verdict((declared, read, rows) == (0, 3, []), f"declare exited with {declared} and said {error!r}; site c then read {rows}")
