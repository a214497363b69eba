# A piece carries its run

**Conclusion.** A layout's ID is derived from its feed and its cuts alone. Every piece and part carries one more number, the fingerprint of the mapped rows that it
sums up, and counts only if that is what the layout names. Rule 4 therefore has no exception, and a driver that takes over while a site is dark goes on with the
exchange, where it used to throw it away. This supersedes part of [orders and reports](orders-and-reports.md) and of [the early start](early-start.md).

**Problem.** While a site is dark, the others should exchange what they have. But a layout's ID included every share's run, and a dark site's run is unknown. Such a
layout got a random ID, and only the driver that had made it could fill in the missing run. That was an argument from authorship in a design that otherwise argues from
contents, and it had a price: in a half-hour outage, the death of one lead undid all that its jobs had exchanged.

## Options

| | Bytes on the links | After a takeover or a restart | |
|---|---|---|---|
| 1. Keep the random ID (`2703655`) | none | the exchange is lost while any run is open | the exception stays |
| 2. A cover names the run of each of its shares, and `piece.Merge` refuses two runs of one share | 8 for each share of each piece | kept | not built |
| 3. Naming a run makes a new layout, which inherits the pieces of the old one | none | kept, if the chain of layouts is recalled | not built |
| **4. A piece carries the sum of its shares' fingerprints** (`ecdd03c`) | 8 for each piece, and 9 for each holding reported | kept | chosen |

The bytes are arithmetic on the encoding, and were not measured. A group is cut to have 384 KiB or more wherever there are several.

**Option 2 was our first idea, and it would not have been safe.** Pieces merge only if their covers are disjoint, so two that merge never have a share in common, and the
refusal could never happen. The danger lies between groups: group 1 is reduced from one run of a share, and group 2 from another. Only whoever sees all groups can prevent that.
So in any design the layout must name one run of each share, and files must be checked against it.

Given that check, one number is enough. A fingerprint is a sum over rows, so the sum of some shares' fingerprints is that of all their rows together, and merging just adds. Option 3 needs no
bytes, but pieces of two layouts would then merge, which only moves the exception from rule 4 to rule 2.

## What follows

- A lead passes over files of other runs, and the driver over reports of them. The driver needs its own check because a report can be on its way while a run is replaced.
- When one share's rerun differs, the other shares' pieces still count. Before, all were made again.
- A piece that is found on disk after a restart says by its label alone whether it can be used.
- A new driver may lack the samples that an open layout was cut by. Sites now send theirs for as long as any share is open, and without all of them the driver does not judge the cut.

In 5,812 simulated runs with faults (`go test ./internal/sim -run 'Chaos$' -seeds 3000 -first 5000`), new drivers sent an open layout that an earlier driver had made 310 times.
Three runs failed, all because the test's own kernel still took a layout's ID to stand for its runs. No real outage has been timed with this.
