# M1221: The Go client takes `gs://bucket/x` for a local path

Kind: lost data
Status: fixed

## How it showed, and its cause

[M1060](M1060.md) was mended in the command line alone. `Save` and `Get` still made a local folder named `gs:`, and `Backup` and `SavePart` wrote into one that was there.

## The fix

The check is `client.CheckLocal`, and those methods call it. The command line calls the same function before it connects, for its exit code of 2 and for the paths that never reach the client. The client refuses `s3://` too, since only `braid get` writes to a store.

## The test

`TestAURLIsNotTakenForALocalPath` in `client`.
