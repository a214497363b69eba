# M845: A `coproc` that fails is not seen

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M643](M643.md) found it. `coproc awk ...; wait` finished with one of four rows though awk exited with 3. Braid took only a command before `&` to be in the background.

## The fix

A coprocess is noted and judged as the background commands of a script that reads `$!` are, and shares their limit, [M760](M760.md).

## What it cost

A script with a coprocess that fails, and whose status it does not test, now fails the job.

## The test

`TestACoprocessThatFailsIsSeen` in `internal/kernel/confine`, seen to fail without the fix.

## Attempts to break it

A second tester ran 169 command lines and scripts as jobs on a real node, at 9937895b and at c0ecb245, and compared the results. Some 25 have a coprocess, named or not, killed, closed or left running. One differs: `read a || exit` ends the coprocess with 1 at the end of its input, which now fails the job, as the cost above says.

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
