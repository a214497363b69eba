# What a replacement may take out

## The problem

`--replace` swaps whole partitions, and users take it to swap files. Three guards had grown, one for each mistake that had been seen. Each asked whether *some* new file resembled an old one.
So one `today.csv` stood for three nights ([Y10](bugs/Y10.md)), a header for an hour ([Y37](bugs/Y37.md)), and one folder for two depots ([M2260](bugs/M2260.md)).

## The options

1. **Only a file that resembles an old one may take it out.** Not built. It refuses every Spark rerun whose rows have changed, and every snapshot with a date in its name. The manual promises that those need no flag,
   and scripts that must always give `--drop-unmatched` have no guard at all.
2. **Match by resemblance, and what is left by count.** Built first. It also stops one renamed and wholly changed file from replacing two. But it broke `replace.txtar`, and by reading, two clients of the independent check, which were written from the manual.
   An export whose number of files varies would be refused on each night with fewer. The guess that a count says much was wrong.
3. **Match files one to one, and then folders one to one, in each partition.** Chosen, in `ledger/replace_match.go`. Of those three it breaks one client, which replaces lots from several folders with one. That cannot be told from M2260.

## How it matches

The surest sign goes first, over all files: bytes, then rows, then path, then name. Matching by path first would pair each rotated log with its successor, and lose the oldest unremarked.
The matching is greedy, and looks at 32 candidates for a key, so it takes linear time. A pair that it misses can only cause a refusal.

A file that merges several stands for them all if its sampled rows show each, and a sampled row counts for one old file. With eight rows in a sample, a merge of many large files is often not recognised, and needs the flag.

A spool of `part-` files looks just like a folder that Spark overwrites. Only the earlier `--append` tells them apart, so a load now records that it needed that flag (`Load.Appended`).
Loads of earlier releases lack it, and their `part-` files are treated as they were.

## What a tester then broke

Two guesses were wrong. A name was taken for no sign in a table without partitions ([M2402](bugs/M2402.md)), and a typed path for one folder ([M2403](bugs/M2403.md)).
One rule for both was considered, that a folder never stands for the files of several loads. It would miss M2402 if the nights came in one load, and would refuse a Spark rerun of a folder that was loaded twice, as in `reload.txtar`.
So each guess was taken back, and three more signs that a folder is not whole now count ([M2265](bugs/M2265.md)).

## What remains

One folder's files, none of which shares a name or rows with an old file, replace one old folder's files in their partition. If the user meant a second depot, or one file of several, those rows go, and `revert` has them for a day.
The offer is the same as that of a sound new export, so only option 1 would refuse it.
