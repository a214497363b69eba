"""A connection keeps its temporary tables, and its statements mean those. It needs `ip` and `nsenter`.

Two sites have private networks, and each one's node has the same --address and its own --wide-address, as with deploy/kubernetes.yaml.
A session at site a makes a temporary `parcels`. The same user then makes some other temporary table at site b, which drops the first.
The first session's `DELETE FROM parcels` now empties the shared table. In the control, the other temporary table is made at site a.
"""
import ctypes
import re

from client_sessions import *
from plain import Plain
from trial import await_voters

ADDRESS, WIDE = "10.0.0.5:7400", {"a": "192.0.2.1", "b": "192.0.2.2"}


def sh(script, *before):
    subprocess.run([*before, "sh", "-ec", script], check=True)


def connect(site):
    return psycopg.connect(host=WIDE[site], hostaddr=WIDE[site], port=7400, sslmode="require", sslrootcert="", autocommit=True)


def left_after(table, other_site):
    with connect("a") as first, connect(other_site) as second:
        first.execute(f"CREATE TABLE {table} AS SELECT range AS id FROM range(3)")
        first.execute(f"CREATE TEMP TABLE {table} AS SELECT 7 AS id")
        second.execute("CREATE TEMP TABLE scratch AS SELECT 1 AS n")
        with contextlib.suppress(psycopg.Error):
            first.execute(f"DELETE FROM {table}")
        return first.execute(f"SELECT count(*) FROM public.{table}").fetchone()[0]


assert ctypes.CDLL(None).unshare(0x40000000) == 0  # CLONE_NEWNET: this script's own network is site a's
with tempfile.TemporaryDirectory(prefix="trial") as tmp, subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
    holder.stdout.readline()
    at_b, c = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"], Plain(Path(tmp))
    sh(f"ip link add wan type veth peer name wan netns {holder.pid}")
    for site, before in ("a", []), ("b", at_b):
        sh(f"ip link set lo up; ip address add 10.0.0.5/32 dev lo; ip address add {WIDE[site]}/24 dev wan; ip link set wan up", *before)

    def flags(site):
        folder = c.folder(f"{site}/1")
        return ["--name", f"{site}/1", "--address", ADDRESS, "--wide-address", f"{WIDE[site]}:7400", "--config", folder / "node.yaml", "--data", folder / "data", "--slots", "2", "--memory", "1GiB"]

    try:
        token = re.search(r"braid-join-1\S+", c.must("init", *flags("a"), "--profile", c.root / "admin.yaml"))[0]
        c.start("a/1")
        c.settle()
        subprocess.run([*at_b, BRAID, "join", f"{WIDE['a']}:7400", "--token", token, *flags("b")], check=True, stdout=subprocess.DEVNULL)
        c.start("b/1", (*at_b, BRAID))
        assert c.until(lambda: re.search(r"b/1\s+up", c.run("nodes")[1]), 120)
        await_voters(lambda: c.run("nodes")[1])
        c.settle()
        os.environ.update(word.split("=", 1) for word in shlex.split(c.must("env")) if word.startswith(("PGPASSWORD=", "PGUSER=", "PGDATABASE=")))
        assert left_after("control", "a") == 3
        left = left_after("parcels", "b")
    finally:
        c.stop()
verdict(left == 3, f"the session deleted from its temporary table, and the shared table has {left} of its 3 rows")
