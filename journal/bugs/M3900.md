# M3900: One bad line fails every job on its table

Kind: other promise
Status: fixed

One cut line of JSON, one `"-"` for a number, or one batch that was sent twice failed every job on an attached table, whatever its dates, and `--allow-partial` did not help.
A nightly load of a growing folder brought no later day, and a follower stopped. The cause was that a listing and a load were each all or nothing.

A bad file now holds only its partition, and two flags set lines and copies aside. [Rejected lines](../rejected-lines.md) has the design.

`check/bugs/M3900_one_bad_line_fails_every_job.py` tests a loaded and an attached table.
