# M4: A Postgres parameter without a type is still rounded in a few places

Kind: wrong answer
Status: open

## How it showed, and its cause

The attempt to break [G21](G21.md) left these. Braid checks a string that DuckDB would convert to a column's type. It does not see one that is first a column of text, as in
`JOIN (VALUES ($1)) v(x) ON kg = x`, one in a macro's body, or more than 32 in `VALUES`. DuckDB then rounds `'2.6'` to 3, where Postgres gives an error.

## What was tried

Only G21's fix, which goes by the query's tokens. A fix is left to try: refuse, for Postgres clients, any comparison of text with a number.

## The test

M4_parameter_in_values_is_rounded.py is expected to fail.
