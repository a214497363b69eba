"""Under --duplicates skip, a follower loads a file that has the bytes of another, if it looked while that file was being written.

The rows then count twice. They should count once, as they do when the follower first sees the file whole.
"""
from guarding import Follower, lines, rows
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    def deliver(table, pieces):
        with Follower(c, table, "--duplicates", "skip") as f:
            f.append("batch-7.jsonl", lines(0, 2000))
            assert f.has(1999)
            for n, (start, end) in enumerate(pieces, 1):
                f.append("resent-7.jsonl", lines(start, end))
                for later in 10000 * n, 10000 * n + 1:  # The second shows that a whole round has passed.
                    f.append(f"other-{later}.jsonl", lines(later, later + 1))
                    if not f.has(later):
                        return f"the follower exited: {f.said.read_text().partition('braid: ')[2].splitlines()[0]}"
            assert (f.folder / "batch-7.jsonl").read_bytes() == (f.folder / "resent-7.jsonl").read_bytes()
            return rows(c, f"SELECT count(*) FROM {table} WHERE id < 2000")[0]

    assert deliver("whole", [(0, 2000)]) == "2000"
    seen = deliver("pieces", [(0, 1000), (1000, 2000)])
    verdict(seen == "2000", f"a batch of 2000 rows came twice, and the result is: {seen}")
