"""Removal loses no copy, so finished output survives any single site's loss afterwards (promises 8, 9 and 31).

A backup is taken while site b drains. The drain is undone, and that backup is restored. An output lies at a and c, and b's links are slow. Site c is
drained and removed, without --force. Then a is lost, and the output is fetched at b. The control restores a backup from after the undoing.
"""
import json
from concurrent.futures import ThreadPoolExecutor

from trial import *


def play(backup):
    with cluster() as c:
        def links_of_b(mbps):
            for site in "ac":
                c.event(f"link: [{site}, b], mbps: {mbps}")

        c.table("t", "SELECT hash(range) AS k FROM range(3000000)", sites="a")
        c.must("a", "drain", "b")
        c.must("a", "submit", "--wait", "--name", "report", "SELECT k // 2 FROM t")
        c.must("a", "backup", c.root / "during")
        c.must("a", "drain", "b", "--undo")
        c.must("a", "backup", c.root / "after")
        files = list((c.root / "disk").glob("*/nodes/**/peers.json"))
        assert len(files) >= 3
        for saved in files:  # each node has saved the undoing
            eventually(lambda saved=saved: [d["Standing"] for d in json.loads(saved.read_text())["Decrees"] or []] == [0], "the undoing is saved")
        for site in "cba":
            c.event(f"kill: {site}, for: 40s")  # the lab cannot start a node on demand, and the restore takes about a second
        [config] = (c.root / "disk").glob("*/nodes/a/0/node.yaml")
        c.must("a", "restore", c.root / backup, "--config", config)
        eventually(lambda: "3 of 3 voters" in c.at("a", "doctor")[1], "the ledger has its voters")

        links_of_b(2)
        if c.lab("exec", "a", "--", "timeout", "20", BRAID, "drain", "c")[0] != 0:  # it rightly waits for the copy
            links_of_b(500)
            c.must("a", "drain", "c")
        c.must("a", "remove", "c")
        c.event("kill: a")
        links_of_b(500)
        code, _, error = c.at("b", "get", "report", c.root / "report", "--unconfirmed", "--patience", "40s")
        return code == 0, f"after `remove c` and the loss of a, `get` at b exits with {code}: {error}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, ["after", "during"])
assert control[0], control
verdict(*seen)
