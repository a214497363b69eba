# M383: A sandbox that is paused before it has asked to die with its parent outlives its killed node

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the fix of [M109](M109.md) found it, by stopping sandboxes from outside as they appeared. A new process waits for its parent to write its user maps before it asks to be killed with that parent, and Linux clears the request
at its change of user. A process that was stopped at either moment stayed for ever. A test then showed that braid's own pause of a task can hit that moment too.

## The fix

A pause passes over a command until it has confined itself and become a shell, by when the request is final (`Stop` in `internal/kernel/proctree`). A command that is still starting therefore runs, and notices by itself that its parent has gone.
A task's process that finds its node dead also kills its commands before it ends (`exit` in `kernel/serve.go`), which covers one that somebody else has stopped.

If another program stops a sandbox in that millisecond, and the task's process is then killed with SIGKILL too, no process of braid is left to act. What stays runs nothing.

## What it cost

A command that starts just as its task is paused runs until the pause is next repeated, about a tenth of a second later.

## The test

`TestACommandThatIsPausedAsItStartsDiesWithItsKilledParent` and `TestACommandThatIsStoppedFromOutsideAsItStartsDiesWithItsNode`. Each was seen to fail without its part of the fix.

## Attempts to break it

An independent tester ran the finder's script again on a real node: ten sandboxes were stopped from outside as they appeared, and the node was killed each time. None was left.
Braid's own pause of a starting task was only read.
