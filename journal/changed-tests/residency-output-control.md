# The control that finds a marked output

CI refused 66e960da for `TestNoCommandShowsAMarkedValueOutside/without_the_rule`. That step ends the rule, and must then find a mark in a Parquet file outside the region.
It submitted a small job again and again, and counted on the output coming to lie at d or e. But an output's two sites go by the links' measured rates. In that run's log they were b and c, and nothing changed them in five minutes.
[The same mistake](residency-control.md) had been mended for pieces, and nobody had looked at the next line.

The step now reads a table whose own rule names a and d, so the output must lie at d. It demands the same finding. No step that runs with the real rule changed.
The step's other findings do not depend on a choice: every site has a voter, and the job's driver logs why it failed.

## The check

A second reader, a model, read the old and the new. It did not run the test. The finding that it demands is the same, d is outside the region, and a rule of two sites leaves an output no choice.
The step no longer shows that an output of `customers` may leave once its rule has ended. Its purpose is to show that the search finds such a file, and for that it is as strict.
