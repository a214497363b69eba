# A second set-up: behind firewalls, under systemd, with all the upkeep

**Problem.** The [first set-up](power-cuts.md) had no firewall and no systemd, and left out half of the upkeep. So `18653e4` was set up again from
[the guide](../docs/install.md), on ten virtual machines of 2 cores: sites of four, three and three, with round trips of up to 150 ms. 4.2 core-hours.

Five machines were open. Between sites, nftables dropped braid's port for every other pair, both ways. Each machine ran systemd 252
as the first process of namespaces of its own, with only its journal beside the unit. I made a newcomer's mistakes on purpose; but I had
read the code, which a newcomer has not.

## What worked

While nodes restarted, drained and left, one query ran again and again, and each answer was compared with the first: 60 answers, all the same.

| Step | Seen |
|---|---|
| Init, nine joins, a second signer, users, three loads | The four nodes that joined as private did not send one packet at the firewall |
| A new binary on every node, 6 s apart | No job failed. The slowest took 13 s, where 3 is usual |
| SIGKILL to a node | systemd had it up again in a second. A removed node stayed down |
| A user's program, under the unit | Confined: its own `/proc`, and no `/etc/braid` |
| A cap of 4 Mbps | 4.2 Mbps on the wire in the fullest 2 s, with headers and the ledger |
| Drain and remove a node; drain a voter, and undo | 6 s; 16 s |
| Every ledger folder deleted, then a backup restored | Five voters again, and an output of 4.5 million rows the same to the byte |
| An emptied disk; a removed machine under a new name | The doctor found nothing 17 s after the first |
| Drain a site into another, and remove it | 15 s |

## Stumbles

| Stumble | Fix |
|---|---|
| **One firewalled node had joined without `--private`, and the doctor said that all was well.** It was a gateway. Jobs ran, until a restart gave it a link to carry, and that link went down | Each gateway knocks at the other sites', and the doctor names the one with most failures |
| Joining through another site from behind the firewall hung for 30 s, and then spoke of HTTP headers | 8 s, and it says to use an open node of the site, with `--private` |
| `init`, `join` or `restore` as root would leave files that the node cannot read. Found by reading, just before | Refused, with the command to use |
| The node's user cannot read a backup that root has made | The guide has the command |
| After a removal, the doctor warns of a profile that names the node | Said under Upkeep |

**Why knock, and not mend.** A lead could stop choosing a gateway that fails. But then a wrong configuration would work until the
day when the good gateway was down. A knock is a TCP connection without a handshake, made only when someone looks.

**The unit** passed as it was. Eight more restrictions took `systemd-analyze security` from 5.5 to 4.3, and queries and programs still ran. Its comment
names those that I expect to break programs; I did not try them. No machine was rebooted.
