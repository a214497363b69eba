"""A new attached file is refused as a copy if its partition has its bytes, or about half of its rows (docs/attaching.md).

A log is copied, and then gains five rows before a job lists its folder. In the control it gains none.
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

    def count_after_a_copy(table, gained):
        log = c.root / "share" / table / "day=2024-03-01" / "scans.csv"
        log.parent.mkdir(parents=True)
        log.write_text("k\n" + "".join(f"{k}\n" for k in range(100)))
        c.must("attach", table, log.parents[1])
        assert c.sql(f"SELECT count(k) FROM {table}")[1] == ["100"]
        shutil.copy(log, log.with_name("scans-backup.csv"))
        for k in gained:
            with open(log, "a") as rows:
                rows.write(f"{k}\n")
        answer = c.sql(f"SELECT count(k), count(DISTINCT k) FROM {table}", limit=90)
        assert answer[0] is not None, answer
        return answer

    code, _, error = count_after_a_copy("control", [])
    assert code == 1 and "scans-backup.csv" in error, (code, error)
    code, rows, error = count_after_a_copy("scans", range(100, 105))
    verdict(code == 1 and "scans-backup.csv" in error, f"the job exited with {code}, gave {rows} for all and distinct rows, and said {error!r}")
