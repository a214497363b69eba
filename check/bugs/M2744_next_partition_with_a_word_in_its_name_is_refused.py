"""M2744: A second country's or weekday's file is refused as a misplaced correction if its name has no digit."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    def load(table, folder, name, rows):
        (path := c.root / table / folder / name).parent.mkdir(parents=True)
        path.write_text("product,price\n" + "".join(f"p{k},{k}\n" for k in range(rows)))
        code = c.run("load", table, c.root / table, site="east")[0]
        assert code is not None
        return code

    assert [load("control", "country=de", "prices.csv", 200), load("control", "country=fr", "prices.csv", 201)] == [0, 0]
    codes = [load("prices", "country=de", "prices_de.csv", 200), load("prices", "country=fr", "prices_fr.csv", 201),
             load("stock", "day=2027-01-04", "stock_mon.csv", 200), load("stock", "day=2027-01-05", "stock_tue.csv", 201)]
    verdict(not any(codes), f"the loads exit with {codes}")
