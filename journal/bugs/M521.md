# M521: An orderly restart of a node cancels the CREATE of a Postgres or dbt session

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M359](M359.md) found it. After SIGTERM, dbt sent its statement again and was told that its user had cancelled the job. After SIGKILL the same model finished.
`client.Run` cancels its job when its context ends, and a session's context ends with its node as it does with a request to cancel.

## The fix

A node that stops ends its sessions with the cause `client.ErrLeaving`, for which `Run` leaves a `CREATE`, `DROP` or `ALTER` running. The client sees a lost connection and no error. A query's job is still cancelled.

## What it cost

Nothing.

## The test

`check/bugs/M521_restart_of_a_node_cancels_a_postgres_statement.py`, seen to fail without the fix.

## Attempts to break it

In an independent tester's two dbt runs with 16 restarts, by SIGTERM or SIGKILL at random ([M520](M520.md)), no model failed as cancelled. A client's own request to cancel a waiting `CREATE` still ended it, and no table appeared after the seal that it had waited for.
