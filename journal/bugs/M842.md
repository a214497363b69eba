# M842: A call or a `wait` that the script does test fails the job

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M642](M642.md) found it. The call ended a branch of a tested function, or came before a bare `return`, a comment or `[ 0 -eq $? ]`, or was `command wait`. Braid's rules for what is tested had been made for pipelines, and were too narrow for every call. The engineer who fixed it found the same in text such as `eval "$name || next"`, whose calls took over the word that the `eval` itself was not tested.

## The fix

Calls and waits have rules of their own, which know those shapes. Pipelines keep theirs, except that a comment may stand before the test. In text that another script runs, each tested call is told so. Short text made at run time is not parsed, so all its calls count as tested if it has a sign of a test; [M847](M847.md) lists that.

## What it cost

A call counts as tested if the next statement only prints `$?`, as a `wait` did already.

## The test

`TestACallOrWaitThatIsTestedIndirectlyDoesNotFail` in `internal/kernel/confine`, seen to fail without the fix.

## Attempts to break it

A second tester ran 169 command lines and scripts as jobs on a real node, at 9937895b and at c0ecb245, and compared the results. Calls that were tested through functions, `eval`, `xargs`, `case` and `$?` gave the same rows. A `wait` that ends a loop whose status is then tested fails the job, and did not before (M892).

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
