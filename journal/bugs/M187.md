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

## Attempts to break it

An independent reader made every new process of a real lead fail. It stood aside within 5 s, and nothing failed. With the same fault at all three nodes of the site, all stood aside, and returned within a second of its end.
The loads and queries that had waited then succeeded. Starved cores ([M185](M185.md)) took no node out.
