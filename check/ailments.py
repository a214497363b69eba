"""Faults that the lab cannot make, which leave a node running but ill. Each lasts for a `with` block, and gives a
dictionary of proofs, all of which must be true by the end of the block for the fault to count."""

import contextlib
import math
import os
import re
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from joiners import Joiner
from probe import family, member_pids

USER = 54321  # Routing rules can single out a node only by its user.
EPOCH = 2682288000  # The seconds from 1885 to 1970, which in a Go binary only time.Now adds.


def shell(*words):
    subprocess.run([str(word) for word in words], check=True, capture_output=True)


@contextlib.contextmanager
def stopped(nemesis, node):
    """The lab can start a node only as it was, and only at a time that is fixed beforehand. So the check takes it over."""
    lab = nemesis.lab
    if node not in lab.joiners:
        lab.command("event", f"kill: {node}")
        lab.joiners[node] = Joiner(lab, node, nemesis.wires.networks[node.split("/")[0]], down_until=math.inf)
    lab.joiners[node].suffer("kill", None)
    while lab.pids([node]):
        time.sleep(0.05)
    try:
        yield lab.joiners[node]
    finally:
        lab.joiners[node].suffer("kill", 0.1)


@contextlib.contextmanager
def restarted_as(nemesis, node, *command):
    with stopped(nemesis, node) as joiner:
        joiner.command = command
    try:
        yield
    finally:
        with stopped(nemesis, node):
            joiner.command = [nemesis.lab.braid]


@contextlib.contextmanager
def misread(nemesis, fault):
    """Every read of a stored file fails with EIO, as when a disk array loses its paths. No byte changes."""
    lab, proof = nemesis.lab, {}
    trace = lab.scratch / f"reads-{next(lab.serial)}"
    pids = {pid for node in lab.pids(fault.nodes).values() for pid in family(node)} - member_pids()
    line = ["setpriv", "--pdeathsig=KILL", "strace", "-f", "-qq", "-o", trace]
    line += ["-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"]
    line += [word for node in fault.nodes for path in lab.stored(node, "**") for word in ("-P", path)]
    line += ["-P", trace, *(f"--attach={pid}" for pid in pids)]  # With no path at all, every read would fail.
    with subprocess.Popen(line, stderr=subprocess.DEVNULL) as tracer:
        try:
            yield proof
        finally:
            tracer.terminate()
            try:
                tracer.wait(3)
            except subprocess.TimeoutExpired:  # It waits for ever to let go of a threaded process that is in exec.
                tracer.kill()
    proof["reads that failed"] = trace.read_text(errors="replace").count("(INJECTED)") if trace.exists() else 0


@contextlib.contextmanager
def flip(nemesis, fault):
    """One bit changes in a member's database: in the key or the value of a load that no run drops."""
    lab, (node,), draw = nemesis.lab, fault.nodes, nemesis.draw
    loads = lab.call(draw.choice(list(nemesis.world.sites)), "loads", "trips")["got"]
    loads = [load["id"] for load in loads if load["site"] in (nemesis.world.homes() or nemesis.world.holders)]
    with stopped(nemesis, node):
        found = []
        for database in (lab.data(node) / "ledger").glob("**/snap/db") if loads else []:
            data, in_key = bytearray(database.read_bytes()), draw.random() < 0.7
            found = list(re.finditer(rb"load/[\w/-]*" + draw.choice(loads).encode(), data))
            for key in found:  # Which of them is the live one cannot be told from outside.
                data[key.start() + 3 if in_key else key.end() + 40] ^= 1
            database.write_bytes(data)
        if found:
            nemesis.spoilt_seats.add((node, lab.seat(node)))
        yield {"copies of the record": len(found)}


@contextlib.contextmanager
def misdate(nemesis, fault):
    """The node runs a copy of the binary whose clock is wrong. The machine's clock is not touched."""
    lab, (node,), days = nemesis.lab, fault.nodes, nemesis.draw.choice([40, 40, 0.5, -0.5])
    image, epoch = Path(lab.braid).read_bytes(), EPOCH.to_bytes(4, "little")
    proof, binary = {"days": days, "one clock in the binary": image.count(epoch) == 1}, lab.scratch / "misdated"
    binary.write_bytes(image.replace(epoch, (EPOCH + int(days * 86400)).to_bytes(4, "little")))
    binary.chmod(0o755)
    with restarted_as(nemesis, node, binary):
        yield proof
        stamps = re.findall(r"(?m)^time=(\S+)", (lab.root / "logs" / f"{node}.log").read_text(errors="replace"))
    binary.unlink()
    error = datetime.fromisoformat(stamps[-1]) - datetime.now(UTC) - timedelta(days)
    proof["its log has that time"] = abs(error) < timedelta(minutes=5)


def give_own_disk(nemesis, node):
    """Moves a node to a file system of its own, which can be frozen or filled."""
    folder, image = nemesis.lab.data(node).parent, nemesis.lab.scratch / "disk"
    with stopped(nemesis, node):
        shell("mkfs.ext4", "-q", "-m", 0, "-d", folder, image, "8G")
        shell("mount", "-o", "loop,noatime", image, folder)
        nemesis.lab.mounts.append(folder)


@contextlib.contextmanager
def protect(nemesis, fault):
    """The store is read-only, as ext4 makes it after an error."""
    store = nemesis.lab.data(*fault.nodes) / "store"
    shell("mount", "--bind", store, store)
    try:
        shell("mount", "-o", "remount,bind,ro", store)
        yield {"read-only": bool(os.statvfs(store).f_flag & os.ST_RDONLY)}
    finally:
        shell("umount", "-l", store)


@contextlib.contextmanager
def freeze(nemesis, fault):
    folder = nemesis.lab.data(*fault.nodes).parent
    shell("fsfreeze", "--freeze", folder)
    try:
        writer, proof = subprocess.Popen(["touch", folder / "marker"]), {}
        yield proof
        proof["a write hangs"] = writer.poll() is None
    finally:
        shell("fsfreeze", "--unfreeze", folder)
    writer.wait()


@contextlib.contextmanager
def fill(nemesis, fault):
    filler = nemesis.lab.data(*fault.nodes).with_name("filler")
    try:
        with open(filler, "w") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, 16 << 30)  # It keeps what it got before the disk was full.
        yield {"full": os.statvfs(filler).f_bavail < 256}
    finally:
        filler.unlink()


@contextlib.contextmanager
def unrouted(nemesis, node, sites):
    """What the node sends to these sites is dropped, by rules inside its own site's network."""
    lab, site = nemesis.lab, node.split("/")[0]
    as_user = ["setpriv", "--pdeathsig=KILL", f"--reuid={USER}"]
    as_user += [f"--{kind}-caps=+dac_override,+fowner" for kind in ("inh", "ambient")]
    rules = [f"pref 5 uidrange {USER}-{USER} to {nemesis.wires.hosts[other]} blackhole" for other in sites]

    def ip(words):
        return lab.run(site, words.split(), 10, program="ip")["exit"]

    with restarted_as(nemesis, node, *as_user, lab.braid), contextlib.ExitStack() as undo:
        time.sleep(8)  # It takes up its duties first.
        ip("rule add pref 10 lookup local")  # No rule could go before the first one, which delivers within the site.
        ip("rule del pref 0")
        for rule in rules:
            ip(f"rule add {rule}")
            undo.callback(ip, f"rule del {rule}")
        routes = [ip(f"route get {nemesis.wires.hosts[other]} uid {USER}") for other in sites]
        yield {"running": bool(lab.pids([node])), "no route": 0 not in routes}


def isolate(nemesis, fault):
    return unrouted(nemesis, fault.nodes[0], [fault.nodes[0].split("/")[0]])


def strand(nemesis, fault):
    return unrouted(nemesis, fault.nodes[0], nemesis.wires.hosts.keys() - {fault.nodes[0].split("/")[0]})


AILMENTS = {ailment.__name__: ailment for ailment in (misread, flip, misdate, protect, freeze, fill, isolate, strand)}
# By the names of `run.py --with`. These fall in the rounds, with other faults.
PASSING = {
    "read-errors": ["misread node", "misread site"],
    "ledger-bit": ["flip node"],
    "wrong-clock": ["misdate node"],
}
# Each of these is held until jobs have finished under it.
LASTING = {
    "read-only": "protect node", "hung-disk": "freeze node", "full-disk": "fill node",
    "lone-node": "isolate node", "no-route": "strand node",
}  # fmt: skip
