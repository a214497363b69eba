# The operator's tools: backup, restore, drains, heirs, healing and retention

All was run on 51d84192, unchanged, as separate processes. Each find's script has a control, and showed the bug in every run.

| Id | Kind | What happens |
|---|---|---|
| M7400 | Wrong answer | A load that runs through a restore counts twice, or passes over files that the restore has forgotten |
| M7401 | Other promise | With retention and two shippers' growing folders, a site that is cut off cannot load |
| M7402 | Lost data | `braid retain` deletes a dark site's confirmed rows without `--drop-now` |
| M7403 | Other promise | A site that is lost during its drain leaves no warning after its forced removal |
| M7404 | Wrong answer | Retiring a table's only declared site ends `--seal-by` in silence |
| M7405 | Lost data | A log that is lost together with the ledger holds no job |
| M7406 | Lost data | Of two sites, the second trims its loads before its own member has them, and loses them with the first |

M7400, M7405 and M7406 belong with the other restores (M5402, M5407), but each has a cause of its own.

## What held

Each was run once, unless it says otherwise.

- **Random operations,** three seeds, about 200 steps in all: loads of growing folders, bursts that make batches, drains that were undone at different stages, replacements, reverts, drops by partition and site, and restores after a drop. After each step the table had exactly the model's keys.
- **Healing** after a lost disk, again after a move to an heir, and again at the heir: rejected lines, a column that was dropped and loaded anew, skipped duplicates, equal files, a replaced partition, and a batch with a dropped member. No row changed.
- **Replacing every disk in turn, twice,** as the manual says, at sites of two and three nodes with a steady loader and an unpublished tail. No load failed, and none was lost.
- **An upgrade from c29452b6** with a load and a site's drain under way, and with expired days. The load held jobs until it was repeated, and the drain ended.
- **A full ledger:** `forgo`, a backup, the drop of a member, a site's drain and its removal all worked. Shorter policies made room in 83 s, of which 60 s were the policy's.
- **A lost log's debt** outlasted `--through`, later loads, a drop and an older seal, and blocked new seals. A log that was lost after a restore also left one.
- A data folder that was copied with `cp -r`. A start on an unmounted disk, and then on the real one again.
- Three nodes of four drained and removed at once.
- A forced removal without a drain warns, also on sealed days.
- Restarts 200 and 400 days later, with a copy of the binary whose clock is ahead: old loads were read, and moved to an heir.

## Leads

- A restore brings back the backup's retention policy. If that had been lengthened since, redoing the recent loads expires rows that the table had until then. Step 4 of docs/backup.md does not name policies or declarations. By reading.
- M7406's second half should also show at four sites: one site trims a load of the ledger's last writes during the outage, and the restored own copy lacks those writes. By reading.
- Once M7401 is fixed, a dark site will pass over old files by a policy that has been lengthened meanwhile.
- A drain never ends if one of the site's loads is lost. It says only that rows "are still to be moved". Seen once.
- After a declared site is removed, its heir is not declared, so its loads are refused and hold no job. By reading, so are heals of inherited rows.
- `braid declare TABLE --sites a,b`, which the heir's refusal advises, ends `--seal-by`. If the table has seals it is refused with a puzzling message about `--seal-by ""`. Only the refusal was seen.
- Not tried: a failing `fsync`, power cuts, the procedure for expired certificates, slices and attached tables through an upgrade, and full disks at an heir.
