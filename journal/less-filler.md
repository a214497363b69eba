# Less filler for probes

**Conclusion.** A site's faster links are probed once a minute, and a link's fall calls for new probes only if work waits for it. That halved the filler in `backlog`, from 4% of all bytes to 2%.
It shows in the bytes and not in the time, since filler only crosses links that are idle. The hoped-for 1.1 times was not seen.

**Problem.** Of 889 MB in one `backlog`, 74 were filler. Every idle link was [probed](pacing.md) every 5 to 20 s, and all of a site's links again whenever any one fell to half.

**What changed.**
- A probe finds what traffic cannot: that a link which placement avoids has grown. An idle link at or above its site's median rate had room already, and those cost the most to probe. They now wait a minute (`b23e018`).
- A fall matters only if a second of work or more waits for that link (`0d77289`).
- One ping follows a link's last batch, where one went every tick until it was reported (`249f762`). For a small parcel those outweighed the parcel.

The figures are single runs on four cores, with one node a site and no node faults. Filler is the sum of the last `filler` in each link's debug log. "Before" is the same code with these changes switched off.

| Scenario | Filler, MB | All bytes on links, MB | Seconds |
|---|---|---|---|
| `backlog --seed 811 --scale 1 --speed 0.5` | 35.8 to 17.5 | 923 to 890 | 206 to 208 |
| `drift-ring --seed 812` | 16.4 to 10.8 | 224 to 221 | 52 to 54 |
| `hosting-backlog --seed 813 --scale 0.3` | 21.2 to 15.8 | see [dense text](dense-text.md) | |

The first and last rows also switched dense coding, which finds next to no text in `backlog`. The changes cost no processor time or memory to speak of.

**Limit.** A fast idle link that slows is noticed only by its next parcels, or after a minute. One that grows faster still is underused for as long.
