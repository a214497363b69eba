# A test that was changed with the doctor's check of the votes

`TestALearnerThatIsLeavingIsNotDueToVote` in `internal/serve/survey` is about a cluster whose draining site keeps a learner. It marked only that learner as leaving, since the doctor knew no more.
Since [M471](../bugs/M471.md) the doctor also knows which sites are draining, and rightly warns of one voter among three sites in service. The test now marks the learner's site as draining too, and still demands that nothing is found.

## Verdict of someone who changed none of them

It is as strict. The old picture had a leaving learner at a site in service, which is not the cluster that the test describes. Three new cases demand the warnings that it would now have drawn.
