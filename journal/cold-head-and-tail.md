# A cold night's head and tail

**Conclusion.** In the simulator, [the night on 71 machines](cold-night-at-size.md) goes from 122 s to about 98 s, and from 227 s to 198 s with links a quarter as fast.
Nearly all of that comes from mapping several splits in one task. The other four changes gain 2% or less there. **None has run on separate machines.**

    bench/model.py night DIR --seed 77031 --scale 98 --speed 40 --run recorded/night-0.5.xz@0.5 --run recorded/night-0.25.xz@0.25
    braid lab predict DIR --step 20ms --disk-mb 0 --port-mbps 0

The scenario was edited to have 28, 14, 10, 7, 5, 4 and 3 nodes of four slots, every job at time 0, and no events. Every figure is **simulated**, and is one run. Runs that should be alike differ by about 3%.
The simulator charges each task 23 ms of its node's other work, and its nodes are all equally fast. It took 122 s where the real night took 151 s.

| | The night, s | CPU, s | Small jobs: median; slowest 1% | Medium jobs' median |
|---|---|---|---|---|
| Before | 121.7 | 26,900 | 15.5; 42.8 | 27.8 |
| Shorter bands alone | 119.2 | 27,200 | 15.3; 50.4 | 21.9 |
| Anchored batches alone | 99.0 | 22,700 | 13.8; 23.9 | 27.9 |
| Both | 97.8 | 22,500 | 14.2; 23.7 | 27.8 |
| And tasks queued at nodes | 100.4 | 22,500 | 16.0; 26.2 | 28.6 |
| And a quarter of the slots for the largest job, always | 97.0 | 22,400 | 17.4; 30.2 | 38.1 |

## Several splits to a map

300,000 maps of 18 ms had made the head. Larger batches had been tried, and lost nearly all reuse, since batches that are filled from a period's first split differ between any two periods.
Now a batch begins at a split whose hash is the least among its neighbours on the same node (`lead/anchors.go`). That needs no new field, and two periods have the same batches but for their ends.

| The 150 small jobs alone, seeds 77031 and 77032, `--step 25ms` | The last ends, s | Their median, s | CPU, s |
|---|---|---|---|
| One split to a map | 29.9, 27.0 | 12.9, 10.1 | 6,970, 6,100 |
| Only the queue | 27.8, 25.2 | 14.2, 10.9 | 6,960, 6,100 |
| Batches of 2 million rows, if each node gets four | 17.7, 16.7 | 8.7, 7.9 | 3,830, 3,430 |
| **That, and the queue** | 16.1, 15.4 | 9.1, 8.7 | 3,840, 3,460 |
| The same, if each node gets two | 17.1, 16.2 | 9.4, 9.3 | 4,070, 3,660 |
| The same, with 4 million rows | 15.7, 15.5 | 9.8, 9.3 | 3,630, 3,280 |

After those runs the rule also came to demand 64 batches in all, or a site of one large machine would have fewer batches than slots.
One task with a separate output for each split was not built. It would spare only the lead, and not the kernel's fixed costs or the combines' thousands of inputs.

## Tasks queued at nodes

A slot whose task usually takes under 200 ms counts as free once no other is, and its next task waits at the node (`schedule/queue.go`).
A burst of tiny tasks then ends 8% sooner, **but its median job ends 5 to 10% later,** and the whole night gains nothing measurable. It was kept because real slots stood idle half of the time during the head,
where the simulator's lose about a tenth. If the next run on separate machines shows no gain, take it out.

- **A first version charged a queued task to its quota beside the one before it.** The brief jobs' nine tenths were then spent at half that, and their slowest took 32 s.
- **With a queue at every slot none ever falls free,** so paused tasks were never resumed, and a job beside a hog got 4% of the slots. The scheduler's tests showed both.
  Nothing is queued while any job is paused, stalled or short of disk.

## Bands and races

A band was at least 64 kB for each batch, up to 512 MB. It now stops at 96 MB, and at half of a slot's part of the share, as long as it still reads 16 kB of each batch.
While most slots are idle, a task of two seconds or more is raced at one and a half times its usual time, and at once if its node has been 1.4 times slower than the others.
The simulator has no slow machines, so only unit tests show the races, and their gain is not measured.

## The heaviest job first

**A wrong guess:** that this would shorten the night. With a third of the slots, the links are busy from 18 s, where before all these changes they idled until 62 s. But this night is bound by CPU, and medium jobs wait a third longer.
With links a quarter as fast, the links' own quota already starts the rollup at 15 s, where it was 42 s, probably because the smaller queue of anchored batches begins no spell of brief jobs.
So the largest job gets a third of the slots in such a spell only if its links need longer than the slots need for everything. No simulated night has shown a gain from that.
