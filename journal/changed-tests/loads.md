# Tests of loads whose expectations changed

- `TestRowsThatMovedToAnHeirAreKnownThereAndKeepTheirColumnDropped` expected a site to be refused when it offered, from the same path, a file that it had handed to its heir.
  That refusal was C10: `--append` lifted it, and the rows counted twice. The test now expects the file to be passed over, as docs/reloading.md says of a repeat, and
  still expects the refusal for the same bytes from another path. Neither adds a row.

An independent reader compared this with the commits. The old expectation was the bug itself, and the new one is as strict. The reproductions of C13 and C16 were moved into their packages.
