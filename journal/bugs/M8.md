# M8: A VARIANT that Parquet cannot hold still fails late if it was made without a cast

Kind: broken promise
Status: open

## How it showed, and its cause

An independent reader found this while trying to break [E15](E15.md). `coalesce(NULL::VARIANT, to_days(days))` is accepted and then fails, since the refusal at submission looks only at casts. No answer is wrong.

## What was tried

Only E15's fix.

## The test

M8_variant_without_a_cast_fails_late.py is expected to fail.
