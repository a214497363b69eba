# M141: A folder `code=1e3` goes into an integer column as 1000

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An attempt on [F8](F8.md) found it. A folder's value was checked only for being exactly some integer, which `1e3` and `1.0` are. The code lost its spelling, and its partition had two names.

## The fix

A folder gives an integer column only digits and a minus sign, unless `--type` names the column.

## What it cost

Such a folder needs `--type`.

## The test

`TestAFoldersValueIsKeptOrRefused` in `internal/run/load`, whose new cases failed without the fix.

## Attempts to break it

On a real node, an independent reader loaded 13 spellings into an integer column, among them `+7`, `007`, `0x10`, `1_000`, `0b11`, an Arabic digit and some with spaces. All were refused but `-0`, which gives 0.
As a new table's first folder, ten such values kept their spelling as text or were refused, again apart from `-0`.
