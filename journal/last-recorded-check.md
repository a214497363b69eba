# Why the last recorded check failed

Twelve of [its 16 seeds](ci-runs.md#the-recorded-check-at-64ed5a77) failed, and so did seed 17002. A developer traced them from their records and logs, and played none again. No report was of a wrong answer or a loss.

| Seeds | First failure | Whose fault |
|---|---|---|
| 17002, 18001, 18003, 18004, 18006, 18008, 18009, 18010, 18013, 18015, 18016 | One change of members took over 90 s | Mostly too few cores, which is not proved. In 17002 also [M3301](bugs/M3301.md) |
| 18005, 18014, and also 18003 | A job waited for a load whose repeat had succeeded | Braid's, [M3300](bugs/M3300.md). In two of them also the check's |
| Also 18006 and 18010 | A retried insert failed | The judge's |

## Changes of members

In each of the eleven, the first client gave up just as 90 s had passed since the operator began one change. All clients share that deadline, so each then gave up at its next slow call.
That explains the other reports of `work_goes_on`, the jobs that were last seen running, and the steps that are missing as `incomplete`. Jobs had not stalled: 41 to 102 waits ended in success within those 90 s.

| Seed | Change | Disks of the heir struck | What took the time |
|---|---|---|---|
| 18004 | Retire a site | 4 | The drain took 81 s. The removal ended at 95 s |
| 18008 | Retire a site | 5 | The drain took 91 s. The removal ended at 109 s |
| 18010 | Retire a site | 4 | The drain took 68 s. The removal ended at 96 s |
| 18013 | Retire a site | 7 | The drain took 90 s |
| 18003 | Retire a site | 0 | The drain took 78 s, and the removal was refused for a failed load |
| 18015 | Retire a site | 2 | Two removals were refused for failed loads. A later one succeeded |
| 18009 | Retire a site | 4 or more | One removal was refused for a failed load, a forgo took 20 s, and the next removal met an undelivered notice |
| 18016 | Retire a site | 0 | The drain took 57 s, and four removals met undelivered notices |
| 17002 | Retire a site | 8 | The drain took 48 s, two removals met notices, and a forgo had no answer in 30 s |
| 18001 | Replace a voter | | The drain took 76 s, and one removal was refused. The next ended at 110 s |
| 18006 | Replace a voter | | Eight calls of `braid drain` had no answer within the check's 10 s |

**The cores were saturated.** Eight seeds shared 32 cores with builds and tests, at load averages of 210 to 380. A `braid status` took 0.9 to 1.5 s at the median, and about 0.2 s in the runs whose clients had stopped.
Every drain but 18006's was seen to end. The three slow steps below are braid's own, and each gets worse as the ledger gets slower:

- A call of `braid drain` waits up to 5 s for copies to be read back, after several rounds with the ledger. The check kills it after 10 s, and so often heard nothing.
- The check's loaders go on loading at the site that is retiring. Each refused load leaves a notice and a debt, and either rightly holds up the removal. If a removal takes longer than the gap between two such loads, it never gets through. An operator should stop the site's loaders first.
- In 18001 and 18006, `braid remove` said that the node might have the last sound copy of some outputs. In 18001 a drain passed just before and just after, and the site logged no bad file.
  A question to the lead that takes over 4 s counts as a copy that cannot be read, which would explain it. No log shows that. The refusal is on the safe side.

**No regression was found, and none is ruled out.** No older build was timed beside this one. Drains [outlasted the 90 s before](independent-check.md) on crowded cores, and seed 2804 failed with jobs that took too long at a81cffc7.
The limit, the workload and the operator are unchanged.

After the fixes, their author played one fresh seed, 19901, at 198c5aee. It passed in 866 s with 63 faults, on four cores and at a load average of 74.

## "Table rates has been dropped"

That failure was right. The jobs had waited for over 200 s because of [M3300](bugs/M3300.md), so they had pinned nothing. Their client gave up waiting for the pin, and dropped the table itself.
It had not applied the documented remedy, [which it now does](changed-tests/pins-and-dead-nodes.md).

## Three reports that the runs did not print

A run prints only its first eight reports. The totals also have these:

- In 18006 and 18010, an insert was cancelled, retried after a later `UPDATE` of its rows' partition, and failed. docs/sql.md says that it does, since M2220. The judge [now knows that](changed-tests/pins-and-dead-nodes.md), and passes both records' writes.
- In 18001, a `DELETE` lost a race. Two inserts were under way whose clients had given up, so the judge saw neither take effect. One of them is the likely rival.

## Two seeds of the simulator

- **15180000045** was [the simulator's mistake](changed-tests/pins-and-dead-nodes.md): it destroyed the last copy of a split that could be read.
- **4004010114** is the limit on [stages with one reducer](../docs/sizing.md). The job also fails alone on those disks, from every site and with both placements, and a site's own rows of that stage fit on none of its nodes.
  That is the test by which `TestJobsThatEachFitAloneAllFinish` excuses a seed. `TestChaos` has no such excuse, and does not play that seed by default.
