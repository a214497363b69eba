"""Whether a script for sh reads $! does not change what its echo writes. An escape on which shells disagree fails the job, and printf works."""
from plain import plain
from trial import verdict

# Each is a script and the keys that it writes for the rows 1 to 4.
CONTROL = ('#!/bin/sh\ncat; echo "b\\0101"', '1 2 3 4 bA')
CASES = [
    (f'#!/bin/sh\n{before}cat; {command}', wanted)
    for before in ('', 'true & wait $!; ')
    for command, wanted in [
        ('echo "b\\101"', None), ('printf "b\\101\\n"', '1 2 3 4 bA'),
        ('echo "C:\\x41"', None), ('printf "%s\\n" "C:\\x41"', '1 2 3 4 C:\\x41'),
    ]
]

with plain("a/1") as c:
    c.stop("a/1")
    config = c.folder("a/1") / "node.yaml"
    config.write_text(config.read_text() + "programs: true\n")
    c.start("a/1")
    c.settle()
    c.load("a", "t", [1, 2, 3, 4])
    (step := c.root / "step.sh").write_text("#!/bin/sh\ncat | sort\n")

    def keys(text):
        (script := c.root / "map.sh").write_text(text + "\n")
        name = f"job{next(c.serial)}"
        code, _, error = c.run("submit", "t", "--name", name, "--file", script, "--file", step, "--mapper", "./map.sh", "--reducer", "cat", "--wait")
        assert code == 0 or "use printf" in error, (text, code, error)
        return None if code else " ".join(c.sql(f"SELECT key FROM {name} ORDER BY 1")[1])

    assert keys(CONTROL[0]) == CONTROL[1], "the control failed"
    wrong = [(text, got and got[:120]) for text, wanted in CASES if (got := keys(text)) != wanted]
verdict(not wrong, f"{len(wrong)} of {len(CASES)} scripts went wrong (None is a failed job): {wrong}")
