"""A load alone should put none of a site's values on another site's disk. Site a loads two account numbers."""
import subprocess

from plain import plain
from trial import eventually, verdict

LEAST, GREATEST = "4915112345678", "4917798765432"

with plain("a/1", "b/1") as c:
    c.load("a", "accounts", [LEAST, GREATEST])
    c.must("submit", "--wait", "--name", "later_than_the_load", "SELECT 1", site="a")

    def is_at_b(text):
        return subprocess.run(["grep", "-rqsF", text, c.folder("b/1") / "data"], check=False).returncode == 0

    eventually(lambda: is_at_b("later_than_the_load"), "b's copy of the ledger has caught up")
    left = [value for value in (LEAST, GREATEST) if is_at_b(value)]
verdict(not left, f"b's disk has {left}")
