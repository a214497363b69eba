"""Two of a site's three machines seem lost, and the ledger with them. The operator restores at the third, and runs `remove --force` for each
of the two, as the doctor advises. Later those machines start again with their disks. The loader's profile still names them.

A removed node "exits with code 3" and is locked out. So a load that exits with 0 must be in the table; it may be refused instead.
The control is the same without the removals: the two then give up their seats, and the load is in the table.
"""

from plain import plain
from trial import eventually, verdict

LOST = ("a/2", "a/3")


def play(remove):
    with plain("a/1", *LOST) as c:
        assert c.until(lambda: c.must("nodes").count("voter") == 3)
        c.load(None, "t", [1, 2])
        # Clients choose among a profile's nodes, so this one names just those that come back.
        (c.root / "loader.yaml").write_text((c.root / "a.yaml").read_text().replace(c.nodes["a/1"], c.nodes["a/2"]))
        # This is at a/1, whose copy of the ledger so has the load. The output is kept, since that copy might lack its drop.
        c.must("submit", "--wait", "--name", "total", "SELECT sum(k) FROM t")
        assert c.must("get", "total", "-").splitlines()[1:] == ["3"]
        eventually(lambda: b"total" in (c.folder("a/1") / "data/ledger/etcd/member/snap/db").read_bytes(), "the job was in a/1's database")
        c.stop()
        c.must("restore", "--own-copy", "--config", c.folder("a/1") / "node.yaml")
        c.start("a/1")
        assert c.until(lambda: "remove --force" in c.run("doctor")[1], 60)
        for node in LOST * remove:
            c.must("remove", node, "--force")
        for node in LOST:
            c.start(node)
        if remove:
            c.until(lambda: all(c.running[node].poll() is not None for node in LOST), 90)
        else:
            c.settle()
        states = [c.running[node].poll() for node in LOST]
        (night := c.root / "night.csv").write_text("k\n1000\n")
        loaded = c.run("load", "t", night, "--patience", "10s" if remove else "90s", site="loader", limit=120)
        assert loaded[0] is not None, "the load did not end"
        return states, loaded[:2], c.sql("SELECT sum(k) FROM t")[1], c.run("doctor")[0]


_, (code, _), rows, _ = play(remove=False)
assert (code, rows) == (0, ["1003"]), "the control failed"
states, (code, said), rows, doctor = play(remove=True)
verdict(states == [3, 3] and (code != 0 or rows == ["1003"]), f"the removed nodes' exit codes are {states}; the load exited with {code} ({said}); the table's sum is {rows} for 1003; the doctor exits with {doctor}")
