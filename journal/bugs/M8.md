# M8: A VARIANT that Parquet cannot hold still fails late if it was made without a cast

Kind: broken promise
Status: fixed

## How it showed, and its cause

An independent reader found this while trying to break [E15](E15.md). `coalesce(NULL::VARIANT, to_days(days))` is accepted and then fails, since the refusal at submission looks only at casts. No answer is wrong.

## The fix

The refusal reads DuckDB's bound plan, which has every cast, also those that DuckDB adds for a `coalesce`, a CASE, a list or a UNION (`plan/storable.go`).

## What it cost

Nothing.

## The test

`TestWhatAnOutputCannotHoldIsRefusedAtOnce` in `internal/plan` has six such forms, which were accepted without the fix. `TestAVariantBesideAnIntervalIsAccepted` guards the other side.

## Attempts to break it

An independent reader tried 32 ways to make a VARIANT, among them in a lambda, a window's default, VALUES and a struct's field. Each that had an interval or a bit string was refused at submission, and the sound ones ran.
A VARIANT of a HUGEINT beyond 64 bits fails when it is written. That depends on the value, which a submission cannot know.
