"""M2749: Beside `count(orders.*)`, `json_group_array(orders) AS orders` gives each row an extra key `braid_row_of_orders`."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    (path := c.root / "orders.csv").write_text("shop,amount\n1,5\n")
    c.must("load", "orders", path, site="east")
    query = "SELECT count({}) AS n, json_group_array(orders) AS orders FROM (VALUES (1)) s(shop) JOIN orders USING (shop)"
    control, seen = (c.must("sql", "--format", "jsonl", query.format(rows)) for rows in ("*", "orders.*"))
    assert "amount" in control and "braid" not in control
    verdict(seen == control, seen)
