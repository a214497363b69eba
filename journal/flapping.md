# A link that flaps

**Problem.** Each change of a link's rate moved 0.4 to 8.5% of the unsent groups, for as long as the link kept changing
([the review](placement.md#review-of-two-loosened-tests-by-someone-who-did-not-loosen-them)). A larger switching cost stops that, but costs 5 to 25% when a change lasts.

**Why no cost could do both.** The solver sees one moment, in which a flap and a lasting fall look alike. Only a link's history tells them
apart. So the remedy is in front of the solver, in `internal/decide/gauge` (`c186d3c`, `43d73be`):

- The first three turns of a rate are followed at once. After that, while turns come within 20 s of each other, the link is planned at its mean.
  A rate that rests, or leaves the range in which it swung, is believed again. The first rule was too eager on real links ([how](drift.md#drift)).
- A link that is cut a second time within 20 s is left out until it has been up for 20 s, unless there is no other way. A mean would not do:
  nothing can be sent on it while it is down.

**Wrong guess: a steady input gives a steady answer.** With the gauge, up to 7 of 300 groups still moved at each solving, since rounding lands a little
differently each time. So when the seats would change, the model is solved again with every group held where it is, and the new seats must beat that by 1%.
That second solution was at first up to six times too slow. Options were only ever poured into the cheapest of all, so a fee that barred the way to it also
barred better routes to the *same* reducer. That had been blunting the ordinary 5% fee too.

`TestAFlappingLinkMovesNoGroups` now demands that no group at all moves after the first four changes: ten meshes, two workloads, and a link that
flaps to a half, a fifth or nothing. The older test, of the solver without the gauge, is unchanged.

**What it costs,** in the simulator, on twelve `common-keys` meshes in which Hamburg's best link flaps. Means, against the same code without the gauge:

| The link | Over ideal, without | with | MB, without | with |
|---|---|---|---|---|
| falls to a fifth and recovers, every 3 s | 1.046 | 1.014 | 1,384 | 1,315 |
| is cut and heals, every 6 s | 1.139 | 1.184 | 1,421 | 1,387 |

Leaving out a link that works half the time costs 4%. We pay that, since its groups are otherwise taken back at every cut.

## Several drivers still settle slowly

One mesh in ten stays at 1.13 of the joint optimum after twelve rounds, and the test's limit of 1.2 stands. Tried, on ten meshes:

| Change | The worst mesh | The easy ones |
|---|---|---|
| none | 1.134 | 1.003 to 1.007 |
| a hundredth of the switching cost | 1.138 | 1.004 to 1.012 |
| a twentieth of the toll | 1.128 | 1.004 to 1.007 |
| strain no steeper than the power 16 | 1.090 | 1.02 to 1.05 |
| both that and the low switching cost | 1.080 | 1.02 to 1.05 |
| the 1% rule above | 1.158 | 1.004 to 1.024 |

So neither fee is the cause: two jobs must trade links, and each can go only a little way before the other has followed. A gentler strain costs the
common case as much as it gains the rare one. The 1% rule is left off wherever a third of the links' load is other work.
