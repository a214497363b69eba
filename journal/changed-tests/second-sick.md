# Changed tests: sick nodes

## `TestAMemberWhoseDiskHangsIsReplacedEvenIfItLeads`, in `internal/ledger/voter`

It started six nodes, hung one voter's disk, and waited until the node `/1` of that site had a vote. But such a cluster is founded with five voters, among them `b/1` and `c/1`.
So unless the election happened to put the fault at site a, the test passed at once, whatever the code did. It could also lay its pipe before the member's first mark, which would replace the pipe.
On one core that it shared with busy loops and other tests, three cases failed. In the two whose logs were kept, the sixth member had been added and had not caught up; other clusters of that run could not even elect a leader.

It now has four nodes. It waits until site a has one voter and one learner, puts the lead where the case wants it, and waits for the first mark. It then demands that the neighbour gains the vote and, which is new, that the hung member loses it.
The limit on its time is the same. It no longer has a member added after the fault, which the reproduction of [H14](../bugs/H14.md) does.

Both cases fail if a hung mark is ignored, and the leader's fails without the hand-over.

## The verdict of an independent reader

It stands. The old test could pass with no member replaced, and the new one cannot: before the fault the heir has no vote, and afterwards it must have one and the hung member none. The limit is the same three minutes.
The one thing that it gives up is the member that is added after the fault, as said above.

The reader ran it twelve times with `-race` on two shared cores. All 24 cases passed, in 19 to 24 s each. With a hung mark ignored, both cases failed. The reader did not take out the hand-over.
