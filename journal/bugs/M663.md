# M663: A restore takes another cluster's backup, and the nodes delete the real table's files

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. A test cluster's backup was restored by mistake. Its table of the same name had a retention policy, by which the real loads were dead, so their files were gone within 20 s. Nothing checked whose ledger a copy is.

## The fix

The ledger has a warrant from the authority for each signer. A restore refuses a copy in which there are such warrants and none is from this node's authority (`CheckIsOurs` in `membership/signer.go`). That also tells the backups of earlier releases apart.

## What it cost

A restore reads the copy once more, and needs the node's certificate.

## The test

`TestARestoreRefusesTheBackupOfAnotherCluster` in `internal/lab`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix tried to have a sound restore refused. A backup from before the fix, one from after it, and `--own-copy` were each restored at a node other than the first, and the table had the right count of rows each time.
Nothing was found. No other cluster's backup was tried.
