# B20: Jobs that pile up for a dark site overfill the shared stream when it returns, and never go on

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: journal/fixed-sizes.md ("The stream to that site … breaks again and again until the job is cancelled"), which thought that it takes terabytes. It takes 30 rows. Promise 20 is broken.
Eighty program jobs, each with a file of 4 MB, wait for a dark site, which returns on links of 40 Mbps. All their orders are queued at once, pass the 128 MiB of `queueLimit` (internal/mesh/stream.go:101), and the stream is broken and opened again.
After 280 s and 448 breaks, 79 jobs still waited, and the doctor said that none was held up. With fifty jobs it ended by luck after 194 breaks. Jobs that wait for a dark site take no place (internal/run/driver/admit.go), so nothing bounds their number.
By reading, large SQL or many layouts of long keys would do the same, as would one report of over 64 MiB.
Have drivers send a reconnected site their orders only while its queue is short, in one message for each stage. Send a program's files by hash, and not in every feed.
Reproduced 2 of 2 times with B20_orders_overfill_the_shared_stream.py, which takes nearly three minutes.

## The fix

A stream is no longer broken while its peer reads ([D2](D2.md)). And a driver sends a site all of a job's orders only while less than 4 MiB wait on the line
(`job/orders.go`), so jobs begin there one after another, and those that have begun are still heard.

## What it cost

A new job may wait for a congested line, whatever its priority. A program's files still cross a link once for each job.

## The test

The transcript `job/testdata/congested`, which fails without the wait; those of D2; and the reproduction, in which the stream now breaks 0 times.

## Attempts to break it

An independent reader let twenty jobs with files of 3.9 MB pile up for a site that was cut off, killed their driver's node, and cut the site off again. All finished rightly, a small query beside them took 11 s, and no stream was broken for its backlog.
