# Maps where their splits lie

**Conclusion.** A load's list records the first node that each split was dealt to, a batch is made of splits with one such home, and a map checks only
the blocks that DuckDB says it read. On 40 real nodes, maps fetch 7.5% of their input where they fetched 91%. Simulated at full size on 400 nodes, they
fetch 0 to 3% where they fetched 39 to 99%.

## The simulator

Each machine's disk, and each direction of its port, is a queue (`sim/hardware.go`).
