# A shorter chain in the warm night

No expectation changed.

- `internal/run/wan/queue_test.go` passes `add` its new argument, the link's rate, as 0.
- The simulator's wild router now also sends half of its packed parts through a relay. It draws no more random numbers for that.
