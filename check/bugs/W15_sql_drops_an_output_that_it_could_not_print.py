"""`braid sql` drops its output "once it has been printed" (`braid sql --help`), and keeps one that it could not fetch (promise 29).

The temporary folder holds the parts, but not the CSV that is made of them. `braid get` must then give the rows. In the control it does not even hold the parts.
"""
import os
import subprocess

from plain import plain
from trial import verdict

with plain("a/1") as c:
    (small := c.root / "small").mkdir()

    def is_kept(size):
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", small], check=True)
        usual, os.environ["TMPDIR"] = os.environ.get("TMPDIR", "/tmp"), str(small)
        try:
            code, out, error = c.run("sql", "SELECT i, repeat('x', 100) FROM range(200000) r(i)")
        finally:
            os.environ["TMPDIR"] = usual
            subprocess.run(["umount", small], check=True)
        assert code == 0 or "space" in error and not out, error
        return code == 0 or c.run("get", c.must("jobs").splitlines()[-1].split()[0], c.root / f"{size}.csv")[0] == 0

    assert is_kept("8k")
    kept = is_kept("4m")
verdict(kept, "the output was printed or kept" if kept else "no row was printed, and the output was dropped")
