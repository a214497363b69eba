"""Seeds work (docs/dbt.md, promise 39d).

A seed has a barcode of 13 digits, and no column_types. The control has a number of 9 digits. It needs bin/tools/dbt.
"""
from pathlib import Path

from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    project = c.root / "p"

    def write(name, text):
        (project / name).parent.mkdir(parents=True, exist_ok=True)
        (project / name).write_text(text)

    def build():
        code, out, error = c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                                 Path("bin/tools/dbt").resolve(), "build", "--project-dir", project, "--profiles-dir", project, limit=300)
        assert "TOTAL=" in out, (code, out, error)
        return code

    def rows(query):
        return c.must("sql", "--format", "csv", query).splitlines()[1:]

    write("dbt_project.yml", "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    write("profiles.yml", "p:\n  target: night\n  outputs:\n    night: {type: braid}\n")
    write("seeds/products.csv", "code\n400638133\n")
    assert build() == 0 and rows("FROM products") == ["400638133"]
    write("seeds/products.csv", "code\n4006381333931\n")
    seen = build(), rows("FROM products")
    verdict(seen == (0, ["4006381333931"]), f"dbt's exit code and the seed's rows are {seen}")
