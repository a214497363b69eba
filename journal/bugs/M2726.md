# M2726: after `RESET braid.resend_id` brings back the id that a connection began with, a new write is confirmed and not made

Kind: lost data
Status: fixed

## Who found it

The tester of the fixes to names and clients.

## How it showed

A connection had `-c braid.resend_id=X` among its options. It inserted a row, set another id for a second insert, reset the setting, and inserted a third row with the text of the first.
Each was answered with `INSERT 0 1`, and the table had two rows. It showed in every run, and 66e960da does the same. It takes an id among the options, which the documents do not suggest.

## The promise

Each statement takes effect once (docs/clients.md). The client never set the same id again, so it did not ask for a repeat.

## The cause

`requestIDs.settle` (pgwire/resend.go) forgets the counts of all other ids, since "only a SET can change the id". But `RESET` can too, and the numbers of the default id then begin again at 1.

## The proposed fix

Keep the count of the connection's default id in `settle`.

## The fix

The count of the id that a connection began with is kept too, and a `RESET` does not begin it again as a `SET` does.

## What it cost

Nothing.

## The test

`check/bugs/M2726_reset_of_the_resend_id_swallows_a_write.py`, which shows the bug without the fix.
