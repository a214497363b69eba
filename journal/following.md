# Following a folder

## The problem

Logs arrive all day, and `braid load` ran once. So each machine needed a cron job, and a script that knew which files were finished.
A live log could not be loaded at all: the site refuses a file that has grown, and one that a rotation has renamed.

## The options

| Option | Outcome |
|---|---|
| Run `braid load FOLDER` in a loop | Not built. It hashes every file in each round, and refuses a file that grows or is rotated |
| Load only finished files | Not built. rsyslog keeps its file open for a day, and a shipper that reopens its file for each flush never shows that it is done |
| Keep each file's offset in the ledger | Not built. It survives the loss of the machine's disk, but needs a new kind of record. The [site's log](site-ingest.md) will make that cheap |
| Copy the new bytes into a batch, record that, and load the batch | Built. It adds nothing to the cluster |

## Why each row counts once

1. A round syncs its copies in a new folder, and then replaces the state file, which names that folder and has every file's new offset. A crash before that leaves a folder that the next round deletes.
2. The batch is loaded until that succeeds. Its paths are never used again, and the site passes over a path whose bytes it has. So a load whose answer was lost adds nothing the second time.
3. A file continues what was taken if it begins with all those bytes, by SHA-256. Each such stream goes to one file at most, so two equal files both count.
4. During `copytruncate` or `gzip`, two files have the same bytes. A new file that begins as one of its stem does waits for a minute after its last write.
5. The follower must not read a live log beyond what its copy will have, or the shorter copy would pass for a new file. So it reads only to the size that one search found, and only if a second search shows no new file of that stem.

The copies are loaded with `--append`, since heartbeats make equal batches. Files from before the first start are loaded without it, so a follower that has lost its state is refused, and does not double them.

## What was tried

- A random test writes quoted lines in halves, rotates by renaming, copying and compressing, and lets the follower look or crash between any two steps (`run/follow`).
- rsyslog 8.2302 wrote 1,000 lines a second for 75 s, while logrotate 3.21 rotated 22 times, by `create` or `copytruncate` at random, with compression.
  The follower was killed 24 times, and its site was cut off for 15 s. The table had each of the files' 72,171 lines once. The other 29 that were sent reached no file, as `copytruncate` allows.
- **With `flushOnTXEnd="off"`, that failed.** rsyslog then writes blocks of 4 KiB, and a rotation left half a line at the end of one file and half at the start of the next. The follower stopped with the line's place, as a plain load would.
  It does not join the halves, since `copytruncate` may lose bytes between them, and the joined row would be one that nobody wrote.
- 113 variants of a CSV and a JSON file, as spreadsheets and people write them, were each followed while they were written in halves, and compared with a plain load. 109 gave the same rows or were refused by both, and three have no rows.
  The last showed that a `sep=` line was taken for the header, which is mended.
- Neither Debian nor conda-forge has Vector or Fluent Bit, so those were not tried.

## What it costs, and what is left

Each new byte is written once more, to the state folder. Each round lists the folders twice, and writes the whole state if anything is new: about 170 bytes for each file of the last week.
A follower says nothing to jobs while it is idle or dead. It should renew a lease at its site, and move the table's watermark.
