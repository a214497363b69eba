# M2723: running `braid restore` twice at a node that missed the last restore makes the serving ledger give way, and its confirmed loads vanish

Kind: lost data
Status: fixed

## Who found it

The tester of the fixes to names and clients.

## How it showed

Three sites restored a backup, reached three voters and confirmed a load. At a fourth site, which had been down, the same restore command was run twice, and its node was started. No clock was wrong.
No node stopped. All three voters took the lone ledger, and the sum fell from 11 to 1 with no warning. With one run of the command, the fourth node stops and the sum stays.
The old members keep `ledger.before-restore-N`, so an operator who notices within a day can go back. This is a gap in the fix of M2550, and no regression.

## The promise

If a restore is made on a node that missed another, "a ledger that has several voters goes on, and the nodes of one with a single voter stop" (docs/backup.md; promise 90).

## The cause

`checkRival` (ledger/voter/era.go) takes `higher.After >= lower.Era` as proof that the higher restore knew of the lower. But `After` is only the highest era that the node has met, and that includes its own first try. Eras are minutes of the clock, so that try passes for knowledge of every earlier restore anywhere.

## The proposed fix

Record which restores a node has met, by their `OriginID`, and carry that short list in the origin. A ledger that has several voters gives way only to one that names it.
A smaller fix is that a restore which has never met another node does not count towards `After`: the next one there inherits its `After`, and only takes a higher era.

## The fix

A restore whose node was never started does not count as one that the node has met.
That left a node which was started alone between its two restores. [M2940](M2940.md) has since put the list that the tester proposes in the place of this rule.

## What it cost

Nothing.

## The test

`check/bugs/M2723_repeated_restore_at_a_dark_site_replaces_the_live_ledger.py`, which shows the bug without the fix.
