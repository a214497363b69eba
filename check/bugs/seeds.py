"""What reproductions need that build dbt seeds on a cluster from plain.py."""
from pathlib import Path


def seeded(c, type_, shown="v", **seeds):
    """Builds seeds with one column, v, of a stated type. Gives each one's rows, or None if it was not built."""
    (project := c.root / "p" / "seeds").mkdir(parents=True)
    for name, values in seeds.items():
        (project / f"{name}.csv").write_text("\n".join(["v", *values, ""]))
    project = project.parent
    (project / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\nseeds: {+column_types: {v: '%s'}}\n" % type_)
    (project / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid}\n")
    code, out, error = c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                             Path("bin/tools/dbt").resolve(), "seed", "--project-dir", project, "--profiles-dir", project, limit=300)
    assert f"TOTAL={len(seeds)}" in out, (code, out, error)
    rows = {}
    for name in seeds:
        code, lines, error = c.sql(f"SELECT {shown} FROM {name}", limit=120)
        assert code == 0 or "does not exist" in error, (code, error)
        rows[name] = None if code else lines
    return rows
