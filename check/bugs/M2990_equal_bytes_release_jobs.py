"""Another loader ends the wait for a failed load with the same path and bytes, and not with the same name (docs/loading.md).

The failed load's file is sound, and is refused for a type that the command gives.
"""
import os

from plain import LACKS_INPUT, plain
from trial import verdict

with plain("a/1") as c:
    def load(loader, text, *flags, place=None):
        (folder := c.root / (place or loader)).mkdir(exist_ok=True)
        (folder / "lot.csv").write_text(text)
        os.environ["BRAID_LOADER"] = loader
        return c.run("load", "feed", folder, *flags, limit=180)[0]

    def is_held():
        code, _, error = c.answer_or_wait("SELECT count(*) FROM feed", lasting=3)
        assert code == 0 or LACKS_INPUT.search(error), error
        return code != 0

    assert load("first", "k\n1\n") == 0
    assert load("failing", "k,tag\n2,x\n", "--type", "tag=INTEGER", "--append") == 1
    assert load("namesake", "k,tag\n3,y\n", "--append") == 0
    held_after_a_name = is_held()
    assert load("copy", "k,tag\n2,x\n", "--append", place="failing") == 0
    seen = held_after_a_name, is_held()
verdict(seen == (True, False), f"whether jobs waited after the same name, and after the same bytes: {seen}")
