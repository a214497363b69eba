# G2: One request leaves a ledger record that no node can ever read or remove

Kind: security
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

security.md says that "a malformed message or file is refused". The ledger writes maps of any size, but decodes at most 131,072 pairs.
A loader who commits that many partitions breaks `braid tables`, the Postgres catalog, `braid drop --table`, the copying of lists and the giving up of idle loads, for all tables.
Where programs are allowed, an analyst who sends that many `inputs` with `DROP VIEW IF EXISTS x` breaks `braid jobs` and the expiry of all outputs.
Neither record can be dropped, since that reads it first. It takes intent today, because G7 stops `braid load` first; mending G7 alone would expose it.
The cause is `ledger/codec.go:41`, with `ledger/table.go:73` and `service/submit.go:258`. A program with that many files likewise never ends.
Raise `MaxMapPairs` and `MaxNestedLevels` in every decoder of stored data, refuse to write what does not decode, and keep no unused `Inputs`.
Reproduced 3 of 3 times with each of G2_one_load_makes_the_ledger_unreadable.py and G2_one_statement_makes_the_jobs_unreadable.py.

## The fix

The ledger decodes maps as large as it writes, and decodes each record and blob before it writes it. What does not encode or decode is refused; a time after
the year 9999 used to crash the node. A record that is intact but cannot be decoded is left out of the listings of tables, jobs and definitions, so the others are
still listed, dropped and expired. Reading that very record still fails, so its files are kept. A submission may name 10,000 inputs.

## What it cost

Each write decodes its records once more.

## The test

`TestWhatIsWrittenCanBeReadBack` and `TestARecordThatDoesNotDecodeStopsNoListing`. Both failed without the fix.

## Attempts to break it

By reading only. The fate of a job's or a load's files is decided by reading that very record, so leaving it out of a listing deletes nothing, and a table's loads are never passed over, so
no job misses rows. No request was found that still stores such a record.

A second reader forged such records. One job's stopped `Tidy` from clearing away the blobs of the owners after it, and a table's stopped every drain, with no way to remove either. `Tidy` now passes over it.
An administrator's `braid drop --table NAME` now removes a table or a definition that cannot be decoded, and `braid drop ID` such a job, by their keys (`ledger/undecodable.go`). A table goes whole, so that it is never read without some of its rows.
`TestARecordThatDoesNotDecodeCanBeDropped` and `TestAJobThatDoesNotDecodeCanBeDroppedAndStopsNoUpkeep` show it.

`TestOnlyAnAdministratorDropsWhatCannotBeDecoded` does so through the API, for a load, a view and a job.
