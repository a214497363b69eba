"""An administrator cannot hand an environment's name to another user. The command that the refusal prints succeeds, but gives away two other names.

After that command, the new owner should be able to replace the environment, as with a function.
"""
import re
import shlex

from guarding import add_user, with_python
from trial import verdict

with with_python("a/1") as c:
    add_user(c, "ada"), add_user(c, "bob")
    c.must("sql", "CREATE MACRO fee(x) AS x + 1", site="ada")
    c.must("environment", "add", "fraud", site="ada", limit=200)
    (c.root / "model.txt").write_text("2")

    def take_over(*words):
        code, _, refusal = c.run(*words, site="bob", limit=200)
        assert code == 3 and "ada's" in refusal, (code, refusal)
        advice = shlex.split(re.search("`braid (user give .*?)`", refusal)[1])
        return c.run(*advice), c.run("user", "give", "bob", "fraud"), c.run(*words, site="bob", limit=200)

    assert take_over("sql", "CREATE OR REPLACE MACRO fee(x) AS x + 2")[2][0] == 0
    advised, plainly, again = take_over("environment", "add", "fraud", "--replace", "--file", c.root / "model.txt")
    verdict(again[0] == 0, f"the advised command gave {advised}, the plain one {plainly}, and bob's next try {again}")
