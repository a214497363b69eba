# M1124: Times that were known to be in UTC lost their zone

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Text that ends in ` UTC`, and `INT96` timestamps, became `TIMESTAMP`. In a job with `--time-zone` they fell on the wrong day. So did `...Z`, if a site without zones had loaded first.

## The fix

Both are `TIMESTAMPTZ`. They go into a `TIMESTAMP` column only with `--type`. An attached `INT96` file is still read in place, with its zone added by the scan.
The options are in [types-on-the-way-in.md](../types-on-the-way-in.md).

## The test

`TestATimeThatIsKnownToBeInUTCKeepsItsZone` in `run/load`; `TestWhatAnAttachedFileSaysOfItsValuesIsHeeded` in `run/attach`.
