# Reading slices

`TestAJobGoesOnWithoutTheSlicesThatItCannotRead` failed once under `-race`. With the parts damaged at both homes, the job gave the right rows, but
said that it had read two slices, and the test expected none.

The likely cause is that the node at d remembered its small map of the same parts from the job before, and so never opened them. That is allowed.
It was inferred from the code, and no log shows it.

The test now restarts d before each damage, which empties that memory. It still demands the right rows, two slices after the first damage, and none
after the second. The times in [slices-reading.md](../slices-reading.md) were taken without those restarts.

## A refusal that no seed reached

On the merged code, no seed of `sim.TestSlices` reached "no site reads part", since most random choices break an earlier clause. Its random router now also proposes a slice that fits and has no readers. The seeds and the checks are the same.
