# M187: A node that cannot start the planner never stands aside

Kind: crash or hang
Status: fixed

## How it showed, and its cause

An attack on [H13](H13.md). The node looked at its processes only after a task had crashed. One that leads cannot plan without a child, so no task came to crash, and its site's submissions failed for as long as the fault lasted.

## The fix

A planner's process that dies or does not start raises the same doubt as a task's (`Pool.LostChild`).

## What it cost

Nothing.

## The test

The second half of `TestANodeThatCannotStartATaskOrThePlannerStandsAsideAndFailsNoJob` in `internal/node` fails without the fix.
