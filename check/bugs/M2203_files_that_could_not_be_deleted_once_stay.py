"""A table is dropped during the few seconds for which a node's disk is read-only. Its files stay on that disk afterwards."""
import subprocess

from plain import plain
from trial import files_under, own_mounts, verdict

own_mounts()
with plain("a/0", "b/0") as c:
    store, log = c.folder("a/0") / "data/store", c.folder("a/0") / "log"

    def load(table, value):
        """Gives a function that lists those of the table's files that are still on the disk."""
        before = set(files_under(store / "kept"))
        c.load("a", table, [value])
        files = set(files_under(store / "kept")) - before
        assert files
        return lambda: [path.name for path in files if path.exists()]

    left = load("scans", 1)
    subprocess.run(["mount", "--bind", store / "kept", store / "kept"], check=True)
    subprocess.run(["mount", "-o", "remount,bind,ro", store / "kept"], check=True)
    c.must("drop", "--table", "scans")
    assert c.until(lambda: "delete files; will try again" in log.read_text())
    subprocess.run(["umount", "-l", store / "kept"], check=True)

    # The control: later drops are carried out. They also show that the node has swept several times since.
    for n in range(2, 10):
        control = load(f"control{n}", n)
        c.must("drop", "--table", f"control{n}")
        assert c.until(lambda control=control: not control())
    c.until(lambda: not left(), 40)
    verdict(not left(), f"files of the dropped table that are left: {left()}")
