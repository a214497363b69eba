"""A new attached file is refused as a copy if its partition has its bytes, or about half of its rows (docs/attaching.md).

A log is copied over a backup that had only a header, and then gains five rows. In the control the backup did not exist before.
"""
import shutil

from plain import plain
from trial import verdict

with plain("a/1") as c:
    (c.root / "share").mkdir()
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write(f"\nattach:\n  folders: [{c.root}/share]\n")
    c.stop()
    c.start("a/1")
    c.settle()

    def count_after_a_copy(table, gained, was_empty=False):
        log = c.root / "share" / table / "day=2024-03-01" / "scans.csv"
        log.parent.mkdir(parents=True)
        log.write_text("k\n" + "".join(f"{k}\n" for k in range(100)))
        if was_empty:
            log.with_name("scans-backup.csv").write_text("k\n")
        c.must("attach", table, log.parents[1])
        assert c.sql(f"SELECT count(k) FROM {table}", limit=180)[1] == ["100"]
        shutil.copy(log, log.with_name("scans-backup.csv"))
        if gained:
            with open(log, "a") as rows:
                rows.writelines(f"{100 + k}\n" for k in range(gained))
        code, rows, error = c.sql(f"SELECT count(k), count(DISTINCT k) FROM {table}", limit=180)
        assert code is not None, error
        return code == 1 and "scans-backup.csv" in error, f"the job exited with {code}, gave {rows} for all and distinct rows, and said {error!r}"

    control = count_after_a_copy("control", 5)
    assert control[0], control
    verdict(*count_after_a_copy("scans", 5, was_empty=True))
