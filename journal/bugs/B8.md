# B8: A byte that rots in an Iceberg or Delta data file changes the answer

Kind: wrong answer
Status: open

## How it showed, and its cause

As reported at 99beb76.

Source: journal/table-formats.md ("What is left uncovered is a byte that changes in a folder"); `26109c2` added the exception to rule 3, which had said that every file is checked against its hash.
A job reads a Delta table rightly. One byte of a data file then changes, with its size and times the same. The next job gives another sum, with exit code 0. The same rot in a
plain attached file fails the job. It needs a file server or store without checksums of its own, so it is rare, and the table's other readers would take the byte too.
A whole fix is impossible, since neither format records a hash. But a map fetches the whole file anyway. It can hash it then, keep that hash at the site under the file's version, and fail a later
read that differs. Parquet's page checksums, where the writer made them, would cover the first read.
Reproduced 2 of 2 times with B8_rot_in_a_delta_file_changes_the_answer.py.
