# M1302: A running total counts a night twice if another user repeats its request id

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An independent tester found it by reading. A job's id comes from the user and the request id. So an administrator who followed the advice to repeat a scheduler's command made a second job for that night.

## The fix

The request id is refused if another user's run that leads to the last output has it. The error gives that job's id for `braid retry`.

## The test

`TestANightIsNotCountedAgainWhenAnotherUserRepeatsItsRequest` in `internal/serve/service`, which fails without the fix.
