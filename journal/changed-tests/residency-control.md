# The control of the test with marked values

The step "without the rule" ends the rule, and must then find a mark in a piece outside the region. In the full suite it found none in five minutes.
All marked keys lie at a and b, so the matching reduced them there, as it may. The step now places its job by hash, with no broadcast and no filter, so that they must leave.
It demands the same finding. No step that runs with the rule changed. The package's clusters also run side by side, since it took 16 minutes.

## Review

An independent reader (a model) read the change. It is as strict. The control only shows that the search can find a mark on the links, and it must still find one. Joins on that key still run under the rule, also with `hash,no-copies`.
