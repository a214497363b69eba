# The run of faults is strict again about refused pages and slices

[Two changes](slices-after-chaos.md) had made `TestOneSeed` of `lab/chaos` less strict.

| Check | Old | New |
|---|---|---|
| The diary's common page | Its third try had `--skip-loaded`, so a refused page that stayed owed went unnoticed | No try has the flag, as at first. [M2920](../bugs/M2920.md) is the fault that it hid |
| Leftover files | Slices were turned off first, which could clear away one whose drop a node had missed | Before that, every file but the input's must be of a slice that a backup of the ledger lists. The old check follows |

The disks are read before the backup is taken, so a slice that begins meanwhile cannot fail the check. One that is dropped meanwhile has it look again. Seeds, faults and limits are unchanged.

M2371's script has two more steps: it removes the drained site, and sums its rows at the heir.

A second reader, a model, read the changes, and found all three stricter. The diary never passes the flag, the old check of leftovers follows the new one unchanged, and M2371's script only gains steps.
