# A quorum that lasts for seconds

## The problem

A night of mixed faults left the ledger down until an operator acted ([M1740](bugs/M1740.md)). Five sites had spare nodes. One voter's disk was rewound,
another site was cut for 35 s, and a second voter died. Twelve seconds after the cut had ended, a third site was wiped. In those 12 s the leader
added a second learner and removed a lost voter, and did not promote the learner that it had.

## Where the time went

This is from reading the steward, and from the logs of one replay, which the old code won: it promoted 7 s before the third loss.

| Cause | Costs up to |
|---|---|
| A member that was elected slept until its next round of greetings | 2 s |
| A new leader counted every silence from zero | 5 s, and one more round |
| In those 5 s the silent voter still had its site's place, so a successor that had caught up was surplus, and was **removed** | a whole new copy |
| Adding a learner came before every other step, and waited for its node's answers | 13 s |
| A round of greetings came between the removal and the promotion, and a dark node makes a round wait | 3.3 s |

The third was found by the new test, which expected no step and got that one.

## The decision

Of five voters, two are lost, and a learner has caught up. Removing a lost one leaves three of four, and promoting first gives four of six. Neither can lose one more.
Only both steps do, with four of five. So the first guess, to promote before removing, gains nothing, and `nextStep` keeps the order that balances the sites.

- A step that replaces a lost voter comes before any addition. If etcd refuses it, the additions go ahead in the same round.
- If that step leaves an even number of voters, the second follows without new greetings. From even to odd the quorum does not grow, so old answers cannot lose it.
- Every member keeps track of the others, and an election wakes it. A new leader keeps at most 5 s of what it saw, and nothing unless most voters
  serve in its latest round, since it may itself have been cut off. So a dark site still gets its whole minute.
- A learner that serves is kept while the member that would stay at its site is in doubt.

Nothing changed in who may vote: a learner must have applied a write of its own, etcd checks its log again, and an old or empty disk never takes its seat back.

## What was not done

A shorter wait for greetings would save up to 3 s more, but on a full link it would take live voters for silent ones. The changes were not timed one by one.
A quorum that ends before any learner has caught up still needs an operator.
