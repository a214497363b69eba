"""A file gives its values unchanged, or is refused (promise 40a).

Polars writes a column of Int128. The control writes Int64.
"""
import polars
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, kind):
        polars.DataFrame({"id": [1, 2], "n": polars.Series([2, 256], dtype=kind)}).write_parquet(path := c.root / f"{table}.parquet")
        loaded = c.run("load", table, path, limit=180)
        assert loaded[0] is not None, loaded
        return loaded[0] == 0 and c.must("sql", "--format", "csv", f"SELECT arg_max(id, n) FROM {table}").splitlines()[1:]

    control = play("control", polars.Int64)
    assert control == ["2"], control
    seen = play("scans", polars.Int128)
    verdict(seen is False or seen == control, seen)
