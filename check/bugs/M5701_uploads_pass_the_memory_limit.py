"""One user's twelve uploads, each within the limit of 32 MiB, take gigabytes of a node's memory.

docs/security.md says that a user may use up to 1 GiB of a node's memory for requests and results. Each session creates a table of its own,
copies 30 MB into it, and commits. The node should make them wait or refuse some. The control is one such upload.
The script allows half as much again as the limit.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from overloads import connector, memory_mb
from plain import plain
from trial import verdict

ALLOWED_MB = 1536

with plain("a/0") as c, ThreadPoolExecutor(12) as pool:
    connect, node = connector(c, "a"), c.running["a/0"].pid
    idle = memory_mb(node)

    def upload(table):
        try:
            with connect(autocommit=False) as session:
                session.execute(f"CREATE TABLE {table} (i INT, t TEXT)")
                with session.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                    for _ in range(30):
                        copy.write("".join(f"{i}\t{os.urandom(45).hex()}\n" for i in range(10_000)))
        except psycopg.Error as refusal:
            return str(refusal)

    def growth_mb(uploads):
        """The most that the node has grown, until the uploads end, it is too much, or three minutes have passed."""
        most, end = 0, time.time() + 180
        while not all(u.done() for u in uploads) and most <= ALLOWED_MB and time.time() < end:
            most = max(most, memory_mb(node) - idle)
            time.sleep(0.2)
        return most

    alone = pool.submit(upload, "alone")
    control = growth_mb([alone])
    assert alone.result() is None and control <= ALLOWED_MB, (alone.result(), control)
    grown = growth_mb([pool.submit(upload, f"t{n}") for n in range(12)])
    c.stop()
    verdict(grown <= ALLOWED_MB, f"one upload grew the node by {control} MB, and twelve by at least {grown} MB")
