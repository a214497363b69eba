# M6: A rotten Delta or Iceberg file is taken for sound once it has been touched and attached again

Kind: wrong answer
Status: open

## How it showed, and its cause

An independent reader found this while trying to break [B8](B8.md). A site remembers a data file's first hash under the file's version, which includes its times. After a `chmod` or a copy, braid asks for
`braid attach` to be repeated, and then reads the rotten file as a new one. The sum is wrong, with exit code 0.

## What was tried

Only B8's fix. A fix is left to try: remember the hash under the file's name and size alone, since these formats never rewrite a data file.

## The test

M6_rot_is_taken_once_the_file_is_touched.py is expected to fail.
