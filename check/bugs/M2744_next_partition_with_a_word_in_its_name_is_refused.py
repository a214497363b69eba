"""M2744: A second country's or weekday's file is refused as a misplaced correction if its name has no digit."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    def load(table, folder, name, rows, *flags):
        (path := c.root / table / folder / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text("product,price\n" + "".join(f"p{k},{k}\n" for k in range(rows)))
        code = c.run("load", table, path.parent, *flags, site="east")[0]
        assert code is not None
        return code

    def series(table, first, second, third):
        """Only the second needs a flag, since it looks just like a copy in the wrong partition (M2356)."""
        return [load(table, *first, 200), load(table, *second, 201), load(table, *second, 201, "--append"), load(table, *third, 202)]

    control = series("control", *((f"country={country}", "prices.csv") for country in ("de", "fr", "it")))
    assert control == [0, 3, 0, 0], control
    codes = [series("prices", *((f"country={country}", f"prices_{country}.csv") for country in ("de", "fr", "it"))),
             series("stock", *((f"day=2027-01-0{4 + n}", f"stock_{day}.csv") for n, day in enumerate(("mon", "tue", "wed"))))]
    verdict(codes == [control, control], f"the loads exit with {codes}")
