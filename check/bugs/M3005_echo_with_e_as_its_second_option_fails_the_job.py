r"""Only an echo without -e fails the job on \x41 (docs/programs.md). This one has -n -e.

The control writes the same options as -ne.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    c.stop("a/1")
    with open(c.folder("a/1") / "node.yaml", "a") as config:
        config.write("\nprograms: true\n")
    c.start("a/1")
    c.settle()
    c.load("a", "notes", ["x"])

    def marked(name, options):
        mapper = rf'while read -r l; do echo {options} "$l\x41\n"; done'
        code, _, error = c.run("submit", "notes", "--name", name, "--wait", "--mapper", mapper, "--reducer", "cat", limit=180)
        assert code is not None
        return error if code else c.sql(f"SELECT key FROM {name}", limit=180)[1]

    assert marked("together", "-ne") == ["xA"]
    got = marked("apart", "-n -e")
verdict(got == ["xA"], got)
