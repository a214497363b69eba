# M1020: A job that reads its own last output is stuck for good after one failed night

Kind: broken promise (the advice does not work)
Status: fixed

## How it showed, and its cause

A tester who tried braid as a new user found it. Night N failed at its deadline, and night N+1 was refused. The refusal became the name's newest job, so a repeat of N had "lost its name", and any other request was told to run the refusal again.

## The fix

Refused nights keep their turns, and repeating the nights in order with `--retry` mends the job. [The journal](../own-output.md) has the rule and its limits.

## The test

`cmd/braid/testdata/own_output.txtar`, and `TestTheInputOfNightsThatMustBeRepeatedOutlivesItsName` in `cmd/braid`. Both fail without the fix.
