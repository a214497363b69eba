"""What reproductions need that build dbt seeds or models on a cluster from plain.py."""
from pathlib import Path

from plain import Plain

PROJECT = {
    "dbt_project.yml": "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n",
    "profiles.yml": "p:\n  target: night\n  outputs:\n    night: {type: braid}\n",
}


def dbt(c: Plain, files: dict[str, str], *words: str) -> str:
    """Runs dbt to its end on a project with these files, and returns what it printed."""
    project = c.root / "p"
    for name, text in (PROJECT | files).items():
        (project / name).parent.mkdir(parents=True, exist_ok=True)
        (project / name).write_text(text)
    code, out, error = c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                             Path("bin/tools/dbt").resolve(), *words, "--project-dir", project, "--profiles-dir", project, limit=300)
    assert "TOTAL=" in out, (code, out, error)
    return out


def seeded(c, type_, shown="v", **seeds):
    """Builds seeds with one column, v, of a stated type. Gives each one's rows, or None if it was not built."""
    files = {f"seeds/{name}.csv": "\n".join(["v", *values, ""]) for name, values in seeds.items()}
    files["dbt_project.yml"] = PROJECT["dbt_project.yml"] + "seeds: {+column_types: {v: '%s'}}\n" % type_
    assert f"TOTAL={len(seeds)}" in (out := dbt(c, files, "seed")), out
    rows = {}
    for name in seeds:
        code, lines, error = c.sql(f"SELECT {shown} FROM {name}", limit=120)
        assert code == 0 or "does not exist" in error, (code, error)
        rows[name] = None if code else lines
    return rows
