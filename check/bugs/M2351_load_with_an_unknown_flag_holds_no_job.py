"""A load that fails for a misspelled flag should hold jobs. The control's fails for a flag's value.
"""
from plain import plain
from trial import verdict

with plain("a/1") as c:
    (file := c.root / "more.csv").write_text("k\n10\n")

    def sum_after_failure(table, *flags):
        c.load("a", table, [1])
        assert c.run("load", table, file, *flags, limit=180)[0] not in (0, None)
        return c.answer_or_wait(f"SELECT sum(k) FROM {table}")

    control = sum_after_failure("control", "--workers", "two")
    assert "gave up a load" in control[2], control
    got = sum_after_failure("t", "--wrokers", "2")
verdict(got[0] != 0, got)
