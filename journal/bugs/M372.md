# M372: A table whose only loading site was retired neither waits nor warns

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it. The only site that loaded a table was drained and removed, and its loaders were late on their first night at the heir. A job on that night gave no rows and no warning.
Both waits and warnings were judged site by site. The removed site is excused, and the heir has no history.

## The fix

If only excused sites have had rows that a filter passes, their history still gives the warnings, and a date that the job would have waited for is one too (`Calendar.sitesFor`). The job does not wait, since a removal is how an operator says that a site has stopped.
A table that loses its last declared site stays `--irregular` if it was, so that it gains no such warning. docs/sql.md now says that its seals end.

## What it cost

Jobs on a table that nobody loads any more are warned as if its sites were still there, until it is declared `--irregular`.

## The test

`TestADateThatNoSiteIsLeftToLoadIsDoubted` in `internal/decide/await`. It was seen to fail without the fix.

## Attempts to break it

An independent tester drained and removed a real site. Jobs on the day that was due were warned, also on a table that had been declared with `--seal-by`, and the heir's load ended the warning; an `--irregular` table gave none.
If another site had that day with other labels, a filter on the retired site's label gave no rows and no warning. The rule in docs/sql.md covers only a date that no site has.
