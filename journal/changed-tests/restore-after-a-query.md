# The set-ups of X5 and M2563

X5's control broke once, since the doctor went on saying that the site lacked a part of an output. The script ran `braid sql`, which drops its own output, and killed all nodes at once.
`restore --own-copy` reads only the member's database, which is written every tenth of a second. So it can lack the drop after the file has gone, as docs/backup.md allows. That cause is from reading.

The script now keeps the output under a name, and waits until the database has that job. It demands the same sum, and its verdict is unchanged.

M2563's script once missed its bug. It took the status's "waits for a return" as the sign that an absence was recorded, but the status says that before there is a record. It now waits until the countdown has fallen by ten seconds.

## The check

A second reader (a model) read both, and ran nothing. X5 is as strict. M2563 had first been marked as a race, with a shorter wait. The reader refused that as looser, and proposed the present change.
