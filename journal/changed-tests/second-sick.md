# Changed tests: sick nodes

## `TestAMemberWhoseDiskHangsIsReplacedEvenIfItLeads`, in `internal/ledger/voter`

It started six nodes, hung one voter's disk, and waited until the node `/1` of that site had a vote. But such a cluster is founded with five voters, among them `b/1` and `c/1`.
So unless the election happened to put the fault at site a, the test passed at once, whatever the code did. It could also lay its pipe before the member's first mark, which would replace the pipe.
On one core that it shared with busy loops and other tests, three cases failed. In the two whose logs were kept, the sixth member had been added and had not caught up; other clusters of that run could not even elect a leader.

It now has four nodes. It waits until site a has one voter and one learner, puts the lead where the case wants it, and waits for the first mark. It then demands that the neighbour gains the vote and, which is new, that the hung member loses it.
The limit on its time is the same. It no longer has a member added after the fault, which the reproduction of [H14](../bugs/H14.md) does.

Both cases fail if a hung mark is ignored, and the leader's fails without the hand-over.

Verdict: none yet. It needs a reader who did not make the change.
