# B15: One flipped bit in a key of one ledger member's database silently takes a load out of answers

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/old-disks.md ("A flipped bit in a key is not caught"). docs/ledger.md promises that a node with a "corrupt ledger folder … neither votes nor answers from it".
One bit is flipped in the key of a load's record, on one member's disk, and that node restarts. A job that is submitted at that site counts 300 of 400 rows with exit code 0, while the other sites count 400.
The member is never replaced. A flipped bit in the record's value, the control, does no harm. Such rot is rare, but it lasts, and the README says that nodes may corrupt data.
The cause is that the checksum covers only the value (internal/ledger/codec.go:63, voter/scrub.go:33), so the record merely vanishes from its table's prefix. Put the key into the checksum; the scrub at
start then ends that member. A flipped revision or a lost page would still pass, so also keep a count of its loads in the table's record, or compare the members' hashes.
Reproduced 3 of 3 times with B15_flipped_bit_in_a_ledger_key.py.

## The fix

See [C8](C8.md).

## Attempts to break it

On real processes, the bit was flipped in the key's last byte, and then in the table's part of it. Jobs at all three sites counted every row both times. See also [C8](C8.md#attempts-to-break-it).
