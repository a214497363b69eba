# B2: A site is removed on the word of a rotten copy, and the output is then at one site

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/independent-check.md (seed 4102), which says "it takes two such sites to lose a part". One rotten copy is enough to break the brief's third promise.
An output lies at two sites. One is drained, and a third gets a copy. The other holder's copy has rotted unseen, and `remove` exits with 0.
The manifest names two sites, but the output does not survive the loss of the third. When two sites shrink to one, the removal alone loses it.
The cause is that `heldAt` (internal/serve/membership/outputs.go:192) only asks the lead's list for copies that were never dropped. The journal declined to read them back because a drain asks
every few seconds. But the search now runs in the background and remembers its result, so `keep.Confirm` can be called once for every file, as it is for those made again.
The reproduction rots the copy after the drain has ended, so the search that `remove` starts must do the reading.
Reproduced 3 of 3 times with B2_site_removed_on_a_rotten_copy.py.

## The fix

Every site that stays reads back each file that it shares with the leaving site (`membership/outputs.go`), and not only those that it once gave up. The reading is kept and repeated
as in [B1](B1.md), so a removal reads afresh. Its time limit grows with the output.

## What it cost

A site's drain reads the other copies of its outputs once, and a short one twice.

## The test

`TestASiteIsNotRemovedOnTheWordOfARottenCopy`, in `internal/serve/membership`, which was seen to fail without the fix.

## Attempts to break it

An independent reader found that a long reading was not repeated ([M26](M26.md)), and that an output could be published behind the check ([M24](M24.md)).
