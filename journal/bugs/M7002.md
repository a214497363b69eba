# M7002: A site that loses two of its log's three disks holds its jobs for an operator, though the third has every write.

Kind: other promise
Status: fixed

## Who found it

The recorded check, at seed 82004. The review of the known limits listed it as N701.

## How it showed

Two disks were lost within seconds of each other. The site began a new epoch, and its jobs waited for `braid forgo`.

## The cause

The survivor could not tell whether the other two had committed anything without it.

## The fix

A node keeps the end of its log beside its certificates, which outlasts its disk. The survivor asks for those, and goes on in the same epoch if most voters' logs ended no later than its own ([the design](../site-log.md#proving-a-survivor-whole)).
If it really lags, or those files are gone too, the site still begins a new epoch, and its jobs wait. It does not look for the splits of the loads that it has forgotten.

It costs one call to each lost voter in a succession.

## The test

`TestTheLastOfThreeDisksGoesOnOnlyIfItProvesWhole` in internal/ledger/voter.
