# Tests changed with the fixes to the ledger

- `TestASignedLoadCannotBeCopied` and `TestAForgedHeadLeadsNoLoadIntoAnotherTable` copied a record's bytes to another key. The checksum now covers the key, so
  that would be stopped before the signature was looked at. They now compute the checksum anew, as a forger would, and expect just what they did.
