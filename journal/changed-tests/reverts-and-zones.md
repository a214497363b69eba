# Two scripts that follow a refusal's remedy

- [M2590](../bugs/M2590.md)'s script took for granted that the revert succeeds. It now accepts a refusal that names the later load, follows its remedy, and demands the same rows. That remedy was its control.
- [M2527](../bugs/M2527.md)'s script already accepted a refusal. It now also demands that `--writer-zone` gives the right rows.

A second reader, a model, read the changes. M2527's script is stricter. M2590's is **looser in two respects**: the revert may be refused, and if it succeeds, the later day is no longer dropped, loaded again and checked.
Wrong rows still fail it on either path.
