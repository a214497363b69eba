"""One lab, used only through the braid command, and the history of all that was asked of it."""

import contextlib
import hashlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from answers import sql_of
from history import DISK_FULL, UNFOLLOWED, History
from probe import all_reach, descendants, outliving, processes

# Short, so that expiry and repair happen within a run. In seconds.
POLICY = {"replaced": 5, "dark-site": 8, "absent-node": 10, "idle-load": 12, "interrupted-load": 8}
POLICY["unnamed"] = 40  # Longer than psql is given. A table that is made in SQL has no job's name, yet must outlive it.


def sha256(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()


class Lab:
    def __init__(self, braid, world, folder):
        self.braid, self.world, self.folder = str(braid), world, folder
        self.scratch = Path(tempfile.mkdtemp(prefix="chk"))  # A short path: sockets lie deep below it.
        self.env = os.environ | {"TMPDIR": str(self.scratch), "BRAID_LAB": self.scratch.name, "BRAID_LOG": "debug"}
        self.env["XDG_CACHE_HOME"] = str(self.scratch / "cache")
        self.zero, self.entries, self.lock = time.monotonic(), [], threading.Lock()
        self.serial, self.joiners, self.mounts, self.hashes = itertools.count(1), {}, [], {}
        (folder / "received").mkdir()

    def __enter__(self):
        try:
            self.command("up", self.world.folder)
        except RuntimeError:
            shutil.rmtree(self.scratch, ignore_errors=True)
            raise
        (self.root,) = self.scratch.glob("braid-lab-*")
        self.record("start", self.now(), sites=self.world.sites, policy=POLICY, unix_time=time.time() - self.now())
        return self

    def __exit__(self, *_):
        ours = descendants(self.pids(self.world.nodes()).values())
        try:
            for joiner in self.joiners.values():
                joiner.close()
            shutil.copytree(self.root / "logs", self.folder / "logs")
        finally:
            for mount in self.mounts:
                subprocess.run(["umount", "-l", mount], check=False)
            self.command("down")
            self.record("down", self.now(), left=outliving(ours, str(self.scratch)))
            shutil.rmtree(self.scratch, ignore_errors=True)

    def command(self, *args):
        done = subprocess.run([self.braid, "lab", *args], env=self.env, capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(f"braid lab {args}: {done.stderr[-2000:]}")

    def configure(self, node):
        """Allows programs and attached tables, from the node's next start."""
        shelf = self.world.shelf(node.split("/")[0])
        (shelf / "gates").mkdir(parents=True, exist_ok=True)
        config = self.data(node).parent / "node.yaml"
        others = config.read_text().replace("programs: true\n", "")  # An earlier release's lab does not set it.
        config.write_text(f"{others}programs: true\nattach:\n  folders: [{shelf}]\n")

    def profile(self, site):
        return self.root / "profiles" / f"{site}.yaml"

    def profile_as(self, user, site):
        """A site's profile as it is now, with another user's token."""
        token = re.search("token: .*", self.profile(user).read_text())[0]
        path = self.profile(f"{user}-{next(self.serial)}")
        path.write_text(re.sub("token: .*", token, self.profile(site).read_text()))
        return path

    def profile_of_node(self, site, address):
        """A site's profile with only this address, so that no other node can answer."""
        path = self.profile(f"{site}-{next(self.serial)}")
        path.write_text(re.sub(r"addresses:\n(- .*\n)+", f"addresses:\n- {address}\n", self.profile(site).read_text()))
        return path

    def introduce(self, site, address):
        """Adds a node to its site's profile, which a new site copies from its host."""
        if self.profile(site).exists():
            text = self.profile(site).read_text()
        else:
            text = re.sub(r"(?m)^- .*\n", "", self.profile(self.world.host(site)).read_text())
            text = re.sub(r"(?m)^site: .*", f"site: {site}", text)
        draft = self.profile(site).with_suffix(".new")
        draft.write_text(text.replace("addresses:\n", f"addresses:\n- {address}\n"))
        draft.replace(self.profile(site))

    def bury(self, nodes):
        """Gives removed nodes a moment to go on as they like, and then keeps them from being started again."""
        all_reach(self.pids(nodes).values(), "X")
        for node in nodes:
            if node in self.joiners:
                self.joiners[node].suffer("kill", None)
            else:
                self.command("event", f"kill: {node}")

    def now(self):
        return round(time.monotonic() - self.zero, 3)

    def record(self, what, began, **fields):
        entry = {"what": what, "began": began, "ended": self.now(), **fields}
        with self.lock, open(self.folder / "history.jsonl", "a") as history:
            history.write(json.dumps(entry) + "\n")
            self.entries.append(entry)
        return entry

    def history(self):
        return History(list(self.entries))

    def client(self, site, args, kill_after, profile=None, patience=4):
        flags = ["--json", "--patience", f"{patience}s", "--profile", profile or self.profile(site)]
        return self.run(site, args, kill_after, flags)

    def psql(self, site, ask):
        """Runs a query through the Postgres protocol. Its job is not followed: only the rows are judged."""
        self.postgres("psql", site, [UNFOLLOWED + sql_of(ask)], ask)

    def postgres(self, what, site, messages, ask, user=None, kill_after=30):
        """Sends the messages in turn on one connection, until one fails."""
        began, path = self.now(), self.folder / "received" / f"{next(self.serial)}.csv"
        path.touch()
        psql = ["psql", "-X", "--csv", "-v", "ON_ERROR_STOP=1", "-o", path]
        psql += [arg for message in messages for arg in ("-c", message)]
        profile = self.profile_as(user, site) if user else self.profile(site)
        reply = self.run(site, ["env", "--profile", profile, "--", *psql], kill_after)
        return self.record(what, began, **reply, ask=ask, file=path.name)

    def sql(self, site, ask):
        """The same through `braid sql`."""
        self.printed("sql", site, ["sql", UNFOLLOWED + sql_of(ask)], ask)

    def show(self, site, name, ask):
        """The same for the rows under a name, which must be the answer to `ask`."""
        return self.printed("show", site, ["get", name, "-"], ask)

    def printed(self, what, site, args, ask, user=None):
        began, file = self.now(), f"{next(self.serial)}.csv"
        profile = self.profile_as(user, site) if user else self.profile(site)
        with open(self.folder / "received" / file, "w") as rows:
            reply = self.run(site, args, 30, ["--patience", "4s", "--profile", profile], rows)
        return self.record(what, began, **reply, ask=ask, file=file)

    def run(self, site, args, kill_after, flags=(), stdout=subprocess.PIPE, program=None):
        """Runs braid at a site. `exit` is None if it was killed, which leaves the outcome unknown."""
        args = [str(arg) for arg in args]
        line = [self.braid, "lab", "exec", self.world.host(site), "--", program or self.braid, *args, *flags]
        pipes = {"stdout": stdout, "stderr": subprocess.PIPE, "stdin": subprocess.DEVNULL}
        with subprocess.Popen(line, env=self.env, text=True, start_new_session=True, **pipes) as process:
            try:
                out, error = process.communicate(timeout=kill_after)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                error = f"{process.communicate()[1]}the check killed the client"
                return {"site": site, "sent": args, "exit": None, "got": [], "error": error}
        got = [json.loads(line) for line in out.splitlines()] if "--json" in flags else []
        return {"site": site, "sent": args, "exit": process.returncode, "got": got, "error": error.strip()}

    def call(self, site, *args, kill_after=30, profile=None, user=None, what=None, **notes):
        began, profile = self.now(), self.profile_as(user, site) if user else profile
        reply = self.client(site, args, kill_after, profile)
        if args[0] == "load" and reply["exit"] == 3 and DISK_FULL in reply["error"]:
            what = "no room"
        return self.record(what or args[0], began, **reply, **notes)

    def explain(self, site, job):
        """Records where a job's groups went, without the bulky market."""
        began, reply = self.now(), self.client(site, ["explain", job], 10)
        stages = [stage for line in reply["got"] for stage in line.get("run", {}).get("stages", [])]
        stages = [{key: stage[key] for key in ("title", "sites", "groups", "reuse") if key in stage} for stage in stages]
        self.record("explain", began, **reply | {"got": []}, job=job, stages=stages)

    def get(self, site, job, *flags, patience=4, what="get", target=None, kill_after=None, **notes):
        """Downloads an output, and moves whatever appeared to received/. One that may skip the ledger is a "fetch"."""
        began, target = self.now(), target or self.folder / f"download-{next(self.serial)}"
        kill_after = kill_after or patience + 26
        reply, files = self.client(site, ["get", job, target, *flags], kill_after, patience=patience), []
        for path in sorted(target.glob("*")):
            files.append(sha256(path))
            path.rename(self.folder / "received" / files[-1])
        shutil.rmtree(target, ignore_errors=True)
        return self.record(what, began, **reply, files=files, **notes)

    def save(self, site, job, mine):
        """Downloads an output onto a file of the user's, or onto the folder that holds it."""
        began, home = self.now(), self.folder / f"download-{next(self.serial)}"
        (path := home / mine).parent.mkdir(parents=True)
        path.write_text("the user's own")
        before = sha256(path)
        reply = self.client(site, ["get", job, home / mine.split("/")[0]], 30)
        after = sha256(path) if path.is_file() else None
        if files := [after] if after not in (before, None) else []:
            path.rename(self.folder / "received" / after)
        shutil.rmtree(home)
        return self.record("save", began, **reply, files=files, intact=after == before)

    def export(self, site, job, suffix, kill_after):
        """Downloads an output as one file of text, which the check may kill."""
        began, path = self.now(), self.folder / "received" / f"{next(self.serial)}.{suffix}"
        reply = self.client(site, ["get", job, path], kill_after)
        self.record("export", began, **reply | {"got": []}, job=job, file=path.name if path.exists() else None)

    def manifests(self, files):
        """For each of these OWNER/HASH that is a part of a kept output, the sites that its manifest names, if braid says."""
        history, named = self.history(), {}
        kept = {j.seen("finished")[0]["attempt"]: j.id for j in history.finished() if history.safe_until(j) > self.now()}
        for site in list(self.world.sites):
            if owners := kept.keys() & {file.split("/")[0] for file in files} - {file.split("/")[0] for file in named}:
                args = [Path(__file__).resolve().with_name("manifests.py"), self.profile(site), *map(kept.get, owners)]
                with tempfile.TemporaryFile("w+") as out:
                    self.run(site, args, 4, stdout=out, program=sys.executable)
                    out.seek(0)
                    named |= {k: v for line in out if line.endswith("\n") for k, v in json.loads(line).items()}
        return {file: sites for file, sites in named.items() if file in files}

    def sound_holders(self, site, owners):
        """For each file of these owners at a site, the nodes on which it matches its name."""
        holders = {}
        for node, owner in itertools.product(self.world.nodes(site), owners):
            for path in self.stored(node, f"kept/{owner}"):
                with contextlib.suppress(FileNotFoundError):
                    is_sound = self.is_sound(path)
                    holders.setdefault(f"{owner}/{path.name}", []).extend([node] * is_sound)
        return holders

    def data(self, node):
        return self.root / "nodes" / node / "data"

    def stored(self, node, under="kept/*"):
        """A node's stored files. They are named by their hash, and kept in a folder for each load or attempt."""
        while True:
            with contextlib.suppress(FileNotFoundError):  # A folder went during the walk.
                return [path for path in self.data(node).glob(f"store/{under}/*") if len(path.name) == 64]

    def census(self, nodes, under="kept/*"):
        return {node: [f"{path.parent.name}/{path.name}" for path in self.stored(node, under)] for node in nodes}

    def soundness(self, node):
        """For each of a node's files, whether its bytes match its name."""
        sound = {}
        for path in self.stored(node):
            with contextlib.suppress(FileNotFoundError):
                sound[path.name] = self.is_sound(path)
        return sound

    def is_sound(self, path):
        stat = path.stat()
        if (key := (stat.st_dev, stat.st_ino, stat.st_ctime_ns)) not in self.hashes:
            self.hashes[key] = sha256(path)
        return self.hashes[key] == path.name

    def sound_files(self, nodes):
        """A census of the files that match their names."""
        sound = {node: [] for node in nodes}
        for node, path in ((node, path) for node in nodes for path in self.stored(node)):
            with contextlib.suppress(FileNotFoundError):
                sound[node] += [f"{path.parent.name}/{path.name}"] * self.is_sound(path)
        return sound

    def spoilt(self):
        return {node: [name for name, ok in self.soundness(node).items() if not ok] for node in self.world.nodes()}

    def seat(self, node):
        """The identity of the node's member of the ledger, which a member that takes its place does not have."""
        with contextlib.suppress(FileNotFoundError):
            return json.dumps(json.loads((self.data(node) / "ledger" / "seat.json").read_text())["Seat"])

    def seat_file(self, node: str, group: str) -> dict | None:
        try:
            return dict(json.loads((self.data(node) / group / "seat.json").read_text()))
        except FileNotFoundError:
            return None

    def votes(self, node, group="ledger"):
        if not (own := self.seat_file(node, group)):
            return False
        return any(seat["Seat"] == own["Seat"] and not seat["Learner"] for seat in own["Roll"]["Members"] or [])

    def pids(self, nodes):
        configs = {str(self.root / "nodes" / node / "node.yaml"): node for node in nodes}
        return {configs[arg]: pid for pid, args in processes() for arg in args if arg in configs}
