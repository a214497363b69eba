# A file that ends with rows of NULLs

`TestTheTapGivesTheStatisticsOfEveryOrderedType` converts a CSV file whose last row has only delimiters, which the loader now refuses. It passes `TrustRows`, and has the same file and assertions.

## The check

A second reader, a model, read the old and the new. It did not run the test, which is as strict: the option only lets the same rows through.
