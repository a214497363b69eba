"""A marked day loses a file, which a listing sees. It is then written anew, whole, in fewer files. Jobs should go on.

Both times it has a file with only a header, of the same name. The control has none.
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

    def total_after_rerun(table, empty, seconds):
        write(shared / table / "day=2020-01-05", {"a.csv": [100]})
        write(day := shared / table / "day=2020-01-04", {**empty, "1.csv": [1], "2.csv": [2]})
        c.must("attach", table, day.parent)
        (day / "2.csv").unlink()
        assert c.sql(f"SELECT sum(kg) FROM {table} WHERE day = '2020-01-05'")[1] == ["100"]
        shutil.rmtree(day)
        write(day, {**empty, "1.csv": [1, 2]})
        return total(table, seconds)

    assert total_after_rerun("control", {}, 60) == "103", "the control failed"
    seen = total_after_rerun("t", {"0.csv": []}, 10)
    verdict(seen == "103", f"the rerun has finished, with a sum of 103, and the job gave: {seen}")
