"""A repeated request whose attached table has only lost its oldest date fails, but leaves its name the output, which could not be made again."""
import shutil

from plain import plain
from trial import verdict

with plain("a/1") as c:
    logs = c.root / "logs"
    for day in 1, 2:
        (logs / f"day=2020-01-0{day}").mkdir(parents=True)
        (logs / f"day=2020-01-0{day}/0.csv").write_text(f"x\n{day}\n")
    c.stop()
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write(f"attach:\n  folders: [{logs}]\n")
    c.start("a/1")
    c.settle()
    c.must("attach", "logs", logs)
    night = "submit", "--wait", "--name", "total", "--request-id", "night-1", "SELECT sum(x) FROM logs"
    c.must(*night)
    shutil.rmtree(logs / "day=2020-01-01")
    code, _, error = c.run(*night)
    assert code != 0 and "dropped or changed" in error, (code, error)
    code, rows, error = c.sql("FROM total")
    verdict(rows == ["3"] and "out of date" in error, f"after the refusal, a query on the name gives {rows}: {error}")
