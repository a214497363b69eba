# H5: A signer whose clock is months ahead for a moment can never start again

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/operators.md: "Renew certificates: Nothing." A signer that starts with its clock four to twelve months ahead finds its certificate due, signs a new one by that clock, and overwrites the good one. With the clock put right, the node exits with "not yet valid", for months.
By default it is the only signer, so the advice to `braid join` again cannot work, and at a site of one node its rows are out of reach too. By reading, an older certificate needs a smaller error, and the node stays down for as long as that error, less a day.
Cause: `keepRenewed` and `signRenewal` (membership/renew.go:30, 67) use one clock, and `Identity.Save` keeps no old certificate.
A cluster that was switched off until all its certificates expired has no way back for the same reason.
Fix: give a renewed certificate the old one's `NotBefore` (and count the renewal time back from `NotAfter`); or let a signer issue its own afresh when it finds it invalid at start.
Evidence: reproduced with H5_clock_ahead_locks_the_signer_out.py.

## The fix

A renewed certificate is valid from when the old one was, and the time to renew is counted back from its end. So a clock that is ahead only makes it last longer.
A cluster that was switched off until its certificates had expired is [M173](M173.md).

## What it cost

Nothing.

## The test

`TestARenewalByAClockThatIsAheadIsValidAtOnce`, which failed without the fix.

## Attempts to break it

By reading only; nothing else depends on when a certificate begins. A certificate that had expired was still final, which is [M173](M173.md).
