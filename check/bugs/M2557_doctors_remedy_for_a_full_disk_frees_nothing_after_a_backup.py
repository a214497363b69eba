"""The doctor's remedy must work (promise 42, and the rule that each refusal names a remedy that works).

A node's disk is nearly full, and a backup has been taken. The doctor advises dropping old partitions. That must free room, unless the doctor also says
that a new backup is needed. The control is that a new backup does end the warning.
"""
import re
import shutil
import subprocess

from plain import plain
from trial import duck, eventually, verdict

with plain("a/1") as c:
    def finding():
        code, out, error = c.run("doctor", "--skip-jobs", limit=180)
        assert code in (0, 1), error
        found = re.search(r"(?m)^disks +(WARNING|FAILURE).*\n.*", out)
        return " ".join(found[0].split()) if found else ""

    for day, rows in (1, 4_000_000), (2, 1):
        (folder := c.root / "in" / f"day=2024-03-0{day}").mkdir(parents=True)
        duck(f"COPY (SELECT (hash(range, {day}) >> 1)::BIGINT AS k FROM range({rows})) TO '{folder}/rows.parquet'")
    c.must("load", "scans", c.root / "in", site="a", limit=180)
    c.must("backup", c.root / "backup")
    (c.root / "other files").write_bytes(bytes(300 << 20))
    subprocess.run(["mount", "-o", f"remount,size={int(shutil.disk_usage(c.root).used / 0.96)}", c.root], check=True)
    eventually(finding, "the doctor warned of the disk")
    assert "braid drop --table" in finding()

    c.must("drop", "--table", "scans", "--partition", "day=2024-03-01", "--site", "a")
    c.until(lambda: not finding(), 20)  # keeping the files gives no sign
    seen = finding()
    c.must("backup", c.root / "backup")
    eventually(lambda: not finding(), "a new backup freed the room")
    verdict(not seen or "backup" in seen, f"after the advised drop, the doctor said {seen!r}")
