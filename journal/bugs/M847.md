# M847: A script's last pipeline fails unseen behind some calls

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M642](M642.md) found it. A pipeline that ends a function or a script is judged only if braid can tell the callee that nobody tests it. It does not for `env -i ./step`, which drops the variable; for `(exec ./step)` and `find -exec`, which are taken to pass the status on or to test it; for a function whose name is a word on a `trap`'s line; or for a call in text that is made at run time and has a sign of a test, such as `&&`, but no pipeline.

The engineer who fixed [M644](M644.md) named two more places, in which no pipeline is judged at all: the text of a `trap`, and a `sh -c` whose script has variables, behind a launcher that braid does not know, such as a `retry` of the user's.

## What was tried at first

It was fixed in part: `flock FILE ./step` and `flock "$L" -c` are judged, and a variable or a path in a `trap` is no longer taken for a function. Each of the other shapes has a sound twin that braid cannot tell from it yet, and M842 showed that a wrong guess fails sound jobs. No fix was tried for the two places from M644: sound scripts clean up in a `trap` with pipelines that fail, and an unknown program may take its words as data.

## The fix

The node watches processes and reads no script. [M1080](M1080.md) has the account.

## The test

Its shapes, which failed without the fix, are in `TestFailureInAScriptFailsTheCommandHoweverThatIsCalled`, `TestFailureInAnyPipelineFailsTheCommand` and `TestAShellIsCheckedWhereverItsTextComesFrom` in `internal/kernel/confine`.
