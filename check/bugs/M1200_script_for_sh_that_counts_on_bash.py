"""A script for sh that has a pipeline gives the rows that bash gives, whichever shell a node has as sh (docs/programs.md).

In dash each of the first five finishes with other rows. The rest lose rows to a failure, and must fail their jobs (M1201).
"""
from plain import plain
from trial import verdict

# Each is a script and the keys that it writes for the rows 1 to 4.
CONTROL = ('#!/bin/sh\ncat | sort', '1 2 3 4')
CASES = [
    ('#!/bin/sh\ncat | sort & wait', '1 2 3 4'),
    ('#!/bin/dash\ncat | sort & wait', '1 2 3 4'),
    ('#!/bin/sh\nsort | while read k; do echo -e "$k\\t1"; done', '1 2 3 4'),
    ('#!/bin/sh\nsort | while read k; do if [[ $k -gt 2 ]]; then echo $k; fi; done', '3 4'),
    ('#!/bin/sh\nsort | while read k; do if [ $k == 2 ]; then echo $k; fi; done', '2'),
    ('#!/bin/sh\nmissing > f; cat f', None),
    ('#!/bin/sh\nawk \'{system("missing " $0)}\'', None),
]

with plain("a/1") as c:
    c.stop("a/1")
    config = c.folder("a/1") / "node.yaml"
    config.write_text(config.read_text() + "programs: true\n")
    c.start("a/1")
    c.settle()
    c.load("a", "t", [1, 2, 3, 4])

    def keys(text):
        (script := c.root / "map.sh").write_text(text + "\n")
        name = f"job{next(c.serial)}"
        code, _, error = c.run("submit", "t", "--name", name, "--file", script, "--mapper", "./map.sh", "--reducer", "cat", "--wait")
        assert code == 0 or "exit status" in error, (text, code, error)
        return None if code else " ".join(c.sql(f"SELECT key FROM {name} ORDER BY 1")[1])

    assert keys(CONTROL[0]) == CONTROL[1], "the control failed"
    wrong = [(text, got) for text, wanted in CASES if (got := keys(text)) != wanted]
verdict(not wrong, f"{len(wrong)} of {len(CASES)} scripts went wrong (None is a failed job): {wrong}")
