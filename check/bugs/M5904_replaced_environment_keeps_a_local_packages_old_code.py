"""A requirements file names a package in a local folder. Its code is edited, and `braid environment add --replace` succeeds, but functions still run the old code.

Jobs that are submitted afterwards should run the code as it was when the command ran.
"""
from guarding import function, rows, with_python
from trial import verdict

with with_python("a/1") as c:
    (module := c.root / "rules/src/rules/__init__.py").parent.mkdir(parents=True)
    (c.root / "requirements.txt").write_text(f"{c.root}/rules\n")

    def publish(limit, version=None):
        module.write_text(f"LIMIT = {limit}\n")
        if version:
            (c.root / "rules/pyproject.toml").write_text(f'[project]\nname = "rules"\nversion = "{version}"\n[build-system]\nrequires = ["uv_build"]\nbuild-backend = "uv_build"\n')
        return c.run("environment", "add", "fraud", "--replace", "--requirements", c.root / "requirements.txt", limit=200)

    assert (first := publish(100, "1.0"))[0] == 0, first
    assert function(c, "allowed(x INT) RETURNS INT", "import rules\ndef allowed(x): return [rules.LIMIT] * len(x)", "WITH (environment = 'fraud')")[0] == 0
    assert rows(c, "SELECT allowed(1)") == ["100"]
    assert publish(200, "1.1")[0] == 0 and rows(c, "SELECT allowed(1)") == ["200"]

    code, said, _ = publish(3000)
    seen = rows(c, "SELECT allowed(1)")
    verdict(code != 0 or seen == ["3000"], f"the code says 3000, the command said {said!r}, and the function gives {seen[0]}")
