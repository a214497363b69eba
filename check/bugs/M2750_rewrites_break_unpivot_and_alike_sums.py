"""M2750: `UNPIVOT ... ON text::TIMESTAMP` fails, and so does a difference of two times beside a time less an interval whose columns have the
same names."""
from plain import plain
from trial import verdict

with plain("east/a") as c:
    (path := c.root / "e.csv").write_text("k,opened,closed\n1,2027-01-05 10:00:00,2027-01-06 10:00:00\n")
    c.must("load", "e", path, "--type", "opened=VARCHAR", site="east")
    sums = ("SELECT (since + span)::DATE FROM (SELECT closed::TIMESTAMPTZ AS since, to_days(k) AS span FROM e) "
            "UNION ALL SELECT since + {0} FROM (SELECT closed::DATE AS since, k::INTEGER AS {0} FROM e)")
    for control in sums.format("n"), "UNPIVOT (SELECT k, opened::TIMESTAMP AS opened, closed FROM e) ON opened, closed":
        c.must("sql", "--time-zone", "Europe/Berlin", control)
    failed = []
    for query in ("UNPIVOT e ON opened::TIMESTAMP, closed", sums.format("span"),
                  "SELECT date_diff('day', t, now()), date_diff('day', t, ended) FROM (SELECT closed::TIMESTAMPTZ AS t, NULL AS ended FROM e)"):
        code, _, error = c.run("sql", "--time-zone", "Europe/Berlin", query)
        assert code is not None
        if code:
            failed.append((query, error[:170]))
    verdict(not failed, failed)
