# The value in an attached file's error

`TestWhatCannotBeAttachedIsRefusedByName` expected a job at another site to quote the bad value `many`. Since [M2366](../bugs/M2366.md) only its first three characters leave the site.
The test now expects those, and the line's number too.

A second reader, a model, read the change, and found it looser only in that the fourth character is no longer demanded, as M2366 intends. It is stricter about the line number and the opening quote. The pattern also matches the whole of `many`, so this test does not show that the value is cut.
