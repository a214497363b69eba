"""`cancel` stops exactly the jobs that it means, and a cancelled job's output is never seen (promises 24e and 10).

The jobs `billing` and `tax` wait. The working folder has billing.sql, and also a folder billing/ with tax.sql. `braid cancel billing` must stop `billing`,
or be refused as ambiguous. The control runs it in another folder.
"""
import contextlib

from plain import plain
from trial import verdict

with plain("a/1") as c:
    c.load("a", "slow", [1], "p=0")
    c.must("declare", "slow", "--sites", "a", "--seal-by", "p")
    (c.root / "sql/billing").mkdir(parents=True)

    def play(p, folder):
        for file in "billing.sql", "billing/tax.sql":
            (c.root / "sql" / file).write_text(f"SELECT count(*) FROM slow WHERE p = {p}")
            c.must("submit", c.root / "sql" / file)
        with contextlib.chdir(folder):
            code = c.run("cancel", "billing")[0]
        c.must("seal", "slow", f"p={p}")
        return code, {name: {0: "finished", 4: "cancelled"}[c.run("wait", name)[0]] for name in ("billing", "tax")}

    meant = 0, {"billing": "cancelled", "tax": "finished"}
    assert (control := play(1, c.root)) == meant, control
    code, states = play(2, c.root / "sql")
verdict((code, states) == meant or code != 0 and "cancelled" not in states.values(), f"`cancel billing` exits with {code}, and the jobs end as {states}")
