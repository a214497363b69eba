r"""Without -e, echo fails the job on \x41 and \u0041 (docs/programs.md). It must not change the rows in silence.

The control runs the same loop under sh.
"""
from plain import plain
from trial import verdict

LOOP = 'while read -r l; do echo "$l"; done'
ROWS = [r"a\x41", r"caf\u00e9"]

with plain("a/1") as c:
    c.stop("a/1")
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write("\nprograms: true\n")
    c.start("a/1")
    c.settle()
    c.load("a", "notes", ROWS)
    assert c.sql("FROM notes ORDER BY k", limit=180)[1] == ROWS
    code, _, error = c.run("submit", "notes", "--wait", "--mapper", f"sh -c '{LOOP}'", "--reducer", "cat", limit=180)
    assert code == 1 and "use printf" in error, error
    code, _, error = c.run("submit", "notes", "--name", "copy", "--wait", "--mapper", LOOP, "--reducer", "cat", limit=180)
    assert code == 0 or "printf" in error, error
    got = error if code else c.must("sql", "--format", "csv", 'SELECT key FROM "copy" ORDER BY key', limit=180).splitlines()[1:]
verdict(code == 1 or got == ROWS, f"{ROWS} gave {got}")
