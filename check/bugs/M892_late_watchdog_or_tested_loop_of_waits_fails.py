"""A script that allows for a failure fails its job with a message that names `unchecked`, and finishes under that (docs/programs.md).

The watchdogs come too late. The fifth script tests the status of its loop, and the rest end a helper by a signal. The control has no failure.
"""
from plain import plain
from trial import verdict

# Each is a script and the keys that it writes for the rows 1 to 4.
CONTROL = ('#!/bin/sh\ncat > in; cat in & p=$!\n(while kill -0 $p 2>/dev/null; do sleep .05; done; kill $p 2>/dev/null || true) & wait', '1 2 3 4')
CASES = [
    ('#!/bin/sh\ncat > in; cat in & p=$!\n(while kill -0 $p 2>/dev/null; do sleep .05; done; kill $p 2>/dev/null) & wait', '1 2 3 4'),
    ('#!/bin/sh\ncat > in; cat in & p=$!\n(while kill -0 $p 2>/dev/null; do sleep .05; done && kill $p 2>/dev/null && echo late >&2) & wait', '1 2 3 4'),
    ('#!/bin/sh\ncat > in; cat in & p=$!\ndog() { while kill -0 $p 2>/dev/null; do sleep .05; done; kill $1 2>/dev/null; }; dog $p & wait', '1 2 3 4'),
    ('#!/bin/sh\ncat > in; cat in & p=$!\n(while kill -0 $p 2>/dev/null; do sleep .05; done; pkill -P $p) & wait', '1 2 3 4'),
    ('#!/bin/sh\ncat; (exit 3) & p=$!; for q in $p; do wait $q; done; if [ $? != 0 ]; then echo none; fi', '1 2 3 4 none'),
    ('#!/bin/sh\ncat; sleep 60 & p=$!; sleep .3; kill -USR1 $p; wait', '1 2 3 4'),
    ('#!/bin/sh\ncat; sleep 60 & p=$!; sleep .3; command kill -ALRM $p; wait', '1 2 3 4'),
]

with plain("a/1") as c:
    c.stop("a/1")
    config = c.folder("a/1") / "node.yaml"
    config.write_text(config.read_text() + "programs: true\n")
    c.start("a/1")
    c.settle()
    c.load("a", "t", [1, 2, 3, 4])
    (step := c.root / "step.sh").write_text("#!/bin/sh\ncat | sort\n")

    def keys(text, mapper="./map.sh"):
        (script := c.root / "map.sh").write_text(text + "\n")
        name = f"job{next(c.serial)}"
        code, _, error = c.run("submit", "t", "--name", name, "--file", script, "--file", step, "--mapper", mapper, "--reducer", "cat", "--wait")
        assert code == 0 or "exit status" in error and "`unchecked`" in error, (text, code, error)
        return None if code else " ".join(c.sql(f"SELECT key FROM {name} ORDER BY 1")[1])

    assert keys(CONTROL[0]) == CONTROL[1], "the control failed"
    wrong = [(text, got and got[:120]) for text, wanted in CASES if (got := keys(text, "unchecked ./map.sh")) != wanted or keys(text) is not None]
verdict(not wrong, f"{len(wrong)} of {len(CASES)} scripts went wrong (None is a failed job): {wrong}")
