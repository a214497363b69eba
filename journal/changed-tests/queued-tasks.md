# Tests that changed when tasks came to be queued at nodes

No expectation changed. Three harnesses did, since a node may now be given more tasks than it has slots.

- `race` in `lead/schedule/turns_test.go` let every task run at once. It now runs only as many as the node has slots, the oldest first, as a real node's pool does. All its transcripts and shares are as they were.
- `hogged.began` in `sim/hogs_test.go` checks that a node runs no more tasks than it has slots. It now leaves out those that wait in the node's queue. Since the simulated node now enforces its slots itself,
  **this check no longer catches a lead that overfills a node.** The lead's refusals do: it refuses a task in a slot that is taken and a second queued task for a slot, and the simulator fails on any refusal of the real scheduler.
- The random scheduler in `sim/wild_lead_test.go` also queues tasks, and must now meet one more refusal.
