# M2247: Without a quorum, `braid backup` takes a minute whatever its `--patience`

Kind: other promise
Status: open

## Who found it

The tester of the operator's tools, from a lead of two earlier testers.

## How it showed

Two of three voters are killed. `braid backup FILE --patience 3s` exits with 5 after 60 s, and says that "no node could answer for 3s". It showed in both tries. No data is at risk.

## The promise

docs/commands.md says that `--patience` is how long a command keeps trying while no node answers.

## The cause

`Voter.current` in ledger/voter/backup.go tries for a fixed minute, and the client waits for that call to end before it looks at its patience.

## The proposed fix

Give that search the limit which other calls have for the ledger. The client tries again for as long as its patience lasts.
