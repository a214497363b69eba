"""M2751: If an attached folder's first Parquet file has no rows, a query such as `year(sold)` goes on failing after files with rows have come."""
from plain import plain
from trial import duck, verdict

with plain("east/a") as c:
    (shared := c.root / "shared").mkdir()
    c.stop()
    config = c.folder("east/a") / "node.yaml"
    config.write_text(config.read_text() + f"\nattach:\n  folders: [{shared}]\n")
    c.start("east/a")
    c.settle()

    def nights(table, first_rows):
        (top := shared / table).mkdir()
        duck(f"COPY (SELECT DATE '2026-01-01' AS sold LIMIT {first_rows}) TO '{top}/a.parquet'")
        c.must("attach", table, top, site="east")
        duck(f"COPY (SELECT DATE '2027-01-01' AS sold) TO '{top}/b.parquet'")
        tries = [c.sql(f"SELECT max(year(sold)) FROM {table}") for _ in range(2)]
        assert tries[1][0] is not None
        return tries[1][1] or tries[1][2][:120]

    assert nights("control", 1) == ["2027"]
    seen = nights("sales", 0)
    verdict(seen == ["2027"], seen)
