# M652: A `_SUCCESS` above the attached location is not seen

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it, at c0ecb245. `out/region=north` was attached, and the marker was `out/_SUCCESS`. While `out` was written again, a job finished with the first new file. Only markers below the location were looked for.

## The fix

Before and after each listing, braid also looks in each folder from which only `column=value` folders lead to the location. A marker there counts if both looks find it.

## What it cost

For a location that is a partition in a store, four more requests for each such folder and listing. Other locations have no more.

## The test

`TestAFolderThatIsWrittenAgainHoldsJobsUntilItsOwnMarkerIsBack` in `internal/run/attach`, whose case "marked above the location" failed before the fix. The tester's script was run again, and was right.

## Attempts to break it

An independent tester attached a folder two levels below its marker on a real node, and a partition in a stand-in for a store. Jobs waited while the marker was gone. A store that denied every look above the location, with AccessDenied or a bare 403, held nothing.
