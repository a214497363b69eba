# S3: Cursors that are declared before they are moved pass the budget

Kind: security
Status: fixed

## How it showed, and its cause

The tester of stress found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Security; one user with the role submit. Breaks 105, and the 512 MiB of docs/analysts.md.

Two connections declare their cursors over rows of 20 MB, and then move each by one row. Nothing is refused, and the idle node holds over 2 GiB; each further cursor adds about 60 MiB.
Moving each cursor before the next is declared is refused. Unlike W5, this is memory that is kept between messages, with every answer taken.

Cause: `session.addPortal` (pgwire/session.go) checks the budget when a cursor has no block yet. `FETCH` and `MOVE` then read one, and `open` and `ready` ignore the error of `account`.
That also counts only the block, and not the reader's buffers. Fix: reserve before `rows.take` reads a block, and refuse there. By reading, portals that are bound first and executed later do the same.

## The fix

The kernel reports each block's size, and a result reserves four times that before it reads the block. [One budget](../memory-budget.md) has the rule.

## What it cost

A `FETCH` may wait for other results, and is refused if none moves for 10 s. A row of over 128 MiB is refused.

## The test

`TestAResultIsRefusedOnlyOnceNoClientTakesRows`. `check/bugs/S3_cursors_declared_first_pass_the_budget.py` plays it on real processes.
