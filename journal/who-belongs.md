# Who belongs to the cluster

## The problem

Membership was worked out in several places: from the mesh's peers, from the mesh's status changes, from the ledger's, and from who answered.
Testers showed a wrong answer or a loss wherever two of those differed: [X9](bugs/X9.md), [Z18](bugs/Z18.md), [X7](bugs/X7.md), [X5](bugs/X5.md) and [X6](bugs/X6.md).
The options below were compared by reasoning. Only the chosen ones were built, and none of this is on a job's path, so nothing was timed.

## The mesh and the ledger

| Option | Why, or why not |
|---|---|
| Each check takes the later of the two | Three commands did that, and the rest had been missed. A ledger write cannot guard on the mesh |
| The ledger wins, and a restore resets the mesh | A restore would let a stolen machine back in |
| **Merge both ways** | Sites only grow and a name's status changes are ordered, so merging is safe at any time and by anyone |

A merge takes only the standing from the mesh. If it also made the tables forget a removed site, a restore would drop that site's rows
without `--force` (see [H9](bugs/H9.md)).

## When a site is recorded

Recording it at its first join was the first idea. But a join that is never started would then turn a cluster of one site into one of two, whose jobs all wait.
Taking the sites from the names of removed nodes needs no new record, and has the same fault. So a site is recorded once a lead knows of it.

For older ledgers the first version used the keys under `gained/`, which every load writes. Disk format 3 has none, so the tables are read instead, once.

## Telling a removed node

| Option | Why, or why not |
|---|---|
| Stop at a TLS alert | An expired certificate or a wrong clock gives the same alert |
| Finish the handshake, and send the removal | The caller would read that as its service's bytes. A reply before every connection costs a round trip |
| **Call back after an alert** | It costs a sound cluster nothing, and the lock-out stays in the handshake |

The answer lists all removals. With only its own, each of a returning site's nodes would have to find out by itself, while the voters among them went on.

## What a leaving site owes

A failed load stops the removal, and not the drain. It needs a person's decision, and a drain that waited for that would hang a script, whereas a refusal ends it with the remedy.

## The clients' version

| Option | Why, or why not |
|---|---|
| Check only loads | An old `braid get` gives deleted rows ([M2245](bugs/M2245.md)) |
| A number of its own | It would need fewer upgrades, but nothing would show that it had not been raised |
| Refuse every call without the header | That breaks scripts that call the protocol with curl or gRPC, which have none of braid's logic in them |
| **The wire version, demanded of Go clients** | All of braid's earlier clients name their library in `User-Agent` |
