# Asking before sending a minimum or a maximum

**Conclusion.** Kept, for its bytes. A rollup with wide minimums and maximums sends 1.25 times fewer, and `backlog` 1.05 to 1.11 times fewer. The hoped-for 1.2 times in *time* was **not** seen:
1.02 where the links bind, which is within the runs' spread.
