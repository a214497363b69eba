"""A bad file should hold only its own partition, and under --on-error quarantine only its bad lines should be missing, and be told of."""
import json
from datetime import UTC, datetime, timedelta

from plain import plain
from sources import attachable_folder, configure
from trial import verdict

first, second, third = (datetime.now(UTC).date() - timedelta(ago) for ago in (3, 2, 1))
CUT, DASH = '{"id": 7, "k\n', '{"id": 8, "kg": "-"}\n'
QUARANTINE = ["--on-error", "quarantine", "--max-rejects", "2"]

with plain("a/1", "b/1") as c:
    shared, wrong = attachable_folder(c), []

    configure(c, dict.fromkeys(c.nodes, "programs: true\n"))

    def put(folder, day, name, start, bad=""):
        (path := shared / folder / f"day={day}" / name).parent.mkdir(parents=True, exist_ok=True)
        lines = [json.dumps({"id": start + i, "kg": 2}) + "\n" for i in range(100)]
        path.write_text("".join(lines[:50]) + bad + "".join(lines[50:]))
        return path

    def expect(what, query, rows, says="", site="a"):
        code, out, error = c.sql(query, site=site)
        if (out if code == 0 else None) != rows or says not in error or not says and error:
            wrong.append((what, query, code, out, error))

    for table in "loaded", "attached":
        verb = table.removesuffix("ed")
        put(table, first, "0.jsonl", 0)
        put(table, second, "early.jsonl", 300)
        c.must(verb, table, shared / table, site="a")
        bad = put(table, second, "0.jsonl", 100, CUT + DASH)
        put(table, third, "0.jsonl", 200)
        code, _, error = c.run(verb, table, shared / table, site="a")
        assert code and f"{bad}: line 51" in error, (code, error)
        expect("another day", f"SELECT count(*) FROM {table} WHERE day = '{third}'", ["100"])
        code, _, error = c.answer_or_wait(f"SELECT count(*) FROM {table} WHERE day = '{second}'", lasting=1)
        if not code:
            wrong.append(("the bad day ran", table))

        c.must(verb, table, shared / table, *QUARANTINE, site="a")
        expect("all days", f"SELECT count(*), sum(kg) FROM {table}", ["400,800"], "lacks 2 rejected lines", site="b")
        expect("a clean day", f"SELECT * FROM {table} WHERE day = '{first}' AND id = 3", [f"3,2,{first}"])
        expect("the lines", f"SELECT file, line, day, error LIKE '%does not fit BIGINT%', length(text) FROM rejects.{table} ORDER BY line",
               [f"{bad},51,{second},false,{len(CUT) - 1}", f"{bad},52,{second},true,{len(DASH) - 1}"])

        put(table, third, "0-again.jsonl", 200)
        assert c.run(verb, table, shared / table, *QUARANTINE, site="a")[0]
        c.must(verb, table, shared / table, *QUARANTINE, "--duplicates", "skip", site="a")
        expect("a batch that came twice", f"SELECT count(*) FROM {table} WHERE day = '{third}'", ["100"])

    c.must("submit", "loaded", "--name", "echoed", "--mapper", "cat", "--reducer", "cat", "--wait", site="a")
    expect("a program's input", "SELECT count(*), max(length(value)) FROM echoed", ["400,12"], "lacks 2 rejected lines")

    (shared / "attached" / f"day={third}" / "0.jsonl").unlink()
    expect("its original has gone", f"SELECT count(*) FROM attached WHERE day = '{third}'", ["100"])
    verdict(not wrong, wrong)
