"""A refusal names a remedy that works (docs/known-issues.md).

A drained site owes a file, so its removal is refused. `braid forgo` acts only at the site where it is run, so the refusal must name that site.
The control runs the command there, after which the removal succeeds.
"""
import re

from plain import plain
from trial import verdict

with plain("a/1", "b/1", "lagos/1") as c:
    c.load("lagos", "t", [1])
    (broken := c.root / "broken.parquet").write_text("not Parquet")
    assert c.run("load", "t", broken, site="lagos")[0] == 1
    c.must("drain", "lagos", "--to", "b", limit=180)
    code, _, refusal = c.run("remove", "lagos", limit=120)
    assert code == 3, refusal
    c.must("forgo", "t", site="lagos")
    c.must("remove", "lagos")
verdict(re.search("`braid forgo t` at (site )?lagos", refusal), refusal)
