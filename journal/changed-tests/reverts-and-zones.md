# Two scripts that follow a refusal's remedy

- [M2590](../bugs/M2590.md)'s script took for granted that the revert succeeds. It now accepts a refusal that names the later load, follows its remedy, and demands the same rows. That remedy was its control.
- [M2527](../bugs/M2527.md)'s script already accepted a refusal. It now also demands that `--writer-zone` gives the right rows.

Not yet checked.
