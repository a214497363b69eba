# G20: Another user's schema takes over a macro that is called as a method

Kind: security
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

security.md says that a user "does only what the roles allow", and braid refuses macros that "would change every user's queries" (docs/sql.md).
Ada's `SELECT sum(kg.tonnes()) FROM crates` gave 5, by her own macro. Eve then made a schema `kg` with a macro `tonnes()`, and Ada's same query gave 666.
Any analyst may claim a schema that is named like a column. It takes intent, and a victim who calls macros in this style.
The cause is `plan/expand/macro.go:22`, which tries the schema first, as DuckDB does for its single user. Refuse the call as ambiguous when both readings find a macro.
Reproduced 3 of 3 times with G20_schema_takes_over_a_method_call.py.

## The fix

A call `x.f()` is refused if it could be either the macro of a schema `x`, or another macro on a column `x`. `braid.x.f()` and `f(x)` each have one meaning.

## What it cost

Some calls are refused that DuckDB answers, but not one of a macro that its author owns ([M153](M153.md)).

## The test

The case "a schema does not take over a call on a column" of `TestAnswersAreDuckDBs`, which failed without the fix.

## Attempts to break it

An independent reader made the call in a macro, a view, a correlated subquery, a list comprehension, a table function, VALUES, and on an alias. The macro kept its own meaning, and the rest were refused. None gave the other user's value.
