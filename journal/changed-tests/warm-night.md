# A shorter chain in the warm night

No expectation changed.

- `internal/run/wan/queue_test.go` passes `add` its new argument, the link's rate, as 0.
