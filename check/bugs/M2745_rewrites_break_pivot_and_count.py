"""M2745: The guards against DuckDB's bugs make right queries fail: PIVOT with `approx_quantile`, and `count(orders.*) AS orders ... ORDER BY
orders`."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    (path := c.root / "orders.csv").write_text("shop,kind,amount,note\n1,a,5,2027-01-05 10:00:00\n1,b,7,2027-01-06 10:00:00\n")
    c.must("load", "orders", path, "--type", "note=VARCHAR", site="east")
    counts = "SELECT s.shop, count(orders.*) AS {0} FROM (VALUES (1), (2)) s(shop) LEFT JOIN orders USING (shop) GROUP BY 1 ORDER BY {0} DESC"
    pivot = "PIVOT orders ON kind IN ('a', 'b') USING {} GROUP BY shop"
    for control in counts.format("n"), pivot.format("median(amount)"):
        c.must("sql", control)
    failed = []
    for query in (counts.format("orders"), pivot.format("approx_quantile(amount, 0.5)"), pivot.format("min(note)::TIMESTAMP"),
                  "SELECT date_diff('day', note::TIMESTAMPTZ, now()), date_diff('day', note::TIMESTAMPTZ, NULL) FROM orders"):
        code, _, error = c.run("sql", "--time-zone", "Europe/Berlin", query)
        assert code is not None
        if code:
            failed.append((query, error[:170]))
    verdict(not failed, failed)
