# B14: Simulator seed 5000004509 does not end in time

Kind: broken promise
Status: open

## How it showed, and its cause

As reported at 99beb76.

Source: journal/restart.md and independent-check.md. Promise 20 says that every job ends once the faults are over, for which the simulator allows four minutes.
The router moves an 89 MB broadcast off a faster link onto one of 360 kB/s, because it does not know how near its end the other transfer is. The job is right, and 16 s late.
That is slowness and no hang. Seeds 2000005131 and 1000108317, which the journal lists as late too, now pass. Have leads report the bytes left of a transfer under way, and move none that would end later.
Reproduced 2 of 2 times with go/internal/sim/bug_B14_test.go; the seed's story shifts with any change to the deciders.
