"""If a site loses its copy of an output that the newest backup holds, "the doctor warns until you take a new backup" (docs/backup.md; promise 42).

Here that backup has been restored. An output is then dropped, and a node loses its files. The control is the doctor's word before that loss.
"""
from plain import plain
from restoring import restore_backup, stored
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    def judged():
        code, out, _ = c.run("doctor", "--skip-jobs")
        said.append(out)
        return "has lost files that only" in out or code == 0 and "3 of 3 voters" in out

    said = []
    c.must("submit", "--wait", "--name", "history", "SELECT 1 AS k")
    held = stored(c, "job-")
    c.must("backup", c.root / "backup")
    restore_backup(c)
    database = c.folder("a/1") / "data/ledger/etcd/member/snap/db"
    c.until(lambda: b"blob/backup-" in database.read_bytes(), 120)  # the restored backup's list
    c.must("drop", "history")
    eventually(judged, "the doctor passed")
    assert "has lost files" not in said[-1], said[-1]

    node = next(node for node in ("b/1", "c/1") if any(path.is_relative_to(c.folder(node)) for path in held))
    c.stop(node)
    for path in held:
        for copy in (c.folder(node) / "data/store").rglob(path.name):
            copy.unlink()
    c.start(node)
    eventually(judged, "the doctor passed or told of the loss")
    verdict("has lost files that only" in said[-1], said[-1])
