# The outages of A4's reproduction

The script broke once in CI, before its verdict. It killed a site for 10 s and demanded a third copy within 20 s, only to set the scene. But no copy is due once the site is back, and the copy took 4.5 to 11.7 s in twelve runs, at `c0ecb245` as now.
The site now stays down for those 20 s. Both limits are as they were. The 50 s in which the surplus copy must go still count from the third copy, so braid has 10 s less for that after the site's return.

## Verdict of someone who changed none of it

By reading: the old test was wrong, and the new one is as strict. Its scenario, limits and verdict are the same, and the surplus copy must go about 10 s sooner after the site's return.
