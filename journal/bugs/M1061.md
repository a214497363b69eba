# M1061: Two downloads to one S3 prefix can leave `_SUCCESS` with no rows, or with mixed ones

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A review raced two `get` on a MinIO server, and 10 of 10 times the prefix held only `_SUCCESS`. The first part was to keep other writers out by `If-None-Match`. Above 16 MiB, minio-go sends that header when it
begins a multipart upload, and a store heeds it only on completion. So the loser overwrote the winner's part, took the marker for a stranger, and deleted the part.

[M1062](M1062.md) has the same root: nothing said whose an object was.

## The fix

Each object has a hash of its output's parts as metadata, and is written only if its key is free. A multipart upload has the condition on its completion. If a write fails or its key is taken, the writer looks at the object:
one of its own output counts as written, and any other stops it. The first part goes alone, and the marker last, once a listing shows just the parts with the ETags that were written. Nothing is deleted (`origin/s3_put.go`).

## What else was considered

- **A small object that claims the prefix.** It would stay there for good, among files that programs read by a glob, and parts would still have no owner once someone had removed it.
- **Removing the parts after a failure,** as before. Two downloads of one output may overlap, as when a scheduler repeats a task that only seems dead. One would delete what the other has counted on.
- **No multipart uploads.** One request takes at most 5 GiB, and a fault repeats all of it.

## What it cost

A failed download leaves its parts, without a marker, as a killed one always did. Another output is refused there until they are removed. A repeat needs the right to read objects. The chunks of one large part go one after another, though eight parts go at once.
A store that ignores `If-None-Match` has only the last listing to catch a race. It was tested on Versity's gateway, and not on Amazon's S3.

## The test

`internal/source/origin/s3_put_test.go` races outputs with small and large parts, answers 500 to writes that have landed, and cuts an upload off after each of its requests.
`TestOfTwoOutputsThatRaceForAPrefixOneIsThereWhole` fails with the upload of 571efa79. It and `TestAFolderIsNotMarkedIfAnotherProgramHasChangedIt` replace `TestAFolderIsNotMixedWithAnotherWritersParts`.

## Attempts to break it

An independent tester (a model) ran 40 rounds of three real `braid get` at once, half to a folder and half to a prefix on Versity's gateway. They had one output or several, of 1, 3 or 46 parts, one of them without rows, and 25 of the 120 were killed at a random moment.
Each success had just its own output there, with its marker. After each round all four outputs were sent again, and exactly one succeeded. Eight hidden `.braid-get-` folders were left beside the 20 local destinations, which take room until they are deleted.
