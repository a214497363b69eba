# M7656: A query of `rejects.TABLE` waits for the day whose file had only rejected lines.

Kind: other promise
Status: open

## Who found it

The tester of the clients, after the fixes of M7302.

## How it showed

A job waits in vain, and a regression: a97ca6ca answers. Plain use. Promise 38: a quarantined line is in `rejects.TABLE`.

A site's export has only an error's text, so jobs on that day now rightly wait. The operator asks `FROM rejects.scans` to see why, and that waits for the same day.

## The cause

A reading of `rejects.TABLE` waits as one of the table does, and `HistoriesOf` in `internal/ledger/tabledb/nights.go` now counts such a partition as empty.

## The fix

None yet; `--allow-partial` lists the lines. The fix of M7302 stays, since a short answer is worse than this wait. For a reading of the rejected lines alone, count a partition that has some as delivered.

## The test

`check/bugs/M7656_rejected_lines_cannot_be_read_while_they_hold_a_day.py`.
