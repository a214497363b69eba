"""shapes.py MILLIONS [NAME...]: queries that are hard to split, over three sites with two slots of 256 MB each."""

import shutil
import sys

from harness import Lab, say

WINDOW = "SELECT sum(hash(id, r)) FROM (SELECT id, {} AS r FROM t)"
GROUPED = "SELECT sum(hash(k, r)) FROM (SELECT v % 100 AS k, {} AS r FROM t GROUP BY k)"
QUERIES = {
    "arg_max": GROUPED.format("arg_max(tag, id)"),
    "arg_max_3": GROUPED.format("arg_max(tag, id, 3)"),
    "fsum": GROUPED.format("fsum(ref)"),
    "group": "SELECT sum(c * c) FROM (SELECT count(*) AS c FROM t GROUP BY lower(tag))",
    "collate": "SELECT sum(c * c) FROM (SELECT count(*) AS c FROM t GROUP BY tag COLLATE nocase)",
    "window_many": WINDOW.format("sum(v) OVER (PARTITION BY ref // 100 ORDER BY id)::BIGINT"),
    "window_few": WINDOW.format("lag(tag) OVER (PARTITION BY v % 3 ORDER BY id)"),
    "window_none": WINDOW.format("avg(v) OVER (ORDER BY id ROWS 7 PRECEDING)"),
}


def main(rows: int, names: list[str]) -> None:
    with Lab({site: "nodes: 1, cores: 2, memory_mb: 512" for site in "abc"}, lambda a, b: (2000, 10)) as lab:
        for i, site in enumerate(lab.sites):
            select = f"""SELECT range * 3 + {i} AS id, (hash(id) % {rows})::BIGINT AS ref, (hash(id, 1) % 1000)::INT AS v,
                if(id % 2 = 0, 'parcel-', 'PARCEL-') || lpad((hash(-id) % {rows})::VARCHAR, 17, '0') AS tag
                FROM range({rows // 3})"""
            lab.load(site, select)
        for name in names:
            want = lab.plain_answer(QUERIES[name])
            shutil.rmtree(lab.root / "spill", ignore_errors=True)
            before = lab.usage()
            say(name, s=lab.ask("a", QUERIES[name], want), **lab.since(before))


if __name__ == "__main__":
    main(int(float(sys.argv[1]) * 1e6), sys.argv[2:] or list(QUERIES))
