"""A node's child process is killed once under a Postgres query. The client is told 42000, which means that its SQL is wrong."""
import contextlib
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psycopg
from plain import plain
from trial import verdict

with plain("a/0") as c, ThreadPoolExecutor(1) as pool:
    host, port = c.nodes["a/0"].split(":")
    token = re.search(r"token: (.*)", (c.root / "a.yaml").read_text())[1]

    def ask():
        try:
            with psycopg.connect(host=host, port=port, user="braid", dbname="braid", password=token, sslmode="require", autocommit=True) as db:
                return db.execute("SELECT 1 + 1").fetchall()
        except psycopg.Error as error:
            return error

    def children():
        found = []
        for tasks in Path(f"/proc/{c.running['a/0'].pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                found += [int(pid) for pid in tasks.read_text().split() if "ledger-member" not in Path(f"/proc/{pid}/cmdline").read_text()]
        return found

    def send(pids, number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    # A stopped child holds the query until it is killed. If the query had not reached it yet, the next round leaves more time.
    for seconds in 1, 2, 3, 4, 4, 4, 4, 4:
        assert ask() == [(2,)]
        victims = children()
        send(victims, signal.SIGSTOP)
        asking = pool.submit(ask)
        wait([asking], seconds)
        send(victims, signal.SIGKILL)
        if isinstance(seen := asking.result(), psycopg.ProgrammingError):
            break
    verdict(not isinstance(seen, psycopg.ProgrammingError), repr(seen))
