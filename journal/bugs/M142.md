# M142: A listing that runs while attached files are swapped may have both versions, or neither

Kind: wrong answer
Status: fixed

## How it showed, and its cause

docs/analysts.md admitted it. A folder is walked, and a store lists a page at a time, so a rename from one part to another can be missed or seen twice.

## The fix

A listing that would change the table is taken only if the next has all its files, unchanged (`attach/settle.go`). If known files have gone, the first is never taken alone. After five listings that disagree, jobs wait and say why.

No fix is possible for a writer that rests between two files: the location then really has only those, and looks like any other. A seal or a `_SUCCESS` file tells the two apart.

## What it cost

A location that has changed is listed twice, or more. One whose files are removed faster than it can be listed holds its jobs until that ends.

## The test

`TestAListingThatMetASwapIsNotTaken` in `internal/run/attach`, which failed when the first listing was always taken.

## Attempts to break it

On a real node, an independent reader wrote to a folder every 0.4 s that took about a second to list. With new files that kept arriving, jobs ended in 3 s.

**A CSV file that kept growing broke the first version:** no two listings agreed, so every job waited. Once a file has grown twice running, those that grow are now taken as they were last seen, and the same jobs end.
Each is still read only in the version that was listed. The test's cases of a growing file failed without that.

**A log that was rotated broke that second version,** and gave short answers. See [M200](M200.md).

**So did a rename during the second listing.** See [M281](M281.md).
