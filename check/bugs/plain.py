"""What reproductions need that set up their cluster by hand, node by node."""
import contextlib, itertools, json, os, re, signal, subprocess, tempfile, time
from pathlib import Path
from trial import BRAID, await_voters, eventually, free_address, keep_logs

# A job that gives one of these reasons waits until a user acts. Others, such as a site that has yet to answer, pass by themselves.
LACKS_INPUT = re.compile("has not loaded|has loaded only|has not sealed|gave up a load|may have lost its newest|that another site has loaded too|has lost rows|piece by piece, and may|has delivered table|has no watermark|remove the one that is not")


class Plain:
    """A cluster on loopback, made with `braid init` and `braid join` as docs/install.md says."""

    def __init__(self, root, trial_jobs=False):
        """With `trial_jobs`, the cluster has settled only once the doctor's jobs have run too."""
        self.doctor = ["doctor"] if trial_jobs else ["doctor", "--skip-jobs"]
        self.root, self.nodes, self.running, self.serial = root, {}, {}, itertools.count()

    def run(self, *words, site=None, limit=60):
        """The exit code (None if out of time), the output and the errors."""
        env = {**os.environ, "BRAID_PROFILE": str(self.root / f"{site or 'admin'}.yaml")}
        try:
            done = subprocess.run([BRAID, *map(str, words)], env=env, text=True, capture_output=True, timeout=limit, stdin=subprocess.DEVNULL)
        except subprocess.TimeoutExpired as late:
            return None, "", (late.stderr or b"").decode()[-2000:].strip()
        return done.returncode, done.stdout.strip(), done.stderr.strip()

    def must(self, *words, site=None, limit=90):
        code, out, error = self.run(*words, site=site, limit=limit)
        assert code == 0, (words, code, out, error)
        return out

    def folder(self, node):
        return self.root / node.replace("/", "-")

    def add(self, node, slots=2):
        address = free_address()
        flags = ["--name", node, "--address", address, "--config", self.folder(node) / "node.yaml", "--data", self.folder(node) / "data", "--slots", slots, "--memory", "1GiB"]
        if self.nodes:
            self.must("join", next(self.nodes[up] for up in self.running), "--token", self.token, *flags)
        else:
            self.token = re.search(r"braid-join-1\S+", self.must("init", *flags, "--profile", self.root / "admin.yaml"))[0]
        self.nodes[node] = address
        self.start(node)
        assert self.until(lambda: re.search(rf"{node}\s+up", self.run("nodes")[1]), 30), (self.folder(node) / "log").read_text()
        site = node.split("/")[0]
        (self.root / f"{site}.yaml").unlink(missing_ok=True)
        self.must("user", "add", f"ops{next(self.serial)}", "--roles", "administer", "--site", site, "--out", self.root / f"{site}.yaml")

    def start(self, node, command=(BRAID,)):
        with open(self.folder(node) / "log", "a") as log:
            self.running[node] = subprocess.Popen([*command, "node", "--config", self.folder(node) / "node.yaml"], stdout=log, stderr=log, start_new_session=True)

    def stop(self, *nodes):
        for node in nodes or list(self.running):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.running[node].pid, signal.SIGKILL)
            self.running.pop(node).wait()

    def until(self, wanted, limit=60):
        end = time.time() + limit
        while not (seen := wanted()) and time.time() < end:
            time.sleep(0.3)
        return seen

    def settle(self, site=None):
        assert self.until(lambda: self.run(*self.doctor, site=site)[0] == 0, 90), self.run("doctor", site=site)

    def load(self, site, table, values, under="", *flags):
        path = self.root / "files" / str(next(self.serial)) / under / "rows.csv"
        path.parent.mkdir(parents=True)
        path.write_text("k\n" + "".join(f"{value}\n" for value in values))
        return self.must("load", table, path.parents[len(Path(under).parts)], *flags, site=site)

    def sql(self, query, site=None, limit=40):
        code, out, error = self.run("sql", "--format", "csv", query, site=site, limit=limit)
        return code, out.splitlines()[1:], error

    def pass_history(self) -> None:
        """Waits until the policy's history has passed for every job that has ended. The second marker shows that the first one's sweep is over."""
        for marker in "first_marker", "second_marker":
            assert self.run("submit", "--wait", "--name", marker, "SELECT error('a marker')")[0] == 1
            eventually(lambda: marker not in self.must("jobs"), "a job's record was forgotten")

    def answer_or_wait(self, *words: str, lasting: float = 10) -> tuple[int | None, str, str]:
        """Like `run("sql", ...)`, but a query that says that it waits for input is cancelled, and gives the code 1 with that reason.

        It must still say so after `lasting` seconds, so that a job which waits only for a moment gives its answer.
        """
        code, out, error = self.run("submit", "--json", *words, limit=180)
        assert code is not None, error
        if code:
            return code, "", error
        job = json.loads(out.splitlines()[0])

        def has_decided() -> bool:
            status = json.loads(self.must("status", "--json", job["id"]))
            job.update(status["job"], reason=status["job"]["reason"] or status["waiting"])
            return job["state"] in ("finished", "failed") or bool(LACKS_INPUT.search(job["reason"]))

        eventually(has_decided, f"the job of {words} ended or named what it lacks")
        self.until(lambda: has_decided() and job["state"] in ("finished", "failed"), lasting)
        eventually(has_decided, f"the job of {words} ended or still lacked its input")
        if job["state"] == "finished":
            answer = self.run("sql", *words, limit=180)
            assert answer[0] == 0, answer
            return answer
        self.run("cancel", job["id"])
        return 1, "", job["reason"]


@contextlib.contextmanager
def plain(*nodes, trial_jobs=False):
    with tempfile.TemporaryDirectory(prefix="trial") as tmp:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", tmp], check=True)
        cluster = Plain(Path(tmp), trial_jobs)
        try:
            for node in nodes:
                cluster.add(node)
            await_voters(lambda: cluster.run("nodes")[1])
            cluster.settle()
            yield cluster
        finally:
            cluster.stop()
            keep_logs({node: cluster.folder(node) / "log" for node in cluster.nodes})
            subprocess.run(["umount", "-l", tmp])


def wait_out_midnight(needed_s: float = 420) -> None:
    """For a script whose jobs must all run on the day on which it began."""
    if (left := -time.time() % 86400) < needed_s:
        time.sleep(left + 1)


def with_clock(c, days):
    """A copy of the binary whose time.Now is so many days ahead. The machine's clock is not touched."""
    image, epoch = BRAID.read_bytes(), 2682288000  # the seconds from 1885 to 1970, which only time.Now adds
    assert image.count(epoch.to_bytes(4, "little")) == 1
    path, image = c.root / f"braid{days}", image.replace(epoch.to_bytes(4, "little"), (epoch + int(days * 86400)).to_bytes(4, "little"))
    # Another process writes it. Otherwise a child that another thread is starting could hold it open, and it could not be run ("text file busy").
    subprocess.run(["tee", path], input=image, stdout=subprocess.DEVNULL, check=True)
    path.chmod(0o755)
    return (path,)


def old_release(c: Plain) -> Path:
    """The program that $OLD_BRAID names, or else a copy of the binary that names no version to a node, as none before wire version 14 does."""
    if given := os.environ.get("OLD_BRAID"):
        return Path(given)
    (path := c.root / "old-braid").write_bytes(BRAID.read_bytes().replace(b"Braid-Version", b"Braid-Unknown"))
    path.chmod(0o755)
    return path
