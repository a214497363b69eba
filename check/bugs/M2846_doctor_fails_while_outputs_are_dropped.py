"""Between two disks, "wait until ... `braid doctor --skip-jobs` finds nothing" (docs/maintenance.md).

No node comes or goes, but a named job is run again and again, so old outputs are dropped. The control is the same
jobs under different names, which drops nothing. The policy only shortens the wait for the first drop.
"""
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import verdict

serial = itertools.count()

with plain("a/1", "b/1", "c/1") as c:

    def complaint(name, tries):
        """The doctor's first word of a node that came or went, while jobs run."""
        done = threading.Event()

        def submit():
            while not done.wait(0.3):
                c.must("submit", "--wait", "--name", name.format(next(serial)), "SELECT 1")

        with ThreadPoolExecutor() as pool:
            jobs = pool.submit(submit)
            lines = (line for _ in range(tries) if not done.wait(1) for line in doctor().splitlines())
            found = next((line for line in lines if "a node came or went" in line), None)
            done.set()
            jobs.result()
        return found

    def doctor():
        return c.run("doctor", "--skip-jobs")[1]

    c.must("policy", "--replaced", "2s")
    c.must("submit", "--wait", "--name", "first", "SELECT 1")
    c.settle()
    assert not complaint("own{}", 6), "the control failed"
    seen = complaint("same", 25)
    verdict(not seen, f"with every node up and no fault, the doctor said: {seen}")
