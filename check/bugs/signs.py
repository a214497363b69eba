"""Faults of a node's files and of its member of the ledger, and the signs that show how a node has taken them."""
import contextlib
import os
import re
import signal
import subprocess
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from plain import LACKS_INPUT, Plain
from trial import BRAID, detach

# No reproduction that comes out right waits this long.
PATIENCE = 180


def log_of(c: Plain, node: str) -> str:
    return str((c.folder(node) / "log").read_text(errors="replace"))


def members_of(c: Plain, node: str) -> list[int]:
    """The node's children that run etcd."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # it has ended meanwhile
            if b"ledger-member" in (process / "cmdline").read_bytes() and f"\nPPid:\t{c.running[node].pid}\n" in (process / "status").read_text():
                found.append(int(process.name))
    return found


@contextlib.contextmanager
def started_with_fault(c: Plain, node: str, paths: Sequence[Path], calls: str = "read", fault: str = "error=EIO") -> Iterator[Callable[[], bool]]:
    """Starts a node whose calls on some paths have a fault until the block ends. Gives a function that says whether one has had it."""
    c.start(node, ("sh", "-c", 'kill -STOP $$; exec "$0" "$@"', BRAID))
    pid, trace = c.running[node].pid, c.folder(node) / "trace"
    status = Path(f"/proc/{pid}/status")
    assert c.until(lambda: "(stopped)" in status.read_text(), PATIENCE)
    trace.write_text("")
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", trace, "-p", str(pid), *(f"--trace-path={path}" for path in paths),
                               "-e", f"trace={calls}", "-e", f"inject={calls}:{fault}", "-e", "signal=SIGSTOP"])
    try:
        assert c.until(lambda: "SIGSTOP" in trace.read_text(), PATIENCE), "strace could not attach"
        os.kill(pid, signal.SIGCONT)
        yield lambda: bool(re.search("INJECTED|DELAYED", trace.read_text()))
    finally:
        detach(tracer)


def restart_through_failed_read(c: Plain, node: str, paths: Sequence[Path]) -> None:
    """Starts a node, and fails its reads of some files until it has made one. A node that then refuses to start is started again, as by the shipped unit."""
    ups = log_of(c, node).count("node is up")
    with started_with_fault(c, node, paths) as met:
        assert c.until(met, PATIENCE), "the node never read the file"
    assert c.until(lambda: c.running[node].poll() is not None or log_of(c, node).count("node is up") > ups, PATIENCE)
    if c.running[node].poll() is not None:
        c.start(node)


def await_mark(c: Plain, node: str) -> None:
    """Waits until a node's `ledger-mark` is later than all that it has confirmed. The first change may have been under way already."""
    mark, seen = c.folder(node) / "ledger-mark", set()

    def has_changed_twice() -> bool:
        seen.add(mark.read_bytes())
        return len(seen - {b""}) > 2

    assert c.until(has_changed_twice, PATIENCE), "the node wrote no new mark"


def answer_of_old_disk(c: Plain, node: str, *words: str) -> str | None:
    """Repeats a command until it succeeds, and gives its output; or None once the node has said that its disk is old, and the command still fails."""
    outputs = []

    def settled() -> bool:
        refused = "this disk is older" in log_of(c, node)
        code, out, _ = c.run(*words, "--patience", "3s", limit=PATIENCE)
        if code == 0:
            outputs.append(out)
        return bool(code == 0 or refused and code is not None)

    assert c.until(settled, PATIENCE), "the node neither answers nor refuses its disk"
    return outputs[0] if outputs else None


def rows_unless_waiting(c: Plain, query: str) -> list[str] | None:
    """A query's rows, or None if it says that it lacks input."""
    code, out, reason = c.answer_or_wait(query, lasting=17)
    assert code == 0 or LACKS_INPUT.search(reason), reason
    return None if code else out.splitlines()[1:]
