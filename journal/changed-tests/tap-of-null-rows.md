# A file that ends with rows of NULLs

`TestTheTapGivesTheStatisticsOfEveryOrderedType` converts a CSV file whose last row has only delimiters, which the loader now refuses. It passes `TrustRows`, and has the same file and assertions.

Not yet checked.
