"""Another program fills the disks of a site's three nodes. The doctor says to drop old partitions, and the operator drops most of a table.

No space comes back. The site's log cannot write, so it stops, and a node deletes a load's files only once it has asked that log.

The dropped rows' files must be deleted within two minutes, as they are if the disks are only nearly full.
"""
import os
import subprocess

from operating import write
from plain import plain
from trial import duck, verdict

SITE = "c/1", "c/2", "c/3"


def play(spared):
    with plain("a/1", "a/2", "b/1", "b/2") as c:
        disks = [c.folder(node) / "data" for node in SITE]
        try:
            for node, disk in zip(SITE, disks):
                disk.mkdir(parents=True)
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", disk], check=True)
                c.add(node)
            c.settle()
            for day in 5, 6:
                (folder := c.root / f"files/t/day=2027-01-0{day}").mkdir(parents=True)
                duck(f"COPY (SELECT range AS k, md5(range || '{day}') AS s FROM range({8 - day} * 1000000)) TO '{folder}/{day}.parquet'")
            c.must("load", "t", c.root / "files/t", site="c")
            for disk in disks:
                subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other.log", "bs=1M"], capture_output=True, check=False)  # until there is no room
                os.truncate(disk / "other.log", (disk / "other.log").stat().st_size - spared)
            c.run("load", "small", write(c, "small.csv", range(10)), "--patience", "3s", site="c", limit=20)
            c.run("doctor", "--skip-jobs")

            def stored():
                return sum(int(subprocess.run(["du", "-sb", disk / "store"], capture_output=True, text=True, check=False).stdout.split()[0]) for disk in disks) >> 20

            before = stored()
            c.must("drop", "--table", "t", "--partition", "day=2027-01-05", "--site", "c")
            c.until(lambda: stored() < before * 0.9, 120)
            return before, stored(), [line for line in c.run("doctor", "--skip-jobs")[1].splitlines() if "FAILURE" in line]
        finally:
            c.stop()
            for disk in disks:
                subprocess.run(["umount", "-l", disk], check=False)


before, after, _ = play(20 << 20)
assert after < before * 0.9, (before, after)
before, after, findings = play(0)
verdict(after < before * 0.9, f"the site stored {before} MiB before the drop, and {after} MiB afterwards; {findings}")
