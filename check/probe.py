"""Observes faults from outside braid and its lab: in /proc, and with datagrams of its own between the sites."""

import contextlib
import ctypes
import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLONE_NEWNET, SO_TIMESTAMPNS = 0x40000000, 35
DATAGRAM = bytes(1200)


def stat_of(pid):
    """A process's state and its parent. T is stopped, and X is gone."""
    try:
        state, parent, *_ = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    except (OSError, ValueError):
        return "X", 0
    return state.replace("Z", "X"), parent


def all_reach(pids, state):
    for _ in range(40):
        if all(stat_of(pid)[0] == state for pid in pids):
            return True
        time.sleep(0.025)
    return False


def processes():
    """Each process's id and arguments."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline", errors="replace") as cmdline:
            yield int(pid), cmdline.read().split("\0")


def family(pid):
    """A process and all that it has started."""
    parents = {child: int(stat_of(child)[1]) for child, _ in processes()}
    members = [pid]
    for member in members:
        members += [child for child, parent in parents.items() if parent == member]
    return members


def descendants(pids):
    return {member for pid in pids for member in family(pid)}


def outliving(pids, folder):
    """Those of these processes, and any that has the folder in its arguments or mounts, that last 10 s more."""

    def has_folder(pid, args):
        with contextlib.suppress(OSError):
            own = Path(f"/proc/{pid}")
            bound = [line.split()[3] for line in (own / "mountinfo").read_text().splitlines()]  # A sandbox's folders.
            return any(folder in word for word in (*args, os.readlink(own / "cwd"), *bound))
        return False

    for _ in range(20):
        left = [
            [pid, stat_of(pid)[0], *args[:4]]
            for pid, args in processes()
            if stat_of(pid)[0] != "X" and (pid in pids or has_folder(pid, args))
        ]
        if not left:
            break
        time.sleep(0.5)
    return left


def paused_below(nodes, command):
    """How many processes of that command are stopped, on nodes that are not stopped themselves."""
    stopped = {pid for pid, args in processes() if args[0] == command and stat_of(pid)[0] == "T"}
    return sum(len(stopped.intersection(family(node))) for node in nodes if stopped and stat_of(node)[0] != "T")


def member_pids():
    return {pid for pid, args in processes() if "ledger-member" in args}


def member_parents():
    """The nodes that run a member of the ledger, which is a child process."""
    return {int(stat_of(pid)[1]) for pid in member_pids()}


class Wires:
    def __init__(self, pids, hosts):
        """Takes a process and the address of each site."""
        self.networks = {site: os.open(f"/proc/{pid}/ns/net", os.O_RDONLY) for site, pid in pids.items()}
        self.hosts = hosts

    def close(self):
        for network in self.networks.values():
            os.close(network)

    def socket_at(self, site):
        def enter_and_open():
            if ctypes.CDLL(None, use_errno=True).setns(self.networks[site], CLONE_NEWNET):
                raise OSError(ctypes.get_errno(), f"entering the network of {site}")
            return socket.socket(socket.AF_INET, socket.SOCK_DGRAM)

        with ThreadPoolExecutor(1) as thread:  # It ends here, and the socket stays in that network.
            return thread.submit(enter_and_open).result()

    def arrivals(self, source, target, count):
        """Sends a burst, and gives the kernel's time for each datagram that came before 0.6 s of silence."""
        with self.socket_at(source) as sender, self.socket_at(target) as receiver:
            receiver.bind((self.hosts[target], 0))
            receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
            receiver.settimeout(0.6)
            for _ in range(count):
                sender.sendto(DATAGRAM, receiver.getsockname())
            times = []
            try:
                while len(times) < count:
                    seconds, nanos = struct.unpack("ll", receiver.recvmsg(len(DATAGRAM), 64)[1][0][2])
                    times.append(seconds + nanos / 1e9)
            except TimeoutError:
                pass
            return times

    def passing(self, links):
        """Those of the directed links that carry a datagram."""
        with ThreadPoolExecutor(len(links)) as pool:
            return [link for link, times in zip(links, pool.map(lambda link: self.arrivals(*link, 3), links)) if times]

    def mbps(self, source, target):
        """The rate at which the later half of a burst arrives, or None if too little of it does."""
        times = self.arrivals(source, target, 60)
        times = times[len(times) // 2 :]
        if len(times) < 8:
            return None
        return round((len(times) - 1) * len(DATAGRAM) * 8e-6 / max(times[-1] - times[0], 1e-6), 2)
