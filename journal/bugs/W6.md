# W6: dbt goes on waiting for a machine that died in silence

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Hang; an ordinary fault. Promise 76, "the model connects again and waits for the same job".

The node's machine dies, so nothing closes dbt's connection. The job finishes at the other sites, and 90 s later dbt still waits. The documents name no time, but by reading only the system's keepalive ends the wait, after over two hours.

Cause: `connect` in the adapter's connections.py sets no keepalive. Fix: set `keepalives_idle`, `keepalives_interval`, `keepalives_count` and `tcp_user_timeout`. Other Postgres clients need the same, and docs/analysts.md should say so.

## The fix

The adapter sets TCP keepalives, and a timeout for connecting. A node that is paused or hung has the same effect, and its kernel answers keepalives.
So while a statement runs, the adapter also greets the node on a new connection every 5 s, and breaks the statement's connection if a greeting gets no answer in 20 s (silence.py). The model then goes on as after any lost connection.

Braid's own client already pings over HTTP/2. libpq has no environment variable for keepalives, so `braid env` cannot set them for other Postgres clients, and docs/clients.md names the settings.
A service file could carry them, but would replace the user's own, and is also read by drivers that do not know those keys.

## What it cost

One short connection every 5 s for each statement that takes longer than that.

## The test

`check/bugs/W6_dbt_waits_for_a_machine_that_died_in_silence.py`, and `adapters/dbt-braid/tests/test_silence.py` for a node that accepts connections and says nothing.
