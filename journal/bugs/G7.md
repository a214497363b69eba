# G7: A large load is refused for its message's size, and jobs then run without it

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says that "a failed load holds a job that needs its date". `AnnounceLoad` carries four bytes for each file and every partition's name, but has the ordinary limit of 512 kB.
So a load of over 131,000 files, or a backfill of 20,000 hourly partitions (27 months), is refused with "message size … is larger than configured max", though `BeginLoad` allows 500,000 files.
The failure is announced by the same call, which fails again, and the user is not told. A job on that day then finished with 1 row of 135,001, and exit code 0.
A first backfill will meet the refusal. The cause is `service/service.go:95` and `load/announce.go:55` and `:70`; `SettleLoad` has the same limit, and its error is dropped.
Give both calls `maxLoadRequest`, or send only the samples that the ledger keeps, and say so whenever a failure could not be recorded. Mend G2 with it.
Reproduced 3 of 3 times with G7_large_load_is_refused_and_holds_no_job.py.

## The fix

`AnnounceLoad` has the size limit of `BeginLoad`, and `SettleLoad` has become its last stage. What the ledger stores of a notice is bounded, whatever it holds. The first notice has only the arguments, so the load is owed even if a later one is refused. See [the account of owed loads](../owed-loads.md).

## What it cost

With over about 250 dates in one failure, it is recorded by month or year, or as any partition, and holds more jobs than it must.

## The test

`TestALoadOfVeryManyFilesCanBeAnnounced` in `internal/serve/service`, seen to fail with the ordinary limit, and `TestFailuresTakeLittleRoomAndForgetNoPartition` in `internal/ledger`.

## Attempts to break it

See [the account of owed loads](../owed-loads.md#attempts-to-break-it).

Another independent reader had a load of 25,000 hourly partitions fail in its search, on real processes. Jobs and a seal were held, until `forgo`. So was a job on a day outside that load, as the cost above says.
