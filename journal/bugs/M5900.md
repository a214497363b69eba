# M5900: A Python call on constants runs again in every task, so one row has several values.

Kind: wrong answer
Status: open

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "A job takes one value of a Python function for each row" (check/promises.md, 166).

`new_id` returns a fresh UUID. On three sites, `SELECT (SELECT new_id(1)) AS run FROM events` gives three different ids, and should give one. So does `WITH this AS (SELECT new_id(1))`.
A join with three rows of `VALUES` or `range()`, each with its own `new_id`, gives nine keys and should give three. The same rows from a loaded table give three.
By hand, `WHERE id = (SELECT draw(1) * 450)` on a unique id, with a random `draw`, matched 0, 1 and 3 rows. A function that reads the clock should be affected alike. It repeated 3 times in 3.

## The cause

The cause (read, not traced): `chooseJoin` in internal/plan/split/join.go pastes the SQL of an input that reads no table (`isInline`) into the other side's map. `repeatsCalls` in split/python.go counts calls in the stages' text, finds one, and does not see that every task runs it. `calls.kept` would not keep it either, since `isTogether` is true for such an input.

## The fix

None yet. The finder proposed this. Never paste an input that calls a function which may vary. Compute it once as a stage, and broadcast that.

## The test

`check/bugs/M5900_python_call_on_constants_runs_again_in_every_task.py`.
