# F18: `--replace` of a plain subfolder wipes the rest of its partition

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/reloading.md says that "naming only some files of a partition's folder is refused". A day has `day=X/north/` and `day=X/south/`. North's export is run again with new file names, and `load --replace day=X/north` exits with 0 and takes south's rows out too. It prints "no new file resembles 2 of those", and can be reverted for a day. The same files directly in the day's folder are refused. Layouts with a plain folder for each depot or host are common.

`refuseHalfReplacement` looks only at files whose direct parent is a partition's folder (load/offer.go:58). It should climb to the nearest partition folder above each file.

Reproduced 3 of 3 times with F18_replace_of_a_subfolder.py.

## The fix

`refuseHalfReplacement` climbs from each file to the partition's folder around any plain folders, as in `day=1/north` and `day=1/north/hour=5`. It refuses if that folder has a file which is not named, and whose partition would be replaced.

## What it cost

Nothing.

## The test

`TestAReplacementMustHaveThePlainFoldersOfItsPartition` in `internal/run/load`, which failed without the fix.

## Attempts to break it

Plain folders above the partition broke it. With `north/day=X` and `south/day=X` loaded, `--replace north` took south's rows if both used one file name, even with north unchanged.
Each file now records a hash of its plain folders (`Fingerprint.Branch`, six more bytes). A replacement that is given one of the folders of the rows that it takes, and has nothing for another's file, needs `--drop-unmatched`.
`TestAReplacementSparesThePartitionsFilesInAFolderThatItWasNotGiven` failed without that. A replacement from a folder that gave none of those rows is still taken for a correction of them all, as the documents say.
