# M931: A simulated job ends after the limit of four minutes

Kind: broken promise
Status: no bug

## How it showed, and its cause

The simulator's chaos found it in seed 2063000900, one of 102,127 fresh ones. A retried job finished, but later than the simulator allows.

## Why it is no bug

The seed was later played at c6dd5852, where it still fails, and its trace was read. The job's last stage goes through one reducer, at site a, whose two links carry 324 and 360 kB/s.
The reduce had ended by 138 s. The output's one part then crossed the faster link to its second site, in one send from 144 s to 302 s, which is about 56 MB. No task was lost or repeated in that stage.

To judge by their combines' times, site a's own piece was about as large as the output, and four times the others together. So reducing elsewhere would have sent as much over the same links.
The simulator's four minutes are its own limit, and no promise. The job ended with the right answer.

A second reader, a model, found that the argument holds: 56 MB at 360 kB/s take about 156 s, which accounts for the send, and the four minutes are only the simulator's limit. That no other placement would have been faster is less sure, since the sizes are inferred from times, and the reader did not see the trace.

A part's second copy is one file on one link. A relay cannot help, since the site's other link is slower. Only dividing the file between both links could, and braid does not do that.

## The test

`check/bugs/testdata/internal/sim/bug_M931_test.go` plays that seed. Its end has fallen on either side of the four minutes as the deciders changed: in time for a while, and at 297 s since c37c8256.
It was then marked as a limit, and expected to fail. That excused any violation, and would have failed CI whenever the seed got quicker. It now excuses only a job that finishes between four and seven minutes.
