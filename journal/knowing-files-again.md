# A loaded file is known by its bytes and their length

## The problem

Scripts keep `--append` and `--skip-loaded` for good, and each flag turned off more than its user meant. A rotated log was loaded again if an option had changed
([Y11](bugs/Y11.md)) or if it had grown ([Y6](bugs/Y6.md)). And one loaded file excused any number of equal ones ([Y4](bugs/Y4.md)).

## The rule

Files are paired one to one by their bytes, whatever the options. A text file's length is stored beside its hash. When an offered file has a loaded one's first row and is longer,
the site sends that length and hash to the loader, which hashes that many bytes.

| Option for a file that has grown | Verdict |
|---|---|
| Compare the samples of rows alone | Kept for loads that have no length. It cannot be trusted for under 30 rows, or refuse firmly under any name |
| Load only the later rows | Not built. A heal, a replacement and a resumed load would each have to know parts of files, and a half-written last line would already be in the table |
| Check the bytes, and refuse | Chosen |

## Where chance sets the limit

A file of a few rows may equal another, or begin it, by chance. So it counts as a beginning only if its file has left its path, which the loader shows by listing the folder when it appends.
With `--skip-loaded`, such a file in another partition is passed over only if nothing else in its partition is new. A new day that has only that one file, and is offered by itself,
cannot be told from a folder that was renamed, which is what the flag is for.

The first version doubled a small file that had been renamed, if its old name was not used again. The property test found that. Such a file looks like a spool's next one that happens to be equal,
which is what `--append` is for. So a load also keeps a hash of each file's inode and modification time, which tells the two apart. A small file that is compressed as well, and whose old name is not used again, is still taken for new.

`--append` of a copy in another folder still adds its rows. That is the flag's meaning, and the only way to load rows that really come twice.

## What it costs

A load with `--append` sends eight bytes for each entry of its files' folders. A candidate costs one more read of the loaded length. Neither was timed.
