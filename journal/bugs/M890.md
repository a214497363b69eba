# M890: Data after a script's `exit` is edited

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. It came with [M844](M844.md), since which a script that needs no bash is edited in place. Lines of data after its `exit` that looked like calls, such as `$5`, reached the rows with braid's assignment before them.

## The fix

Nothing is edited after a statement at the top level that ends the shell (`judgedText` in `confine/nested.go`).

## What it cost

Nothing.

## The test

`TestDataAfterAScriptsExitIsLeftAsItIs` in `internal/kernel/confine`. It failed without the fix. The tester's script then passed.

## Attempts to break it

Nobody has attacked this fix.

## Since then

The code that read shell scripts is gone ([M1080](M1080.md)). [This list](../changed-tests/exit-statuses.md) says what became of its tests.
