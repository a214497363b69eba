# W6: dbt goes on waiting for a machine that died in silence

Kind: crash or hang
Status: open

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Hang; an ordinary fault. Promise 76, "the model connects again and waits for the same job".

The node's machine dies, so nothing closes dbt's connection. The job finishes at the other sites, and 90 s later dbt still waits. The documents name no time, but by reading only the system's keepalive ends the wait, after over two hours.

Cause: `connect` in the adapter's connections.py sets no keepalive. Fix: set `keepalives_idle`, `keepalives_interval`, `keepalives_count` and `tcp_user_timeout`. Other Postgres clients need the same, and docs/analysts.md should say so.

## What has been done

No fix has been tried yet. `check/bugs/W6_dbt_waits_for_a_machine_that_died_in_silence.py` still shows it with DuckDB 2.0.1, and is expected to fail.
