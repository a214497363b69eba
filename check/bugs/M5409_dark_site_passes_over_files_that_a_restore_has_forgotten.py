"""A backup is restored while one site is cut off. Every node is stopped and started, and each site's recent files are loaded again, as docs/backup.md says.

The dark site has not heard of the restore, so its load exits with 0 and says that the table has these files already.
When the link returns, the site forgets them, and records no debt. Jobs finish without their rows, and say nothing.

A load that exits with 0 after the restore must leave its rows in the table, or jobs must wait for them.
"""
import json

from plain import LACKS_INPUT
from trial import cluster, eventually, verdict


def play(is_dark):
    with cluster("abc") as t:
        def load(site, name, k):
            return t.at(site, "load", "t", t.file(f"{site}/{name}.csv", f"k\n{k}\n").parent, "--patience", "20s")

        def nodes_up():
            return t.at("a", "nodes", "--patience", "2s")[1].count(" up ")

        assert load("c", "old", 0)[0] == 0
        t.must("a", "backup", t.root / "nightly.backup")
        assert load("a", "elsewhere", 9)[0] == 0
        assert t.rows("FROM t ORDER BY k") == ["0", "9"]
        assert load("c", "recent", 1)[0] == 0
        assert t.rows("FROM t ORDER BY k") == ["0", "1", "9"]

        if is_dark:
            t.event("cut: c, for: 80s")
        for site in "abc":
            t.event(f"kill: {site}, for: 6s")
        t.must("a", "restore", t.root / "nightly.backup", "--config", next(path for path in t.configs() if "name: a/" in path.read_text()))
        eventually(lambda: nodes_up() >= 2, "the restored ledger served")
        repeats = {site: load(site, name, k)[:2] for site, name, k in [("a", "elsewhere", 9), ("c", "recent", 1)]}
        assert repeats["a"][0] == 0 and nodes_up() == (2 if is_dark else 3), repeats

        eventually(lambda: nodes_up() == 3, "the site was back")
        job = json.loads(t.must("a", "submit", "--json", "--name", "found", "FROM t ORDER BY k").splitlines()[0])["id"]

        def state():
            status = json.loads(t.must("a", "status", "--json", job))
            return "waits" if LACKS_INPUT.search(status["job"]["reason"] or status["waiting"]) else status["job"]["state"]

        eventually(lambda: state() in ("waits", "finished", "failed"), "the job ended or named what it lacks")
        return repeats["c"], t.rows("FROM found ORDER BY k") if state() == "finished" else None


repeat, found = play(False)
assert found == ["0", "1", "9"], (repeat, found)
repeat, found = play(True)
verdict(repeat[0] != 0 or found in (None, ["0", "1", "9"]), f"the dark site's load gave {repeat}, and once it was back the table had {found}")
