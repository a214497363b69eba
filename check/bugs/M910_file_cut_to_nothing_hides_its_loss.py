"""A failed export leaves nothing, not even a header, in one of a marked day's two files. Jobs should wait (docs/attaching.md).

alone: it has no bytes, and no other file has changed. packed: it is a gzip of no bytes, and the other was written again as it was.
"""
import gzip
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

    seen = {}
    for table, name, pack in ("alone", "b.csv", bytes), ("packed", "b.csv.gz", gzip.compress):
        write(day := shared / table / "day=2020-01-04", {"a.csv": [1]})
        (day / name).write_bytes(pack(b"kg\n2\n"))
        c.must("attach", table, day.parent)
        (day / name).write_bytes(pack(b""))
        if table == "packed":
            write(day, {"a.csv": [1]})
        seen[table] = total(table, 30)
    verdict(set(seen.values()) == {"waits"}, seen)
