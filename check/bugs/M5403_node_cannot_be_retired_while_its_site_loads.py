"""A site of four healthy nodes takes two small loads a second. One node is drained, and a little later the operator removes it.

The removal is refused, and a repeated drain waits, for as long as the loads go on. Both say that the node "may have the last sound copy of
files", and advise --force. No file is short of copies: the check takes every load that only the site's log has for one that cannot be read.

`braid drain NODE && braid remove NODE` must succeed within 100 s, as it does at once when the site is quiet.
"""
import itertools
import threading
import time

from operating import write
from plain import plain
from trial import eventually, verdict


def play(goes_on_loading):
    with plain("b/1", "a/1", "a/2", "a/3", "a/4") as c:
        stop, loaded = threading.Event(), []

        def load():
            for k in itertools.takewhile(lambda _: not stop.wait(0.3), itertools.count()):
                loaded.append(c.run("load", "t", write(c, f"{k}.csv", [k]), site="a")[0])

        (loader := threading.Thread(target=load, daemon=True)).start()
        eventually(lambda: len(loaded) > 30, "the site was busy")
        c.run("drain", "a/1", limit=20)
        so_far = len(loaded)
        eventually(lambda: len(loaded) > so_far + 10, "more loads had come")
        if not goes_on_loading:
            stop.set()
            loader.join()
            c.must("tables", "t")  # which has the site publish them
        end, said = time.time() + 100, None
        while time.time() < end and (not said or said[0] != 0):
            if (said := c.run("drain", "a/1", limit=20))[0] == 0:
                said = c.run("remove", "a/1", limit=20)
        stop.set()
        loader.join()
        assert set(loaded) == {0}, loaded
        return said[0], said[2].splitlines()[-1:], len(loaded)


assert (seen := play(False))[0] == 0, seen
seen = play(True)
verdict(seen[0] == 0, f"after {seen[2]} loads, the last drain or removal gave {seen[:2]}")
