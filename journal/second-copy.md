# Route the pieces so that the second copy is cheap

**Problem.** With prices, relays and the codec, `common-keys` (seed 1) took 42.0 s against an ideal of 36.4 s. The links'
logs showed why: all six links out of Hamburg were full for 31 s, and those into it half idle. For each group Hamburg must
send either its piece or, if it reduces, the copy. No placement helps with that; only a smaller copy does.

**Options.**

1. *Both sites reduce.* Send the reducer's merged piece to the second site, which adds its own. Not built: with keys in
   common that piece is nearly the whole output, and floats added in another order would give another hash.
2. *Pack the part against the pieces that the second site sent* ([packed-parts.md](packed-parts.md)), to whichever site
   the placement would have chosen anyway (`44a89d0`).
3. *As 2, and let the placement know.* A copy costs less the more of the input passed through its site. So the solver also
   tries **funnels**: all other sites' pieces merge at one site, which sends the reducer one piece and takes the copy.

Time in the placement's model, against no packing, median (worst) of 20 meshes with 350 groups:

| | common | scattered | regional | uplink |
|---|---|---|---|---|
| the rebate counted, trees as before | 0.77 (1.00) | 1.00 (1.01) | 0.99 (1.01) | 0.75 (1.00) |
| with funnels | 0.72 (0.87) | 1.00 (1.01) | 0.94 (0.96) | 0.68 (0.83) |

**Chosen: 3.** On real sockets that seed then took 35.4 s on a quiet machine. The 42.0 s was on a loaded one, so the two do
not isolate the gain; `--placement priced,no-packing` does: 19.3 s against 16.0 s (seed 7101, scale 0.5).

**Wrong guesses.**

- The first run with funnels was no faster. The planner had guessed the part at a seventh of its pieces, from a poor count of
  distinct keys, so the first groups' copies looked free and swamped a 1 Mbps link: one waited 32 s. A rollup's part is now
  taken to be as large as its merged piece until real ones show otherwise, and any group that one link would make late is
  taken back, not only those on a link that has slowed.
- We expected a packed part to be 0.8 of what its bases do not explain. It is 0.98: a sum tells nothing of another sum. The
  driver learns that ratio for each stage.
- The first design let the copy be relayed. The first hop of a relay is already a second site.
- Packing was taken to be free. In `regional-keys` (seed 2) unpacking went on for 3 s after the last byte had arrived. The model
  now charges compute at both ends.
