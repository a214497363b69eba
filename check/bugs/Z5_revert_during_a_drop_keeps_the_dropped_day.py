"""Dropping a partition takes it, and dropped values never return (promise 38c).

A day is replaced. `braid drop --partition` of that day is sent over a slow connection, and meanwhile the replacement is reverted.
In either order the day must end up empty: after the drop the revert is refused, and after the revert the drop takes the old rows.
The controls play those two orders. A proxy holds the drop's bytes from a point on, and each such point is tried in turn.
"""
import json
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from trial import verdict

DAY = "day=2027-01-04"


def relay(listener, address, turn, meanwhile):
    """Passes one connection on, and calls `meanwhile` before the client's given turn to speak."""
    with listener.accept()[0] as client, socket.create_connection(address.split(":")) as node:
        last = node
        while True:
            source = select.select([node, client], [], [])[0][0]
            if not (data := source.recv(1 << 16)):
                return
            if source is client and last is node and (turn := turn - 1) == 0:
                meanwhile()
            (node if source is client else client).sendall(data)
            last = source
            time.sleep(0.05)  # so that each turn comes in one piece


with plain("a/1") as c, socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as pool:
    (c.root / "slow.yaml").write_text((c.root / "a.yaml").read_text().replace(c.nodes["a/1"], f"127.0.0.1:{listener.getsockname()[1]}"))

    def play(table, order):
        c.load("a", table, ["stays"], "day=2027-01-03")
        c.load("a", table, ["old"], DAY)
        replacement = json.loads(c.load("a", table, ["new"], DAY, "--replace", "--json"))["load"]
        revert = lambda: c.run("revert", table, replacement, site="a")
        drop = lambda site="a": c.run("drop", "--table", table, "--partition", DAY, site=site)[:2]
        return order(drop, revert), c.sql(f"SELECT k FROM {table} ORDER BY k")[1]

    def racing(drop, revert):
        relaying = pool.submit(relay, listener, c.nodes["a/1"], turn, revert)
        dropped = drop("slow")
        relaying.exception()
        return dropped

    for table, order in ("first", lambda drop, revert: (drop(), revert())[0]), ("second", lambda drop, revert: (revert(), drop())[1]):
        (code, _), rows = play(table, order)
        assert (code, rows) == (0, ["stays"]), (table, code, rows)
    for turn in range(1, 9):
        (code, said), rows = play(f"t{turn}", racing)
        assert rows, "the query failed"
        if code == 0 and rows != ["stays"]:
            verdict(False, f"the drop exited with 0 ({said}), and the table has {rows}")
verdict(True, "the day was empty after every drop")
