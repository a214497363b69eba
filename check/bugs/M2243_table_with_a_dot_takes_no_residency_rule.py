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
    declared, read, rows, error = restrict("crm.people")
    verdict((declared, read, rows) == (0, 3, []), f"declare exited with {declared} and said {error!r}; site c then read {rows}")
