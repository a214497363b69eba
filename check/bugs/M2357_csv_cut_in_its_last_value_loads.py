"""A CSV file that is cut inside its last value should be refused. The control is cut before that value.
"""
from plain import plain
from trial import verdict

WHOLE = "id,cents\n1,100\n2,2500\n"

with plain("a/1") as c:

    def load(table, cut):
        (file := c.root / f"{table}.csv").write_text(WHOLE.removesuffix(cut))
        code, _, error = c.run("load", table, file, limit=180)
        assert code is not None, error
        return code

    assert load("control", ",2500\n") == 1
    verdict(load("t", "00\n") != 0, f"the whole file has 2600 cents, and a job gave {c.sql('SELECT sum(cents) FROM t')}")
