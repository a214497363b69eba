# Several gateways for a link

**Conclusion.** A job that crosses a link of 2 Gbps takes 45 to 49 s, where it took 70 to 83. While data waits the link carries 65 to 85% of what plain TCP does, from 33 to 47%. The target is 85%, and the ramp at the start is what misses it.

## The problem

[One gateway's machine](cold-night-at-size.md) carries 600 to 900 Mbps beside its tasks. A trial with four fixed gateways filled the link, but multiplied one gateway's rate by four, and left the operator's cap at each.

## The question for separate machines

One machine cannot show a gateway's ceiling, since all its nodes share the same cores. Does a link of 2 Gbps carry 85% of what plain TCP does while data waits, once the lead shares it among gateways by itself?
Two sites of six machines of four cores are the smallest cluster that answers it: four pairs are needed to fill the link. It cost 20 core-hours.

## The design

- A link gains carriers while a second of sending waits: one for each 200 Mbps of its best rate in the last minute, up to six. It goes back to one after a minute without a backlog. So small clusters and slow links keep one queue, in exact order.
- Each carrier has its own pacer, its own gateway at the far end, and its share of the cap.
- **The lead has one estimate.** A carrier tells its rate only while it is measuring. If k of n are, the link gives between their sum and n/k times that, and the old estimate stands while it lies between those.
- The lead gives each its share of that estimate whenever it has moved by a quarter, and no pacer goes below half of its share.
- A job has 1.5 s of files at each carrier, and the rest wait at the lead. The limit is for each job, so a small job never waits there behind a large one.

## What was measured

`bench/spread_link.py`: a window function over 24 GB of random rows sends about 12.5 GB, at a round trip of 150 ms. Traffic passes through tunnels on the machines' own cores, whose speeds differ.
Plain TCP over four pairs carried 1,923 and 1,952 Mbps. The runs were in turns, but for the second and third, and every answer was right. Rates are for the seconds in which over 32 MB waited at the gateways.

| | The job, s | Mean Mbps, each way | Median Mbps |
|---|---|---|---|
| One gateway (d6ac6e6d) | 78.8 | 806; 692 | 741; 766 |
| | 82.5 | 644; 826 | 551; 754 |
| | 70.4 | 803; 900 | 729; 797 |
| The first design | 66.4 | 1,604; **253** | 1,842; 127 |
| **The design above** | 46.0 | 1,627; 1,585 | 1,837; 1,712 |
| | 49.2 | 1,601; 1,266 | 1,831; 1,287 |
| | 45.3 | 1,516; 1,564 | 1,734; 1,735 |
| That, with one of four carriers killed after 22 s | 52.1 | | |

The same death with one gateway was not measured. Both tries killed a node that carried nothing, and took 78 and 84 s. Such a kill took the new design 51 s.

## What the first design got wrong

It added a carrier for each 320 Mbps of the present rate, dealt every file at once, and left the pacers alone. Three things went wrong, and were mended together, so their gains are not known apart.

1. **One direction never widened.** Its only gateway measured 60 Mbps while its machine was busy, which looks like a slow link. Placement then sent 10.8 of 12.5 GB the other way. Hence the best rate of late.
2. **One carrier starved,** at 10 to 100 Mbps for 25 s. Each pacer keeps a queue that grows with its own jitter, and the one that tolerates least yields to the others. Hence the floor.
3. **That carrier held 900 MB,** and sent them alone for the last six seconds. Hence the late dealing.

## Rejected, unbuilt

| Option | Why not |
|---|---|
| Sum the carriers' rates | Two that each measured the link alone would double it |
| One pacer at the lead, which hands out credit | A pacer acts every 5 ms, and a lead's decisions do not |
| Each file's holder sends it directly | It spares one hop inside the site, but 400 nodes would each ramp and pace alone, and private nodes could not |

## What stands in the way

Each carrier takes about six seconds to go from its first share to a quarter of the link, in which the machines also combine. That is a fifth of this job's sending, and nothing in a night of minutes.
A flapping link was not tried. A file that is sent again may take another carrier, and then starts from its beginning.
