# M1080: A command that fails outside a pipeline is not seen

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A review of the open bugs derived it from their cause, as its case N6. The mapper `awk 'NR == 3 {exit 3} {print}' > f; cat f` finished with 2 of 4 rows, and no warning.

Braid read each shell script and put checks into it, around pipelines and background commands only. It had to guess from the text whether the script tests a status.
[M760](M760.md), [M847](M847.md) and [M848](M848.md) were guesses that hid a failure, and [M892](M892.md) one that failed a sound job. [M891](M891.md) came from running the edited text in bash.

## The fix

Every process that a shell starts must end well, unless it runs under `unchecked`. The node learns the statuses from Linux, and edits no script.
[Exit statuses](../exit-statuses.md) has the design and its numbers.

## What it cost

A script that allows for a failure, or leaves a helper running, needs `unchecked`. A node needs bash, and permission to trace its own children.

## The test

`check/bugs/M1080_failure_that_the_script_goes_on_from.py` runs a real node as root, as an ordinary user without capabilities, and without ptrace. At 571efa79 all three gave 2 of 4 rows.
`TestAFailureThatTheScriptGoesOnFromFailsTheCommand` in `internal/kernel/confine` has the same shape and others.
