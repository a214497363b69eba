# M7364: A Python function's argument is rounded or cut to its declared type, with no error.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Wrong answer. Plain use. Braid "gives DuckDB's answer" (docs/sql.md), and a function runs "like a vectorised UDF" (docs/python.md). The manual does not say that arguments are cast.

A function takes a `BIGINT`. A later load widens its column to `DOUBLE`, as docs/files.md allows. The nightly query goes on, and the function gets 7 for 6.6. DuckDB 2.0.1 refuses the call: "No function matches the given name and argument types".
So a `TIMESTAMP` loses its time for a `DATE`, 1.256 becomes 1.26 for a `DECIMAL(10, 2)`, the text `'2.5'` becomes 3, and a struct's unknown field is dropped. A parameter of the type `numeric` has three places.

## The cause

Inferred from the results: a call is expanded with an explicit `CAST` of each argument to its declared type, which allows every conversion. DuckDB allows a function only the implicit ones, which lose nothing of this kind.

## The fix

None yet. The finder proposed this. Refuse an argument that DuckDB would not cast implicitly, or fail on a value that the cast changes.

## The test

`check/bugs/M7364_python_functions_arguments_are_rounded.py`.
