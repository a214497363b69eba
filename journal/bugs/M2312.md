# M2312: The test of a member that differs from the others can damage an entry that no longer counts

Kind: other promise
Status: no bug

The mistake was in the test, and is mended there. The product is unchanged.

## How it showed

`TestAMemberThatDiffersFromTheOthersCostsTheSeat` waited 180 s in vain for the new seat, once, in a developer's run with `-race` at a load average of 130.
It then passed 90 times. Only the last line of the failure was kept.

## The cause

The test writes a record, changes the first entry of one member's database, and expects the other members to outvote it.
A write that gets no answer in 2.5 s is tried again. If the first try was applied after all, `Put` stores the same value a second time, and the database has two entries of the record.
The test then changed the replaced one. A digest sums up the records that exist at a revision, so all three members rightly agreed, and all had the right value.

To force that, the other two members were paused for 3 s during the first write. The record then had the revisions 2 and 3.

| With that pause, under `-race` | Result |
|---|---|
| Changing the first entry | 4 of 4 runs fail after 180 s with the same message. All members serve, with equal digests at the revisions 4, 6, 8 and 9 |
| The same, just before `e9e8faa2` | 3 of 3 fail likewise |
| Changing the record's latest entry | 4 of 4 pass, in 15 to 19 s |

Without the first failure's log, it is an inference that it had this cause. No other way was found in which one short stall keeps the seat for good.

## Wrong guesses

- **The changes in `e9e8faa2`, `80e270f5` and `31c9679c`.** The failure is older than they are.

The others were ruled out by reading, and not forced.

- **No common revision among the digests.** That can happen at the start, but nothing is written afterwards, so the scrubs of a minute later have the same revisions.
- **A first scrub that is given up.** That takes a snapshot, which a log of a few entries never needs. It too is repeated after a minute.
- **A silent child that is ended.** Its successor scrubs as it starts, and compares a second later.
- **The rules on marks and earlier seats.** This test has no memo, and a disk that is taken for old gets a new seat, which is what the test waits for.
- **A lost quorum or invitation.** The two sound voters are a quorum, and the steward removes a learner that never took its seat, and invites the node again.

## The same mistake elsewhere

No other test of the package picks an entry by its place. Those that damage a record change every copy of its text.

But `awaitDatabase` had a weakness of its own. It wrote the same two keys at each call, and looked for them in the file. So a second call in one test could find the first call's, and wait for nothing.
Its keys are now new each time.

## The test

See [the changed tests](../changed-tests/differing-member.md).
