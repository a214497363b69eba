"""A filter on a column's bounds excludes expired rows (docs/reloading.md), even once the loader's folder has lost its oldest day.

Every file that the last load skips had been loaded, and has expired. The control's folder keeps all its days.
"""
import datetime
import shutil

from plain import plain
from trial import eventually, verdict

TODAY = datetime.datetime.now(datetime.UTC).date()


def day(ago: int) -> str:
    return str(TODAY - datetime.timedelta(ago))


with plain("a/0") as c:
    def warnings(table: str, pruned: bool) -> str:
        folder, query = c.root / table, f"SELECT count(*) FROM {table} WHERE ts >= '{day(1)}'"
        for ago in range(9, 0, -1):
            (folder / f"day={day(ago)}").mkdir(parents=True)
            (folder / f"day={day(ago)}/rows.csv").write_text(f"k,ts\n{ago},{day(ago)} 10:00:00\n")
            c.must("load", table, folder)
        c.must("retain", table, "--days", 5, "--drop-now")
        eventually(lambda: "expired" in c.sql(f"SELECT count(*) FROM {table}", limit=180)[2], "the old days expired")
        assert "expired" not in c.sql(query, limit=180)[2]
        if pruned:
            shutil.rmtree(folder / f"day={day(9)}")
        c.must("load", table, folder)
        code, rows, error = c.sql(query, limit=180)
        assert (code, rows) == (0, ["1"]), error
        return error

    assert "expired" not in warnings("control", False)
    seen = warnings("scans", True)
verdict("expired" not in seen, seen)
