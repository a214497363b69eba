# M1343: A failed file that is overwritten is taken for a mended one, unless `--append` is given

Kind: wrong answer
Status: a limit

## How it shows, and its cause

`today.csv` fails to load. The next night overwrites it, and the same loader loads it into the same partition. Neither command has `--append`. That pays the debt, and jobs finish without the first night's rows.

## Why there is no fix

A file that is mended in place leaves equal records: one loader, one path, one partition, and other bytes. So does a file that a cron job exports again after a kill, and both must release jobs by themselves.
Comparing rows would be a guess, since a file that failed may have no readable rows, and two nights may share most of theirs ([debts](../debts.md)).

The gap is narrow. Once a file at that path is loaded, the next night's is refused as a changed version, and holds jobs. So a script that overwrites its file must soon be given a flag.
With `--append` the path pays nothing ([M1001](M1001.md)), and with `--replace` the lost rows were to be replaced anyway. A path in each night's own partition is another path.

## The test

[The reproduction](../../check/bugs/M1343_overwritten_file_is_taken_for_a_mended_one.py) plays both histories and the refusal of the third night, and still shows.
