# M2364: Spark's CSV loads with doubled backslashes unless `--escape` is given

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under R19.
Spark writes a backslash in a quoted field as two. Without `--escape`, a load keeps both, and exits with 0. The script's file imitates Spark's.

## The fix

Unless `--escape` is given, a file is refused if it has two backslashes inside quotes, and no quoted field in it has a lone backslash or a doubled quote, which Spark would not write (`noteEscapes` in `textfile/csv_doubts.go`). [The design](../doubtful-files.md) has the options.

## What it cost

Standard CSV whose quoted backslashes all come in pairs needs `--escape '"'`.

## The test

`TestALineThatLooksLikeNoRowIsRefusedUntilItIsTrusted` in `internal/run/load`, and the script in `check/bugs`.
