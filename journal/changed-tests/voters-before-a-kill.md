# I10 and I13 wait for their voters before they kill a node

I13's script broke in a run of CI at 27df1240, before its verdict: after the kill of b/1, the ledger did not answer.
Its set-up alone, twelve at a time on crowded cores, did so four times. Each time, a/1 and b/1 were the only two voters, and each of the eight other runs had three.

The script took a passing `braid doctor` for a settled ledger. With one or two sites, the doctor can pass just before the second and third nodes get their votes, which come 300 ms apart.
Losing one of two voters stops any ledger, and docs/ledger.md states that window. It is not what I13 is about.

I13 now waits for three voters, and I10, which has the same set-up, for five. Their faults, limits and verdicts are unchanged.

Checked by the tester of the last fixes, who did not write the change. Each script only gains a wait in its set-up, before any fault, and its faults, limits and verdict are untouched, so it is as strict as before.
The wait is for a state that the cluster reaches by itself, and running out of time breaks the script instead of passing it. I played each once, and both passed. That does not measure how often they would break on crowded cores.
