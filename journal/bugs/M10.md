# M10: `braid lab run` could not fetch its outputs once the ledger had lost its majority

Kind: broken promise
Status: fixed

## How it showed, and its cause

`TestANightWithEveryKindOfEvent` failed in one full run of three. It rewinds a voter's disk, and the lab kills a site as soon as the night is over. In that run the voter's successor had been added only a second
before, so two of five voters were left. At 99beb76 the lab's download then fell back by itself, after 50 s, to an unconfirmed read. [B10](B10.md)'s fix took that fallback out of the client, and the lab waited in vain.

## The fix

The lab asks for the output unconfirmed after the same 50 s, as the error tells an operator to (`fetchOutput` in internal/lab/lab.go). The failing test is unchanged.

## What it cost

Nothing.

## The test

`TestAnOutputIsFetchedThoughTheLedgerHasLostItsMajority`, in which the plain read gets no answer.

## Attempts to break it

An independent reader killed two of three sites and restarted the third, and fetched as the lab does. The output came, and one that had been dropped was refused, both with the majority and without it.
