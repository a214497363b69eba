# M1220: A skipped night stops holding jobs once retention passes it, though a second date would have kept its rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A table lay in `due=.../made=...` and kept 4 days. One site had skipped the night of 7 days ago, whose rows were due up to 5 days later. Jobs waited until retention passed that night, and then counted 0 of its rows, where 3 were still to be kept.
They had only the usual warning about expired rows. [M316](M316.md) had excused every night behind the horizon, since the partitions cannot tell a night that a site skipped from one that has expired there.

## The fix

A night is judged as the horizon reaches it, while all of its rows are still there. The write that lets rows expire also stores which sites then owe it (`Retention.Skipped`, `ledger/nights.go`, `await/skipped.go`).
Those nights hold jobs as any late one does, until they are loaded or sealed, and the next expiry forgets the ones that were. Tables with one date store nothing.

## What else was considered

- **Never excusing a night of such a table.** That brings M316 back: a sound table needs a seal every day. It also misses the night once no site has rows of it left.
- **Storing the nights that each site had.** That grows with every gap, as at a site that is closed at night, and a sound table would pay for it.
- **Keeping the other sites' rows until the night is made good.** Retention may be a legal duty.

## What it cost

The wait lasts even if none of the night's rows would be kept any more, since nobody knows their second dates. A site's newest 250 periods are kept, because a removed site skips another every day.
A night that 571efa79 had already let pass cannot be found again. Nor can one that lies behind the horizon when a site's history is first loaded.

## The test

`check/bugs/M1220_skipped_night_after_retention.py` fails without the fix, and tries both remedies on real nodes. `TestASkippedNightIsOwedAfterRetentionIfASecondDateMayKeepIt` in `internal/ledger` plays 20 nights for two layouts and either site.
