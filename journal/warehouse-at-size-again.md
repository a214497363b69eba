# `warehouse` on 250 machines, again

## The question

[The first run at this size](warehouse-at-size.md#the-run-on-250-machines) never reached its night. With its two walls mended, does the same day now pass, with the same seed, sizes and shippers?
If it does, how long after the last log does the last answer come, how does that compare with a cold night on the same machines, and what then binds?
Nothing smaller answers that: 66 machines did not show the collapse, and one machine's night is made of round trips.

## What changed in the harness

- **The measuring script's cost was one regular expression.** It searched from every character of each line that `ss` prints. With 4,000 connections a sample took 1.47 s of every 2, and it now takes 0.08. So the script grew dearer as the storm opened connections, and fed it.
- The oracle's machines all polled the slowest one, 10,000 times a second. They now ask less often in a larger cluster. The oracle also runs after the night, so that a day that fails does not pay for it.
- A cold night needs no day, so its files are loaded at once, by every machine. That also times a load by all machines at once.
