"""A day with two marked regions vanishes, and is copied back in the order of its names, so each _SUCCESS comes before the files beside it.

A job should wait while the second region has only its marker.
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
        assert code == 0 or "--allow-partial" in error, error
        return out.splitlines()[1] if code == 0 else "waits"

    day = shared / "t/day=2020-01-04"
    write(shared / "t/day=2020-01-05/region=0", {"a.csv": [100]})
    write(day / "region=0", {"a.csv": [1]}), write(day / "region=1", {"a.csv": [10]})
    c.must("attach", "t", day.parent)
    shutil.rmtree(day)
    assert c.sql("SELECT sum(kg) FROM t WHERE day = '2020-01-05'")[1] == ["100"]
    write(day / "region=0", {"a.csv": [1]}), write(day / "region=1", {})
    seen = total("t", 30)
    verdict(seen == "waits", f"all the rows make 111, and the job gave: {seen}")
