# M320: One node's wrong clock moves a job's deadline

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9200 of the recorded check showed it, and the tester who ran that repeated it. Through a node that was three hours behind, a waiting job with `--deadline 2h` failed at once. Through one that was ahead, a job waited for hours beyond its deadline.
The deadline was stamped by one machine's clock, and compared with another's.

## The fix, what it cost, and the test

See [M322](M322.md), whose reproduction has this case.

## Attempts to break it

An independent tester gave a waiting job a deadline of five seconds through a real node that was three hours behind, and it failed on time, with its reason. So it did for a second tester through a node that was three hours ahead, where a job that was due in an hour kept waiting.
But that job failed once the node had restarted while one of three sites was down (M532).
The time itself can still be wrong after such a node has been alone: see [M322](M322.md).
