"""M2748: After a drop of a partition or a load, a column can lose its type, so that queries of the rows that stay fail."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    def after_drop(table, refunded):
        for shop, row in (1, f"1,{refunded}"), (2, "2,2027-01-05"):
            (path := c.root / table / f"shop={shop}" / "a.csv").parent.mkdir(parents=True)
            path.write_text(f"k,refunded\n{row}\n")
            c.must("load", table, c.root / table, site="east")
        query = f"SELECT year(refunded), count(*) FROM {table} WHERE shop = 1 GROUP BY 1"
        c.must("sql", query)
        c.must("drop", "--table", table, "--partition", "shop=2")
        code, _, error = c.sql(query)
        assert code is not None
        return code, error[:120]

    assert after_drop("control", "2027-01-04")[0] == 0
    seen = after_drop("sales", "")
    verdict(seen[0] == 0, seen)
