"""The only node with the authority's key is up and well, and is removed with --force.

"The last working signer cannot be removed", and the doctor exits with 0 only if all is well. So the removal should be refused, or the doctor
should then say that nothing can join, renew or be added. The control is a cluster with a second signer, which can still add a user.
"""
import shutil

from plain import plain
from trial import verdict


def play(second_signer):
    with plain("a/1", "a/2", "b/1", "c/1") as c:
        if second_signer:
            shutil.copy(c.folder("a/1") / "authority.key", c.folder("b/1"))
            c.stop("b/1")
            c.start("b/1")
            c.settle()
        removed = c.run("remove", "a/1", "--force", site="b")
        assert removed[0] != 0 or c.until(lambda: c.running["a/1"].poll() is not None, 90)
        said = c.until(lambda: ((seen := c.run("doctor", site="b"))[0] == 0 or "signer" in seen[1]) and seen, 150)
        assert said, "the doctor has other complaints"
        well = said[0] == 0
        added = c.run("user", "add", "ada", "--out", c.root / "ada.yaml", "--patience", "40s" if second_signer else "3s", site="b")
        if not well:  # the doctor's remedy
            shutil.copy(c.folder("a/1") / "authority.key", c.folder("b/1"))
            c.stop("b/1")
            c.start("b/1")
            c.settle("b")
            c.must("user", "add", "bob", "--out", c.root / "bob.yaml", site="b")
        return removed, well, added


removed, well, added = play(second_signer=True)
assert removed[0] == 0 and well and added[0] == 0, "the control failed"
removed, well, added = play(second_signer=False)
verdict(removed[0] == 3 or not well, f"the removal gave {removed}, and the doctor {'passes' if well else 'fails'}; `user add` gives {added[0]}: {added[2][:110]}")
