# M153: Another user's macro gets a query refused as ambiguous

Kind: security
Status: fixed

## How it showed, and its cause

Left over from [G20](G20.md). Once Eve had made a macro `kg.tonnes()`, Ada's `kg.tonnes()` on a column `kg`, by her own macro, was refused every night. A macro in `public` could do the same to a call of a schema's.

## The fix

Of the two meanings, a call has that of the macro which its author owns: the query's user, or in a view the view's owner (`plan/expand/macro.go`).

A call is still refused if its author owns both macros, or neither. Nothing then tells which was meant, and a guess would bring G20 back. `f(x)` and `braid.x.f()` are never ambiguous.

## What it cost

Nothing.

## The test

`cmd/braid/testdata/methods.txtar`, which failed without the fix.

## Attempts to break it

An independent reader undid the fix and saw the test fail, and then ran 12 calls on real nodes: in a lambda, a subquery, a macro's argument and body, another user's view and a CREATE TABLE, on an alias, and in capitals. Ada always got her own macro.
A call in a macro's body has the meaning that its caller owns, since a macro is bound where it is used. So Eve can change what Ada's macro gives to Eve, but to nobody else.
