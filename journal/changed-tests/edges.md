# Changed tests: Postgres clients, programs, table logs and downloads

## `check/bugs/G18_reader_burns_the_nodes_own_cpu.py`

**What.** The value of its `SET` was 600,000 plus signs. It is now `a,a,a...` of the same length.

**Why it was wrong.** psql itself takes time as the square of a run of operator characters. It was still busy on the processor, in its own process, when the
script gave up, so the script printed BUG whatever the node did. The node refuses that same statement at once when pgx sends it, in `TestOneUserHoldsOnlySoMuchOfANode`.

**Why the new one is as strict.** It has as many bytes and words, and the same limit of 10 s. With the program of 99beb76 it prints BUG, after waiting the whole 25 s.

**Checked independently.** The change stands. psql did not get through the old statement in 25 s even inside `\if false`, where it sends nothing to the node.
The new script prints BUG when the limit in `parseSet` is taken out, and right with it. No other reproduction of these bugs was changed.
