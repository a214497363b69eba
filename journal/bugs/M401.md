# M401: Beside a growing log, a swap for larger files is seen half done

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The author of the fix of [M200](M200.md) noted it. Once any file had grown twice running, every file that was larger than in the listing before was taken as it was last seen. If two files were replaced during that listing,
one before it was looked at and one after, the job read the new rows of the one and the old rows of the other.

## The fix

Only a file that has itself grown twice running is taken as it was last seen (`attach/settle.go`). Any other change needs a further listing. So the files that a job reads were all there together,
but for those that their writer makes longer during every listing. Each of those is read whole, in one version that is no older than the job, which is what docs/analysts.md promises.

## What it cost

One more listing when a file grows now and then beside one that always does.

## The test

The case "larger files beside a growing one" of `TestAListingThatMetASwapIsNotTaken` in `internal/run/attach`, which failed without the fix. One older case was [changed](../changed-tests/third-fsql.md).

## Attempts to break it

On a real node, an independent tester replaced two files with larger ones as each job began, beside a log that grew 1, 5 or 30 times a second. Of 24 jobs, 23 read both files in the same version, and one still waited at its deadline of 8 s.
At 200 rows a second none of 12 jobs got that far, since the log changed before it was read, as [M200](M200.md) notes.
