# R26: A job that reads its own last output is stuck after one failed night

Kind: crash or hang
Status: fixed

A review as a user found it, and [M1020](M1020.md) has its cause and its fix. Its tests are `cmd/braid/testdata/own_output.txtar` and `TestTheInputOfNightsThatMustBeRepeatedOutlivesItsName`.
Both were run again, and pass. The reviewer's own script was last played in [the review of 571efa79](review-of-571efa79.md).
