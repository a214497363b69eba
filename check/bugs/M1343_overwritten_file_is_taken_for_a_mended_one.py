"""The first today.csv of a table fails to load without --append, and the next night overwrites it.
The first night's rows are missing, so a job should wait. The twin, in which the file is mended, must be released.
"""
from plain import plain
from trial import verdict

with plain("a/0") as c:

    def total_after(table, value):
        today = c.root / table / "today.csv"
        today.parent.mkdir()
        for text, code in ("k\n10\n1,2\n", 1), (f"k\n{value}\n", 0):
            today.write_text(text)
            assert c.run("load", table, today)[0] == code
        job = c.answer_or_wait(f"SELECT sum(k) FROM {table}")
        today.write_text("k\n1000\n")
        assert c.run("load", table, today)[0] == 3  # so a script that overwrites the file cannot go on without a flag
        return job

    twin = total_after("mended", 10)
    assert twin[0] == 0 and twin[1].splitlines()[1:] == ["10"], twin
    job = total_after("next_night", 100)
    verdict(job[0] != 0, job)
