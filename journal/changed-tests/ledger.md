# Tests changed with the fixes to the ledger

- `TestASignedLoadCannotBeCopied` and `TestAForgedHeadLeadsNoLoadIntoAnotherTable` copied a record's bytes to another key. The checksum now covers the key, so
  that would be stopped before the signature was looked at. They now compute the checksum anew, as a forger would, and expect just what they did.
- `TestAnOutputOutlivesBothItsFirstSites` and `TestOutputOutlivesEitherOfTwoSites` fetched an output with a plain `get` while the ledger had no majority. That is
  the fault in [B10](../bugs/B10.md). They now ask with `--unconfirmed`, and demand the same output from the same survivor.
- `H8_two_sites_lose_one.py` broke in its set-up on a busy machine, where fewer than the 30 jobs that it wants finished in 12 s. It now lets the same load run on until
  they have, and then cuts the link as before. Its verdict and its control are unchanged.
- `K1`, `K2` and `K3` broke in their set-up when another reproduction started a lab beside them, since its copy of the mounts kept their dead file system alive.
  They now mount in a namespace of their own. Nothing else in them has changed.

## An independent reader's verdict

Each entry was compared with the commits, and no other expectation was changed. The first, second and fourth are right, and as strict as before.

The third changes only the set-up, and only where that would have broken without a verdict, so it is allowed. But the script was weak both before and after: it needs a job to end within a round trip of the cut. At 206cabc
the original showed the bug in 1 run of 2, and the changed one in 1 of 3. It now also demands that a statement is not confirmed at the site that is cut off, which does not depend on luck. That showed the bug at 206cabc.
