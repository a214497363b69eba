# L4: A heal changes values, if their column has been widened since

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

ledger/load.go says that a load which heals "changes no row", and so lets it pass a seal. A file is loaded with `--type v=FLOAT --type seen=TIMESTAMP`, and another site's load widens these to `DOUBLE` and `TIMESTAMP_NS`. After a heal with the same file and options, `v` is 0.1 where it was 0.10000000149011612, and the time has gained three digits. The new values are nearer to the file, so the harm is small: sums and joins differ from those before the heal, and by reading also in a sealed partition. It needs a narrow `--type`, a widening and a heal, so it is the least of these.

The heal converts to the table's present types (`begun.Columns` in ledger/heal.go, and `agree` in load/columns.go). Convert to the types of the version that first had the rows, or say in the documents that values may become more exact.

Reproduced 3 of 3 times with L4_heal_changes_values_of_a_widened_column.py.

## The fix

A heal converts its files to the columns of the version that first had the rows. The table's head keeps every such version's columns.

## What it cost

Nothing.

## The test

`TestAHealUsesTheTypesThatItsRowsFirstHad`, which failed without the fix.

## Attempts to break it

On real nodes, `FLOAT` rows were widened by another site, handed to an heir, lost there and healed. Their values stayed as they were.
