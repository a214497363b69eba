# M5100: `braid get` into an earlier download's folder reports success after a DELETE, and leaves the deleted rows there.

Kind: wrong answer
Status: fixed

## Who found it

The tester of copies by key, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "A folder or a prefix must be empty, or hold only this output" and "Every byte is checked against its hash" (`braid get --help`).

A table of 1,000 rows is fetched with `braid get t export/`. `DELETE FROM t WHERE k < 10` follows, and then the same `get`. It exits with 0 and prints "saved 990 rows", but it has written nothing. The folder still has all 1,000 rows. So a script that exports a table again after an erasure hands out the erased rows. After an INSERT the folder is refused, as it should be. It repeated 3 times in 3. It is new: c29452b6 refuses the folder.

## The cause

`holds` in `client/output.go` compares the folder's files with `Part.File.Hash`. For a segment with a mask, that is the hash of the stored file, with its deleted rows. A DELETE adds no segment, so the old download matches.

## The fix

Before it compares a folder, `Save` reads each part that has deleted rows, and so learns the hash of what it would write. A folder with the earlier rows is then refused, as after an `INSERT`.

## What it cost, and what is left

A repeat reads those parts again.

## The test

`check/bugs/M5100_get_reports_success_over_deleted_rows.py`.
