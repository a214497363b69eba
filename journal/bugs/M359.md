# M359: A dbt model that fails because its node dies still replaces its table, and its post-hooks never run

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients found it. The node that dbt talked to was killed while a model waited for a late site. dbt reported an error, but the `CREATE` went on, as it is meant to ([M161](M161.md)), and later replaced the table with rows that its post-hook would have rejected.
The adapter took a lost connection for a failed statement.

## The fix

The adapter follows the job. It sets `braid.resend_id` before each message, from which the node makes the request ids of the message's statements. If the connection is lost, or the node says that it cannot reach the cluster, the adapter connects again, restores the session's settings and sends the same message. That gives the first try's job, so the statement happens once, and the hooks run after it.

A client that reaches no node can neither cancel a job nor learn its outcome. So after five minutes of that, or an interrupt, the error says that the outcome is not known, as `braid sql` does. The next run puts back a table that has hooks.

## What it cost

One more round trip to the node for each of dbt's statements, and a new setting. A model takes five minutes to fail if its nodes are gone for good. The adapter needs nodes that know the setting.

## The test

`TestADbtModelFollowsItsJobWhenItsNodeDies` in `internal/serve/pgwire`, seen to fail without the fix.

## Attempts to break it

An independent tester killed a real node under a waiting dbt model whose pre-hook had set the search path and the time zone; the model followed its job and gave the right row. Two gaps showed. A node that dies between two statements is not waited for, so after 15 s without it the table kept a row that its hook rejects (reported as M520), and SIGTERM cancels the job, so that the model fails (M521).
