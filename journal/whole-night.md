# Planning the whole night

**Conclusion.** In the simulator `backlog --scale 2` takes 0.895 ± 0.022 of its former time, over eight seeds. The gain is not from a joint plan, which lost. It is from making
[asking](asking.md) pay: the solver knows of it, its groups are seldom routed again, and its job goes before the other large ones. `whole-night-trials.patch` has every switch that was tried.
