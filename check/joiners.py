"""Nodes that join a running lab, or that the check has taken over from it. The check is their init system and nemesis."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time

from probe import family


class Joiner:
    def __init__(self, lab, name, network, down_until=0):
        self.lab, self.name, self.folder = lab, name, lab.data(name).parent
        # setpriv makes the node die with the thread that watches it, and so with the check.
        self.line = ["setpriv", "--pdeathsig=KILL", "nsenter", f"--net=/proc/{os.getpid()}/fd/{network}"]
        self.command, self.down_until = [lab.braid], down_until
        self.lock, self.process, self.killed, self.open = threading.Lock(), None, None, True
        self.watcher = threading.Thread(target=self.watch, daemon=True)
        self.watcher.start()

    def watch(self):
        log = self.lab.root / "logs" / f"{self.name}.log"
        log.parent.mkdir(exist_ok=True)
        with open(log, "a") as out:
            while self.open:
                with self.lock:
                    if self.open and time.monotonic() > self.down_until:
                        pipes = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out}
                        line = [*self.line, *self.command, "node", "--config", self.folder / "node.yaml"]
                        self.process = subprocess.Popen(line, env=os.environ | {"BRAID_LOG": "debug"}, **pipes)
                if self.process and self.process.wait() is not None and self.process is not self.killed:
                    how = f"exit status {self.process.returncode}"
                    print(f'a node died node={self.name} how="{how}"', file=out, flush=True)
                    self.killed, self.down_until = self.process, time.monotonic() + 1
                time.sleep(0.05)

    def signal(self, number):
        if self.process and self.process.returncode is None:
            for pid in family(self.process.pid):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def suffer(self, verb, seconds):
        """Does what `braid lab event` does to the lab's own nodes."""
        if verb == "corrupt":
            flip_each_once(self.lab.stored(self.name, "**"), OSError)
        elif verb == "pause":
            self.signal(signal.SIGSTOP)
            threading.Timer(seconds, self.signal, [signal.SIGCONT]).start()
        else:
            with self.lock:
                self.killed, self.down_until = self.process, time.monotonic() + (seconds or float("inf"))
                self.signal(signal.SIGKILL)
                while verb == "wipe" and (self.folder / "data").exists():
                    shutil.rmtree(self.folder / "data", ignore_errors=True)
                (self.folder / "data").mkdir(exist_ok=True)

    def close(self):
        self.open = False
        self.suffer("kill", None)
        self.watcher.join()


def flip_each_once(paths, passing=FileNotFoundError):
    """A stored file has several names, and a second flip would mend it."""
    flipped = set()
    for path in paths:
        with contextlib.suppress(passing):
            if (file := ((stat := path.stat()).st_dev, stat.st_ino)) not in flipped:
                flip_a_byte(path)
                flipped.add(file)


def flip_a_byte(path):
    before = path.stat()
    with open(path, "r+b") as file:
        if byte := os.pread(file.fileno(), 1, before.st_size // 2):
            os.pwrite(file.fileno(), bytes([byte[0] ^ 0xFF]), before.st_size // 2)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
