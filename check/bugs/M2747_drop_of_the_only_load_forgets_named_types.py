"""M2747: `braid drop --load` of a table's only load forgets the types that `--type` named, so the next load reads money and codes as DOUBLE."""
import json

from plain import plain
from trial import verdict

with plain("east/a") as c:
    def nights(table, drops):
        (first := c.root / f"{table}1.csv").write_text("amount,version\n0.00,1.10\n")
        c.must("load", table, first, "--type", "amount=DECIMAL(9,2)", "--type", "version=VARCHAR", site="east")
        if drops:
            c.must("drop", "--table", table, "--load", json.loads(c.must("loads", table, "--json"))["id"])
        (second := c.root / f"{table}2.csv").write_text("amount,version\n0.10,1.10\n0.20,1.1\n")
        c.must("load", table, second, site="east")
        return c.must("sql", "--format", "csv", f"SELECT sum(amount), count(DISTINCT version) FROM {table}").splitlines()[1]

    assert nights("control", False) == "0.30,2"
    seen = nights("sales", True)
    verdict(seen == "0.30,2", f"the sum and the count of versions are {seen}")
