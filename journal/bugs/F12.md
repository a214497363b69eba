# F12: An attached folder that is emptied after a failed rewrite drops its site from every job

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md says that a folder which has become empty makes jobs wait "until `braid attach` is repeated". A writer clears its folder and writes one new file, and a job lists it and rightly waits for `_SUCCESS`. The writer fails and clears the folder again. Now jobs finish with none of that site's rows, and no warning. When the writer starts again, they read its half-written files. A job that is already waiting lists again by itself, so one failed overwrite at night is enough.

The first listing retires the old files and records no new ones. The guard then needs `len(records) > 0` (attach/list.go:92), and `Emptied` leaves out the unnamed partition (attach/marker.go:52). Keep "has had files" and "has had a marker" in the attachment itself, until `attach` is repeated.

Reproduced 3 of 3 times with F12_emptied_folder_after_lost_marker.py.

## The fix

An empty folder is refused a listing not only if the last listing had files, but also if the attachment has partitions that are unfinished or have vanished. So no listing erases the note that a marker is missing.

## What it cost

Nothing.

## The test

`TestAFolderThatIsEmptiedAfterAFailedRewriteStillHoldsJobs` in `internal/run/attach`, seen to fail without the fix.

## Attempts to break it

An independent reader took an attached folder, with and without partitions, through six states of a failed rewrite on real processes: a new file without the marker, only `_temporary`, only the marker,
an empty file, nothing, and a file again. A job waited in each, and finished once the files and the marker were there.
