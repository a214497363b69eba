# M2307: A disk that was copied just before a crash can pass for current

Kind: lost data
Status: fixed

## How it showed, and its cause

The review of the documented limits listed it; [M172](M172.md) has the like case of a log that loses its last tenth of a second.
A member raises its mark twice a second, and confirms writes in between. A copy from after its last mark therefore has that mark, and may lack a confirmed write.
The write is lost only if every other voter that has it stays away too.

## The fix

A first step raised the mark before a member starts and after its node is told to stop, and synced `ledger-mark`. That left the half second before a crash.

Now each write to the log is followed by a synced write of the log's position to `ledger-position`, beside `ledger-mark`. Raft sends no vote and no acknowledgement until both are done.
A log that is behind that file is an old disk (`voter/position.go`). [The design's entry](../log-position.md) has the options.

## What it cost

Each write of the ledger takes two syncs in a row at each member, where it took one. The second is on the disk that has the node's certificates,
so a member now also counts as slow, or asks to be replaced, if that disk is slow or hangs. No round trip is added. A start reads the log once more.

As with marks, a node that cannot write to that folder warns and still runs its member. Only other voters can tell its old disk then.

## The test

`TestALoneVotersDiskThatLacksOneWriteIsOldAndTheNewestCanBePutBack` and `TestAVoterThatHasForgottenOneWriteMakesNoQuorumWithOneThatNeverHadIt` fail without the fix.
`TestALogThatIsAheadOfItsPositionServesAndIsNotedFirst` has the crash between the two syncs.
`check/bugs/M2307_disk_copied_just_before_a_crash_passes_for_current.py` plays the bug on real processes, and `K1_power_cuts.py` shows that power cuts still need no operator.

## Attempts to break it

A new tester's 64 kills and pauses under load lost nothing, and no disk was taken for old. By reading, that tester found one log that would be: it ends in a snapshot, and an earlier leader's log had been longer.
Etcd's reader then gives those overwritten entries. They are now left out. `TestALogThatEndsInASnapshotIsNotJudgedByTheEntriesThatWereOverwritten` failed before that.
