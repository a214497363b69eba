"""Any user who may submit can create the schema rejects, and a table in it. That table then answers everyone's queries on a loaded table's rejected lines.

The user needs no right to the loaded table. The statements should be refused, or rejects.TABLE should still give the rejected lines.
"""
from guarding import QUARANTINE, add_user, lines, rows
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    add_user(c, "bob")
    c.must("sql", "REVOKE SELECT ON FUTURE TABLE payments FROM PUBLIC")
    (c.root / "payments.jsonl").write_text(lines(0, 100) + '{"id": 10\n' + lines(101, 200))
    c.must("load", "payments", c.root / "payments.jsonl", *QUARANTINE, site="a")
    query = "SELECT line FROM rejects.payments"
    assert rows(c, query) == ["101"]
    assert c.sql(query, site="bob")[0] == 3

    c.run("sql", "CREATE SCHEMA rejects", site="bob")
    c.run("sql", "CREATE TABLE rejects.payments AS SELECT '' AS file, 0 AS line, '' AS error, '' AS text WHERE false", site="bob")
    code, seen, error = c.sql(query)
    verdict(code == 0 and seen == ["101"], f"an administrator's query on the one rejected line gave {seen}, with the exit code {code} and the message {error!r}")
