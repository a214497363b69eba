# W16: dbt turns a table into a view of itself, and drops its rows

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`, by `dbt clone --full-refresh` without its `--target`. The adapter makes a view under another name, sets the table aside, renames the view, and drops the table.
A circle was looked for when a view was made, but not when it was renamed.

## The fix

A view's rename expands its query, and is refused if that looks for the new name (`checkNoCircle` in `serve/service/define.go`). The definitions that it read guard the write. The adapter then puts the table back.

## What it cost

Renaming a view takes one call of the planner. A view that cannot be expanded, as when a macro that it calls has lost its table, must be mended or dropped in place of being renamed.

## The test

`check/bugs/W16_dbt_turns_a_table_into_a_view_of_itself.py`, which shows the bug without the fix. `TestDefinitions/circles` tries circles through another view and through a macro.
