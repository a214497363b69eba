# M846: A query is refused for a parameter that it does not round

Kind: broken promise
Status: a limit

## How it showed, and its cause

A tester of the fixes found it on real processes. It came with [M654](M654.md). `SELECT coalesce(sum(k), 0.000) FROM t WHERE k > $1` is refused for the string `0.251`, since `checkNarrowing` holds every decimal string of a query against any cast in its plan that loses places.

## What was tried

Nothing was built. To let this query through, the check must follow each parameter through DuckDB's plan, and a mistake in that is a wrong answer. M654 was one, so its fix stays. The error names a remedy that works.

## Why it is a limit

It is a clear failure with a remedy, and no answer is wrong. A narrower check must follow each parameter through DuckDB's plan, where a mistake is a wrong answer. [analysts.md](../../docs/clients.md#postgres-clients) states it.

## The test

`check/bugs/M846_unrelated_parameter_has_a_query_refused.py` is expected to fail.
