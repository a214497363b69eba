"""What the reproductions need that restore a ledger."""
import contextlib
import json
import os
import shutil
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

from plain import Plain
from trial import eventually


def stored(c: Plain, owner: str = "") -> set[Path]:
    """The synced files, on all nodes, of the owners whose ids begin so."""
    return {Path(folder, name) for node in c.nodes for folder, _, names in os.walk(c.folder(node) / "data/store/kept") if Path(folder).name.startswith(owner) for name in names}


def await_sweeps(c: Plain) -> None:
    """Waits until the sites have deleted an output that was dropped later than anything else."""
    job = json.loads(c.must("submit", "--json", "SELECT 'a marker' AS m").splitlines()[0])["id"]
    c.must("wait", job)
    assert stored(c, f"job-{job}")
    c.must("drop", job)
    eventually(lambda: not stored(c, f"job-{job}"), "a dropped output was deleted")


def restore_backup(c: Plain) -> None:
    """Loses every copy of the ledger, and restores the file `backup`."""
    c.stop()
    for node in c.nodes:
        shutil.rmtree(c.folder(node) / "data" / "ledger")
    c.must("restore", c.root / "backup", "--config", c.folder("a/1") / "node.yaml")
    for node in c.nodes:
        c.start(node)
    eventually(lambda: c.run("sql", "SELECT 1")[0] == 0, "the restored cluster ran a job")


def answer(c: Plain, query: str, site: str | None = None) -> tuple[int, list[str], str]:
    """Like Plain.sql, but a query that runs out of time breaks the reproduction."""
    code, rows, error = c.sql(query, site=site, limit=240)
    assert code is not None, error
    return code, rows, error


@contextlib.contextmanager
def member_stalled(c: Plain, node: str) -> Iterator[None]:
    """Pauses a node's member of the ledger, and each one that the node starts in its place."""
    over = threading.Event()

    def pause() -> None:
        for listed in Path(f"/proc/{c.running[node].pid}/task").iterdir():
            with contextlib.suppress(OSError):
                for pid in (listed / "children").read_text().split():
                    if b"ledger-member" in Path(f"/proc/{pid}/cmdline").read_bytes():
                        os.kill(int(pid), signal.SIGSTOP)

    def keep_paused() -> None:
        while not over.wait(0.05):
            pause()

    pause()
    (pausing := threading.Thread(target=keep_paused)).start()
    try:
        yield
    finally:
        over.set()
        pausing.join()


def await_deletions(c: Plain, files: set[Path]) -> None:
    """Waits until a has dropped an output, and the files have had ten sweeps in which to go. Keeping them gives no sign, so a slow machine can only miss the bug."""
    eventually(lambda: "dropping an output" in (c.folder("a/1") / "log").read_text(), "the replaced output was dropped")
    c.until(lambda: not files & stored(c), 20)


def restore_at_second_site(c: Plain) -> None:
    """Loses site a for good."""
    c.stop()
    c.must("restore", "--own-copy", "--config", c.folder("b/1") / "node.yaml")
    c.start("b/1")
    eventually(lambda: c.run("jobs", site="b")[0] == 0, "the restored ledger answered")
