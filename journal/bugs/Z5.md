# Z5: A revert during a drop keeps the dropped day

Kind: wrong answer
Status: open, a race

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use, in a race. Promise 38c.

A day was replaced. `drop --partition` of it is on its way when the replacement is reverted. The drop says "dropped ... at every site" with exit code 0, and jobs go on counting the day's old rows. In either order of the two commands the day ends up empty. The window is from the client's look at the table to the write, so it is a round trip, or all of the time for which the drop is sent again. A proxy holds it open in the script. Seen 3 of 3 times.

Cause: `Load.entered` in ledger/drop.go dates rows that came back by their revert, so `txn.drop` spares them as newer than the drop, and `DropAsOf` succeeds. Fix: for a drop, date such rows by their load; or give `ErrChanged`, on which the client already begins again. The tester's own judge allows this too, and should not.

## What has been done

No fix has been tried yet. `check/bugs/Z5_revert_during_a_drop_keeps_the_dropped_day.py` still shows it with DuckDB 2.0.1, and is expected to fail.
