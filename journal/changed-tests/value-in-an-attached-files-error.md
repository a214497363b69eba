# The value in an attached file's error

`TestWhatCannotBeAttachedIsRefusedByName` expected a job at another site to quote the bad value `many`. Since [M2366](../bugs/M2366.md) only its first three characters leave the site.
The test now expects those, and the line's number too.

Not yet checked.
