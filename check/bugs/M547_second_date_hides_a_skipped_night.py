"""A job is never reported finished while an input site's data is missing (promise 2).

Each night brings its own day and one or two more, and the table is attached. Site b has skipped a night, and has every due date.
"""
import datetime

from trial import cluster, verdict

today = datetime.datetime.now(datetime.UTC).date()

with cluster() as t:
    shared = t.file("shared/_", "").parent
    for config in (t.root / "disk").glob("*/nodes/*/*/node.yaml"):
        config.write_text(config.read_text() + f"attach:\n  folders: [{shared}]\n")
    for site in "ab":
        t.event(f"kill: {site}, for: 1s")
    for site in "ab":
        for ago in range(4, 30):
            made = today - datetime.timedelta(ago)
            for ahead in range(2 + ago % 2 if (site, ago) != ("b", 20) else 0):
                t.file(f"shared/{site}/due={made + datetime.timedelta(ahead)}/made={made}/rows.csv", f"k\n{site}-{ago}-{ahead}\n")
        said = t.must(site, "attach", "t", shared / site)
    code, out, error = t.at("a", "sql", "--deadline", "10s", "SELECT count(*) FROM t")
    assert code == 0 or "`braid declare t --date COLUMN`" in said, said
    verdict(code != 0 and f"made={today - datetime.timedelta(20)}" in error, out + error)
