"""A partition that came from two folders needs two to replace it (docs/reloading.md, promise 17a).

Two batches of a day are written to folders of their own, and each is loaded through the link `latest`. The second is written again,
and given to --replace through that link. The first batch must stay. The control names the folders themselves.
"""
import shutil

from plain import plain
from trial import duck, verdict

DAY = "day=2027-01-04"

with plain("a/1") as c:
    def play(table, linked):
        def write(batch, run):
            folder, latest = c.root / table / f"batch{batch}", c.root / table / "latest"
            shutil.rmtree(folder, ignore_errors=True)
            (folder / DAY).mkdir(parents=True)
            duck(f"COPY (SELECT {batch} * 1000 + range AS k FROM range(100)) TO '{folder / DAY}/part-00000-{run}.parquet'")
            latest.unlink(missing_ok=True)
            latest.symlink_to(folder)
            return (latest if linked else folder) / DAY

        c.must("load", table, write(1, "3f9a"))
        c.must("load", table, write(2, "c07e"))
        code, out, error = c.run("load", table, "--replace", write(2, "81bd"), limit=180)
        assert code is not None
        return c.must("sql", "--allow-partial", "--format", "csv", f"SELECT count(*) FROM {table}").split()[1], code, out or error

    assert play("control", False)[0] == "200"
    seen = play("scans", True)
    verdict(seen[0] == "200", seen)
