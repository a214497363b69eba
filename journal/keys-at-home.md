# Leaving keys at home: built, measured, removed

**Problem.** In `scattered-keys` nine keys in ten lie at one site, yet the links carry 1,860 MB for an output of 1,040: most rows cross
once to their reducer and again as the second copy.

**The arithmetic first.**

- *Coding has nothing left.* A row at Hamburg has 157 random bits (key 17, count 1, grams 25, time 36, reading 13, frame 64), or 19.6 bytes,
  and a piece takes 20.3. Sorting by time in place of key saves the same 23 bits, and only one order can be had.
- *No key order helps.* `scattered-keys` has one column, which says nothing of the sites. `regional-keys` is in the sites' order already.
- *Every row must leave its site once,* as a piece or as a copy. So no scheme can beat the slowest site sending its own rows over all its
  links. That floor, over the plain exchange's time by `bench/ideal.py`, for the links of seeds 1 to 40:

| Sites | median | mean | best | seeds with no gain |
|---|---|---|---|---|
| the benchmark's, 40% at Hamburg | 1.00 | 0.97 | 0.85 | 60% |
| the same with shared uplinks | 1.00 | 1.00 | 0.94 | 95% |
| seven equal sites | 0.92 | 0.88 | 0.59 | 40% |

**Built** (`7425e4a`), in the planner alone. A first stage exchanges `hash(key) % m`, 64 values a key, and keeps those that two sites have.
They are copied to every site. The rollup's key then begins with the site's number, or with -1 if the fingerprint is shared, so a collision
only makes a key travel.

**Measured** on seed 2, which is one of the three best for it (a floor of 0.85). Scale 1, at loads of 130 to 250; the plain run was made twice.

| | Makespan | On the links | Out of Hamburg | CPU | Before the rows move | The exchange itself |
|---|---|---|---|---|---|---|
| plain | 45.6 s; 59.4 s | 1,857; 1,880 MB | 448; 451 MB | 475; 489 s | 6.7; 8.8 s | 37; 49 s |
| keys at home | 60.6 s | 1,288 MB | 406 MB | 600 s | 25 s | 34 s |

**Removed** (`7f7864f`). It saves 31% of the bytes, but only 9% at the site that sets the time, and that on a favourable seed. It costs a
second scan, a quarter more CPU and a barrier. `regional-keys` had hinted at this: it sends about as few bytes as home keys would, and takes
as long as `scattered-keys`. With equal sites and a night long enough to hide the barrier, it could gain a tenth; bring it back for that.

**Not built.** A piece that has reached its reducer is at two sites already. If a group's output were cut into one part for each site
that sent keys, every second copy would be a list of flags, with no fingerprints and no barrier. It has the same floor, and it would
change the manifest, the routes and the placement's model.

**Also tried.** Sorting a rollup's output by its key made the packed copy 1.3% smaller for the sensors and 4.8% for the shipments, for 0 to 4% more
CPU. Left out.

**A wrong guess.** The first run changed nothing, because the planner thought that the table had few keys. That led to
[a fault in the statistics](savings-at-size.md#the-planner-did-not-know-the-size).
