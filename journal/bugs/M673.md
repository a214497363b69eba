# M673: A job waits for ever for an output whose sites have both been removed

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. Both sites of a made table were lost and removed by force. A query on it ran on and on, saying that a site was dark. A part counted as gone only when a site said that it lacked it, which a removed site never does.

## The fix

A job that has been held up for 30 s fails, with the remedy, if a part of its input is named only at removed sites (`reread` in `driver/reread.go`). The wait lets the other sites name copies that a restored ledger does not know.

## What it cost

Nothing.

## The test

`TestAJobFailsWhenBothSitesOfAnOutputHaveBeenRemoved` in `internal/node`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix held a job up with a dark site for over 30 s. One whose input was drained to another site meanwhile finished. One whose input's two sites were removed by force failed with the remedy,
though only once the dark site was back; without the fix it went on waiting, even if it had mapped that input before. No job was found that fails now and finished before.
