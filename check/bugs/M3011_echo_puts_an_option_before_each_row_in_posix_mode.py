"""A command line begins with `set -o posix`, as docs/programs.md advises, and copies its rows with echo. The rows must not change.

The control leaves that setting out.
"""
from plain import plain
from trial import verdict

ROWS = ["apple", "pear"]

with plain("a/1") as c:
    c.stop("a/1")
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write("\nprograms: true\n")
    c.start("a/1")
    c.settle()
    c.load("a", "notes", ROWS)

    def copied(name, setting):
        c.must("submit", "notes", "--name", name, "--wait", "--mapper", setting + 'while read -r l; do echo "$l"; done', "--reducer", "cat", limit=180)
        return c.must("sql", "--format", "csv", f"SELECT key FROM {name} ORDER BY key", limit=180).splitlines()[1:]

    assert copied("control", "") == ROWS
    got = copied("strictly", "set -o posix; ")
verdict(got == ROWS, f"{ROWS} gave {got}")
