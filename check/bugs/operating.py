"""What the reproductions of an operator's procedures share. They run on a cluster of plain.py."""
import shutil
import signal
import subprocess

from trial import eventually


def write(c, name, values):
    """A CSV file with the column k, under the cluster's folder of files."""
    path = c.root / "files" / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("k\n" + "".join(f"{value}\n" for value in values))
    return path


def shut_down(c, *nodes):
    """Stops nodes as systemd does."""
    nodes = nodes or list(c.running)
    for node in nodes:
        c.running[node].send_signal(signal.SIGTERM)
    for node in nodes:
        c.running[node].wait(60)
    c.stop(*nodes)


def copy_folder(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


def await_up(c, *nodes):
    def are_up():
        rows = [line.replace(",", " ").split() for line in c.run("nodes")[1].splitlines()]
        return all([node, "up"] in [row[:2] for row in rows] for node in nodes or c.running)

    eventually(are_up, "the nodes were up")


def restore(c, node, *words, nodes=None):
    """Steps 1 to 3 of docs/backup.md."""
    nodes = nodes or list(c.running)
    shut_down(c)
    c.must("restore", *words, "--config", c.folder(node) / "node.yaml")
    for each in [node] + [other for other in nodes if other != node]:
        c.start(each)
    await_up(c)


def go_back(c, node):
    """The steps of "If you restored too old a copy" in docs/backup.md."""
    nodes, data = list(c.running), c.folder(node) / "data"
    shut_down(c)
    shutil.copy(min(data.glob("ledger.before-restore-*")), data / "ledger.last")
    (data / "ledger.last-digest").unlink(missing_ok=True)
    restore(c, node, "--own-copy", nodes=nodes)


def values(c, table="t"):
    """The table's values of k in order, or None if the job waits or fails."""
    code, out, _ = c.answer_or_wait(f"SELECT 'rows:' || coalesce(string_agg(k::VARCHAR, ' ' ORDER BY k), '') || ';' AS found FROM {table}")
    return None if code else [int(k) for k in out.split("rows:")[1].split(";")[0].split()]
