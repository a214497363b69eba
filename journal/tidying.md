# Tidying

What was redesigned when the whole tree was read again as a newcomer would, and why.

## The driver and the lead

Early starts, heads, rounds, shared maps and windows had each been added where they were nearest. So `commit.go` matched, committed and
reviewed; `dispatch.go` chose nodes, tracked runs and judged failures; and both packages had a `stage` of over twenty loose fields,
some of which had to be reset by hand with the layout.

- **One file for each step,** listed in order at the top of `job` (`b3c3c82`) and `lead` (`49e0083`).
- **What is lost together is one struct.** A stage's `exchange` is all that it has under one layout, and goes in one assignment.
- **A decision has one view of the network.** A closure for making it had been passed through seven functions, while others made their own.
- **One meaning for a word.** *Recall* and *memo* were both a new driver's and the shared maps', which are now *reused* from a *cache*
  (the debug log says `op=reuse`). `site.Head` had nothing to do with a share's head, and is an `Office`. A job's size is asked by
  name (`isSmall`, `isLarge`), and an operation's sort likewise, where both were compared with numbers.
- **A worker's inventory** has its own lock and its own tests (`482e7f3`).

**How we knew that nothing changed.** The simulator's whole trace of 600 seeds, of all four kinds, hashed alike before and after each
move in `job` and `lead`. That is far stricter than its checks, and takes 15 s. It does not reach the shells, nor what reads the log: the
new name broke a test and a count in `check/reach.py` for a quarter of an hour, until real nodes were run.

**Three bugs,** found by reading. None could give a wrong answer, and the simulator had met none.

| Bug | Cost | Shown by |
|---|---|---|
| A file shipped between the loss of its link's carrier and the next decision went to the node that had left | That repair or hand-over waited until the lead changed | `lead/testdata/ship` |
| A refusal to look up a job's splits was reported once | If the report was lost, the job waited for ever for that site to map | `lead/testdata/refused-splits` |
| A pack that failed just after its layout was replaced marked a group of the new one | A panic of the lead, if that had fewer groups | `TestAFailedPackSaysNothingOfTheNextLayout` |

Fifteen new transcripts tell the newer paths, among them `keysRecur` on either side of its limit.

**Left as it is.**
- `usualEnd` goes by the average byte's link, so a link that holds two thirds of a stage's unsent bytes never looks late unless it has
  slowed. It gets so only by wrong guesses of size, on top of a horizon of 12 s at most. Any cure moves groups that are half sent, and
  needs timed runs to judge.
- `Lead.Release` goes through a kept owner's files whenever the ledger is asked about it. It sorts only those that go, the ledger's
  answer is a list as long, and `site/sweep.go` spaces both out to a twentieth of a core.
- The simulator's lead posts a bulletin at any change of a link, and the real one only at one of 6%.
