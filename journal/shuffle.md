# The shuffle inside a site: sorted map output, read by range

**Conclusion.** A map sorts its rows and writes one indexed file. A combine reads its range of keys from every such file, and merges the
sorted runs in Go. The cut, its rounds and their slices are gone.
In [the night of 1 TB](terabyte-night.md), cutting and combining fell from 33,300 CPU seconds to about 8,000, and bytes written from 13 times the input to under 4. That is together with [maps where their splits lie](locality.md).

**Problem.** A map wrote unsorted rows, a cut wrote them again as slices, and a combine hashed and sorted those in DuckDB. At size the cut went in rounds, each of which wrote the rows once more.

**Options.** Two were built. Pushing slices to the node that combines them was not.

These figures were taken afterwards: `common-keys`, seed 511721, scale 0.3, `--speed 40`, with four nodes at Hamburg and one at each other site. Each commit ran twice, in turns, on three cores of a busy machine.
The first run of each was judged, and was right.

| | Commit | Written, over the input | Hashed | Fetched | CPU seconds | of them maps | cuts | combines |
|---|---|---|---|---|---|---|---|---|
| Before | `6fea525` | 6.5, 6.6 | 6.5, 6.6 | 1.1, 1.2 | 67, 75 | 14, 13 | 2.6, 2.8 | 16, 18 |
| Sorted output and a merge in Go; the cut stays, and writes compressed slices | `78e124e` | 4.5, 4.4 | 4.5, 4.4 | 0.9, 0.8 | 73, 67 | 19, 22 | 4.3, 3.5 | 10, 8 |
| **The same, read by range, with no cut** | `ed8092a` | 4.1, 4.1 | 3.2, 3.1 | 0.8, 0.8 | 47, 59 | 14, 19 | | 9, 8 |

Sorting moves work from the combine to the map, and by itself saves bytes but no CPU. Dropping the cut saves both. The last row also has a faster compressor for text, and these runs are too small to need a second round of cuts.
