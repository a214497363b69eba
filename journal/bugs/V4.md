# V4: A restart loses loaders' notices if the data folder's path has brackets

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. With its data below `disk[1]`, a restarted node forgot a failed load, and a query finished without that load's rows. The outbox was listed with `filepath.Glob`, which reads the whole path as a pattern and drops errors.

## The fix

`look.List` takes a folder's path literally, and fails if it cannot list it. The crash reports, the upgrade from format 3 and `braid submit`'s warning of subfolders use it too.

## What it cost

Nothing.

## The test

`TestANoticeIsFoundInAFolderWithBrackets` and `TestAFoldersOwnPathIsNoPattern`.
`check/bugs/V4_notice_is_lost_in_a_data_folder_with_brackets.py` plays it on real processes.
