"""A stale backup is not restored if someone else has changed the table since (docs/dbt.md).

A model with a post-hook fails in its own query, and leaves its backup. Others then insert 32 rows, which braid compacts, and the history of those
inserts expires. The next run fails too. The control has one insert, which is not compacted. It needs bin/tools/dbt.
"""
import re
from pathlib import Path

from plain import plain
from trial import eventually, verdict

with plain("a/1") as c:
    (models := c.root / "p" / "models").mkdir(parents=True)
    (models.parent / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    (models.parent / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid}\n")

    def run():
        return c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", "DO_NOT_TRACK=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                     Path("bin/tools/dbt").resolve(), "run", "--project-dir", models.parent, "--profiles-dir", models.parent, limit=300)[1]

    def counts():
        return [c.must("sql", "--format", "csv", f"SELECT count(*) FROM {name} WHERE k = 7").split()[1] for name in ("control", "compacted")]

    for name in "control", "compacted":  # too large to be compacted with the inserts
        (models / f"{name}.sql").write_text("{{ config(materialized='table', post_hook='select 1') }} select k::int as k, hash(range) as id from source, range(100000)")
    c.must("sql", "CREATE TABLE source AS SELECT '1' AS k")
    assert "PASS=2" in (out := run()), out
    c.must("sql", "UPDATE source SET k = 'oops'")
    assert "ERROR=2" in (out := run()), out
    c.must("sql", "INSERT INTO control VALUES (7, 0)")
    inserts = [re.search(r"by job (\w+)", c.must("sql", f"INSERT INTO compacted VALUES (7, {i})"))[1] for i in range(32)]
    c.must("policy", "--history", "1s", "--replaced", "1s", "--unnamed", "10s")
    eventually(lambda: all(c.run("status", job)[0] == 3 for job in inserts), "the inserts were compacted and forgotten")
    c.must("policy", "--history", "1h", "--replaced", "1m", "--unnamed", "1h")
    wanted = counts()
    assert wanted == ["1", "32"], wanted
    assert "ERROR=2" in (out := run()), out
    seen = counts()
    assert seen[0] == "1", seen
verdict(seen == wanted, f"after the failed run the model has {seen[1]} of the 32 inserted rows")
