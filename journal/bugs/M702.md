# M702: A folder that lacks a file which Databricks committed is read short

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who attacked the fix of [M512](M512.md) found it. After an unfinished copy of a folder, its `_committed_` marker lists a file that is not there, and loads and jobs went on without its rows. That fix checked each file against the markers, but no marker against the files. The folders were made by hand, and Databricks was not run.

## The fix

A load or a listing fails if a marker has added a file that is missing, unless a marker has removed that file or that marker. This holds in a folder that has only markers too. A load that names single files, and no marker, is not checked.

## What it cost

Whoever deletes or moves committed files by hand must take their marker too. Until then loads of the folder are refused, and jobs on an attached one wait; the error names the marker.

## The test

`TestAFolderThatLacksAFileWhichDatabricksCommittedIsNotRead` in `internal/run/attach`, for a load, a shared folder and a store, seen to fail without the fix.

## Attempts to break it

An independent tester made such folders by hand for a real node. One that lacked a file was refused by a load and an attachment, and one that was overwritten and vacuumed was read.
A folder whose only part was renamed to `report.csv` was refused too, which is the cost above.
