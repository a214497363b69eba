"""M2741: With `--date-format %Y%m%d`, a column of eight-digit ids silently becomes dates of the year 1001, or the night's load is refused."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    def load(table, first, rows):
        path = c.root / f"{table}{first}.csv"
        path.write_text("order_id,day\n" + "".join(f"{first + k},20270105\n" for k in range(rows)))
        code = c.run("load", table, path, "--date-format", "%Y%m%d", "--type", "day=DATE", site="east")[0]
        assert code is not None
        return code

    assert load("nightly", 10010001, 100) == 0
    assert c.sql("SELECT min(order_id) FROM nightly")[1] == ["10010001"]
    second_night, many = load("nightly", 10010101, 20), load("many", 48210001, 500)
    least = c.sql("SELECT min(order_id) FROM few")[1] if load("few", 10010101, 20) == 0 else "refused"
    verdict(least in (["10010101"], "refused") and second_night == many == 0,
            f"the least id is {least}; the second night exits with {second_night}, and a first load of 500 ids with {many}")
