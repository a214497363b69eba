"""A folder was moved once, and its script has kept --skip-loaded. One night's new file is cut short. Days that the table has in full must not stay owed.

window: the same command is repeated, after the oldest day has been cleared out of the folder.
day: the new day's folder alone is loaded. A seal is refused just while its partition is owed.
"""
import gzip, shutil, time
from plain import plain
from trial import verdict

with plain("a/0", "b/0", "c/0") as c:
    old, day = (time.strftime("day=%Y-%m-%d", time.gmtime(time.time() - days * 86400)) for days in (2, 1))
    seen = {}
    for table in "window", "day":
        ((folder := c.root / table) / old).mkdir(parents=True)
        (folder / old / "a.csv").write_text("k\n1\n")
        c.must("load", table, folder, site="b")
        folder = folder.rename(c.root / f"{table}.moved")
        c.must("load", table, folder, "--skip-loaded", site="b")
        (folder / day).mkdir()
        (folder / day / "a.csv.gz").write_bytes(gzip.compress(b"k\n10\n")[:-6])
        assert c.run("load", table, folder, "--skip-loaded", site="b")[0] == 1
        (folder / day / "a.csv.gz").write_bytes(gzip.compress(b"k\n10\n"))
        if table == "window":
            shutil.rmtree(folder / old)
        c.must("load", table, folder if table == "window" else folder / day, "--skip-loaded", site="b")
        seen[table] = c.run("seal", table, old, site="b")[0]
    verdict(not any(seen.values()), seen)
