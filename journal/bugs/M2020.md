# M2020: A nested number that gains a fraction fails every job on an attached table

Kind: crash or hang
Status: fixed

`{"http":{"ms":12}}` made a `BIGINT` field, which nothing could show to fit a `DOUBLE`. See [Types that drift](../type-drift.md).
`TestATypeWidensInEveryOrderWhereNoStoredValueChanges` in `run/load` and `TestTheFilesThatLogOwnersHaveAreReadAndMayDrift` in `run/attach` test it.
