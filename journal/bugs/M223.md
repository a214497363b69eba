# M223: A signer whose clock is behind shortens the certificates that it renews

Kind: broken promise
Status: fixed

## How it showed, and its cause

By reading. A renewal ended a year after the signer's time, even if the old certificate lasted longer. A signer that was almost a year behind would replace one that had eight months left with one that had a day,
and its node would then be locked out until that clock was put right.

## The fix

A renewed certificate never ends sooner than the old one (`Authority.Renew`).

## What it cost

Nothing.

## The test

`TestARenewalByAClockThatIsBehindShortensNoCertificate`, which failed without the fix.

## Attempts to break it

An independent reader only read it.

An independent tester then ran three real nodes, from copies of the program whose clocks were shifted. After a renewal on day 200, a node on day 330 asked a signer on day 1. Its certificate was written again, once, with the same end,
and with right clocks its rows could be read.
