# M5009: Dropping a column leaves every site paused, for up to 96 seconds.

Kind: crash or hang
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Crash or hang. Plain use, while some site is loading. "The operation's own write guards the answer, and lifts the pause... The window is a second or so" (journal/site-ingest.md). No sound load should be refused (check/promises.md, 152).

`braid drop --column` returns with 0. After that no site can load the table for 12 s, and jobs wait for the open loads. The stall doubles with each further drop.
After three drops in turn, a load at another site with `--patience 20s` took 14 s, and then failed after 25 and 49 s.
In a longer run with six shippers and some faults, four drops stalled all three sites for 15, 28, 52 and 96 s. Loads failed with "this site's loads of the table wait for a change that needs the other sites", though no change was under way. After `drop --load`, the next load took 1.4 s.
It repeated 2 times in 2.

## The cause

The cause, by reading: the first try asks for the pause, and is refused as overtaken by the loads that the pause has published. `Barrier.Update` in internal/ledger/tabledb/barrier.go then keeps the pause on purpose. The client's second try finds the sites paused, so it has not `asked`, and neither `liftWith` nor `lift` opens the grants. Each `Resume` doubles the lead's patience (internal/run/publish/worker.go).

## The fix

Only a barrier gives the whole table, and it notes that the change has relied on the pause. It then lifts that, whoever asked for it, and also after a refusal. It costs nothing, unless two changes share a pause: the slower one then asks again.

## The test

`TestAChangeLiftsAPauseThatItDidNotAskFor` in run/publish, and
`check/bugs/M5009_dropping_a_column_leaves_every_site_paused.py`.
