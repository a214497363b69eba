"""One load brought three days. The only copy of one day's split is lost, and the source files are gone. The operator does what the doctor says:
lists what is lost with `braid loads --lost`, and runs the doctor's `braid drop` for it.

Only what that list showed should go, since the sound days cannot be replaced; or the command should be refused.
The control drops the same loss from a second table with `--partition` added, and keeps the sound days.
"""
import re
import shutil

from plain import plain
from trial import files_under, verdict

with plain("a/1", "b/1", "c/1") as c:
    for table, base in (("scans", 0), ("control", 1_000_000)):
        for day, rows in ((1, 10), (2, 20_000), (3, 30)):
            (folder := c.root / "logs" / table / f"day=2025-03-0{day}").mkdir(parents=True)
            (folder / "rows.csv").write_text("k\n" + "".join(f"{base + day * 100_000 + k}\n" for k in range(rows)))
        c.must("load", table, c.root / "logs" / table, site="a")
    shutil.rmtree(c.root / "logs")
    c.stop("a/1")
    splits = sorted(files_under(c.folder("a/1") / "data" / "store" / "kept"), key=lambda path: path.stat().st_size)[-2:]  # the second day's
    for split in splits:
        for name in files_under(c.folder("a/1") / "data" / "store", split.name):
            name.unlink()
    c.start("a/1")
    assert c.until(lambda: c.run("doctor")[1].count("no live node has") == 2)

    def follow(table, *more):
        advice = re.search(rf"`braid (drop --table {table} [^`]*)`", c.run("doctor")[1])[1]
        (listed,) = c.must("loads", table, "--lost").splitlines()[1:]
        load, partition = listed.split()[0], re.search(r"day=\S+", listed)[0]
        assert partition == "day=2025-03-02" and "20,000" in listed, listed
        code = c.run(*advice.replace("LOAD", load).replace("PARTITION", partition).split(), *more)[0]
        return advice, code, c.sql(f"SELECT count(*) FROM {table} WHERE day <> '2025-03-02'")[1]

    assert follow("control", "--partition", "day=2025-03-02")[1:] == (0, ["40"]), "the control failed"
    advice, code, rows = follow("scans")
    assert rows, "the query failed"
    verdict(rows == ["40"], f"only the second day was listed as lost; `braid {advice}` exited with {code}, and left {rows} of the other days' 40 rows")
