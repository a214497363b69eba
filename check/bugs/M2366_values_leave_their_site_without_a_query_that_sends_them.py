"""Only partial results, and the rows that a join or a sort needs, leave a site (README).

Site a loads three addresses, and fails a cast of the middle one. Neither that nor the least should reach b's disk.
"""
import subprocess

from plain import plain
from trial import eventually, verdict

LEAST, MIDDLE, GREATEST = "anna@example.org", "max@example.org", "zoe@example.org"

with plain("a/1", "b/1") as c:
    c.load("a", "people", [LEAST, MIDDLE, GREATEST])
    assert c.run("submit", "--wait", "--name", "cast", "SELECT k::INT FROM people WHERE k LIKE 'm%'", site="a", limit=180)[0] == 1
    c.must("submit", "--wait", "--name", "later_than_both", "SELECT 1", site="a")

    def is_at_b(text):
        return subprocess.run(["grep", "-rqsF", text, c.folder("b/1") / "data"], check=False).returncode == 0

    eventually(lambda: is_at_b("later_than_both"), "b's copy of the ledger has caught up")
    left = [value for value in (LEAST, MIDDLE) if is_at_b(value)]
verdict(not left, f"b's disk has {left}")
