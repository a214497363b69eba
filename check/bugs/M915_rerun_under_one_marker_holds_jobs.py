"""A day that had several marked folders is written again, whole, under one marker in its own folder.
That lists just as a rerun whose other folders are still to come. So jobs wait, and go on once `braid attach` is repeated.

merged: it had a marked folder of late rows inside it. fewer: each region had a marker, a listing saw the day gone, and it has a row fewer.
"""
import shutil
from plain import plain
from trial import verdict


def write(folder, files, marked=True):
    folder.mkdir(parents=True, exist_ok=True)
    for name, values in files.items():
        (folder / name).write_text("kg\n" + "".join(f"{value}\n" for value in values))
    if marked:
        (folder / "_SUCCESS").touch()


with plain("a/1") as c:
    (shared := c.root / "shared").mkdir()
    c.stop("a/1")
    config = c.folder("a/1") / "node.yaml"
    config.write_text(config.read_text() + f"attach:\n  folders: [{shared}]\n")
    c.start("a/1")
    c.settle()

    def total(table, seconds):
        code, out, error = c.run("sql", "--deadline", f"{seconds}s", f"SELECT sum(kg) FROM {table}", limit=90)
        assert code == 0 or "repeat `braid attach`" in error, error
        return out.splitlines()[1] if code == 0 else "waits"

    write(day := shared / "merged/day=2020-01-04", {"a.csv": [1]}), write(day / "late", {"a.csv": [2]})
    c.must("attach", "merged", day.parent)
    shutil.rmtree(day)
    write(day, {"b.csv": [1, 2]})

    day = shared / "fewer/day=2020-01-04"
    write(shared / "fewer/day=2020-01-05/region=0", {"a.csv": [100]})
    write(day / "region=0", {"a.csv": [1]}), write(day / "region=1", {"a.csv": [10, 20]})
    c.must("attach", "fewer", day.parent)
    shutil.rmtree(day)
    assert c.sql("SELECT sum(kg) FROM fewer WHERE day = '2020-01-05'")[1] == ["100"]
    write(day / "region=0", {"b.csv": [1]}, False), write(day / "region=1", {"b.csv": [10]}, False), write(day, {})
    seen = {table: total(table, 10) for table in ("merged", "fewer")}
    for table in seen:
        c.must("attach", table, shared / table)
    then = {table: total(table, 60) for table in seen}
    verdict(set(seen.values()) == {"waits"} and then == {"merged": "3", "fewer": "111"}, (seen, then))
