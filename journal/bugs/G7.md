# G7: A large load is refused for its message's size, and jobs then run without it

Kind: wrong answer
Status: open

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says that "a failed load holds a job that needs its date". `AnnounceLoad` carries four bytes for each file and every partition's name, but has the ordinary limit of 512 kB.
So a load of over 131,000 files, or a backfill of 20,000 hourly partitions (27 months), is refused with "message size … is larger than configured max", though `BeginLoad` allows 500,000 files.
The failure is announced by the same call, which fails again, and the user is not told. A job on that day then finished with 1 row of 135,001, and exit code 0.
A first backfill will meet the refusal. The cause is `service/service.go:95` and `load/announce.go:55` and `:70`; `SettleLoad` has the same limit, and its error is dropped.
Give both calls `maxLoadRequest`, or send only the samples that the ledger keeps, and say so whenever a failure could not be recorded. Mend G2 with it.
Reproduced 3 of 3 times with G7_large_load_is_refused_and_holds_no_job.py.
