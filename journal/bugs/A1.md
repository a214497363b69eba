# A1: A load that a full ledger refuses leaves no trace, so jobs finish without its rows and a seal passes

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says "A failed load holds a job that needs its date", including one that "was refused with files that the table lacks". This is also the brief's second promise.
A site has loaded one file of a day. Its next load is refused, as the ledger is over its quota. Once there is room, a job on that day exits with 0 and no warning, without those rows, and a plain `seal` is accepted.
The ledger can free room by itself, so a short spell at night is enough, and it strikes every site at once. `AnnounceLoad` (internal/serve/service/load.go:70) refuses for the quota just as `BeginLoad` does, and `announceFailure`
(internal/run/load/announce.go:76) passes over a refusal in silence. Let the record of a failure through above the quota, as a seal is. For the whole class (A2, B3, F3, F4, G7), let only an acknowledged record count as "the site has heard".
Reproduced 3 of 3 times with A1_load_refused_by_a_full_ledger_holds_nothing.py.

## The fix

`AnnounceLoad` is let through above the quota, as a seal is. If etcd itself takes no write, the site's nodes keep the notice. See [the account of owed loads](../owed-loads.md).

## What it cost

A full ledger grows by a proof of about 100 bytes for each refused command, and by a bounded record of its failure.

## The test

`TestAFullLedgerRefusesOnlyNewWorkAndRecovers` in `internal/node` now demands that the refused load is owed, and was seen to fail on the code before the fix.

## Attempts to break it

See [the account of owed loads](../owed-loads.md#attempts-to-break-it).

Another independent reader filled a real ledger, had loads refused for a dated table, an undated one and a new one, restarted that site, and made room. A seal was refused meanwhile, each job
waited until its load was repeated, and a refused repeat of loaded files held none. What a full ledger still takes is in [M138](M138.md).
