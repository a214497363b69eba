"""Two loads are running while a backup is restored. Their loaders outlast the restart, as their patience lets them, and both exit with 0.

Each had been compared with the table as it was before the restore, and is not compared again.
One reloads a day that was dropped after the backup, so that day then counts twice.
The other has passed over a file that was loaded after the backup, so its rows are missing, though it says that the table has them.

A load that exits with 0 must leave each of its files in the table once. The control restarts every node, and restores nothing.
"""
import os
import signal
import subprocess

from operating import await_up, restore, shut_down, write
from plain import plain
from trial import BRAID, duck, files_under, verdict

ROWS, SMALL = 3_000_000, 40
NODES = "a/1", "b/1", "c/1"


def long_day(c, table):
    folder = write(c, f"{table}/day=2027-01-05/first.csv", [-100]).parent
    duck(f"COPY (SELECT range AS k FROM range({ROWS})) TO '{folder}/large.csv'")
    for k in range(SMALL):
        write(c, f"{table}/day=2027-01-05/small{k}.csv", [-1 - k])
    return folder.parent


def begin_and_hold(c, table, loaders):
    """The loader is stopped once it has stored a file. It stands for a load that takes an hour."""
    def stored():
        return set(files_under(c.folder("c/1") / "data/store/kept"))

    before = stored()
    words = [BRAID, "load", table, c.root / "files" / table, "--workers", "1", "--patience", "3m"]
    loaders[table] = subprocess.Popen(words, env={**os.environ, "BRAID_PROFILE": str(c.root / "c.yaml")})
    while not stored() - before:
        assert loaders[table].poll() is None
    loaders[table].send_signal(signal.SIGSTOP)


def play(restores):
    with plain(*NODES) as c:
        c.must("policy", "--idle-load", "10m")
        for table in "reloaded", "growing":
            c.must("load", table, write(c, f"{table}/day=2027-01-03/x.csv", [-300]).parent.parent, site="c")
        c.must("load", "reloaded", long_day(c, "reloaded"), site="c")
        c.must("declare", "growing", "--irregular")
        c.must("backup", c.root / "nightly.backup")

        c.must("drop", "--table", "reloaded", "--partition", "day=2027-01-05")
        c.must("load", "growing", write(c, "elsewhere/day=2027-01-03/y.csv", [-400]).parent, site="a")
        c.must("tables", "growing", site="c")
        c.must("load", "growing", write(c, "growing/day=2027-01-04/x.csv", [-200]).parent.parent, site="c")
        long_day(c, "growing")
        loaders = {}
        try:
            for table in "reloaded", "growing":
                begin_and_hold(c, table, loaders)
            if restores:
                restore(c, "a/1", c.root / "nightly.backup")
            else:
                shut_down(c)
                for node in NODES:
                    c.start(node)
                await_up(c)
            for loader in loaders.values():
                loader.send_signal(signal.SIGCONT)
            codes = {table: loader.wait(200) for table, loader in loaders.items()}
        finally:
            for loader in loaders.values():
                loader.kill()
        wrong = {}
        for table, rows in ("reloaded", ROWS + SMALL + 2), ("growing", ROWS + SMALL + 3):
            code, out, _ = c.answer_or_wait(f"SELECT count(*) AS n FROM {table} WHERE k > -400")
            assert restores or code == codes[table] == 0, (table, codes, code)
            if code == 0 and (found := int(out.split()[-1])) != rows and (codes[table] == 0 or found > rows):
                wrong[table] = f"its folder has {rows} rows, its load exited with {codes[table]}, and the table has {found}"
        return wrong


assert not (seen := play(False)), seen
seen = play(True)
verdict(not seen, seen)
