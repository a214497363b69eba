"""A file gives its values unchanged, or is refused (promise 40a).

A log changes from Windows-1252 to UTF-8 after its first row. The control stays in Windows-1252.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    def play(table, later):
        (path := c.root / f"{table}.csv").write_bytes("id,city\n0,Köln\n".encode("cp1252") + "".join(f"{n},Köln\n" for n in range(1, 100)).encode(later))
        loaded = c.run("load", table, path, "--encoding", "windows-1252", limit=180)
        assert loaded[0] is not None, loaded
        return loaded[0] == 0 and c.must("sql", "--format", "csv", f"SELECT count(*) FROM {table} WHERE city = 'Köln'").splitlines()[1:]

    control = play("control", "cp1252")
    assert control == ["100"], control
    seen = play("scans", "utf-8")
    verdict(seen is False or seen == control, seen)
