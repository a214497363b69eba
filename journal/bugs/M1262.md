# M1262: The remedy of --type failed on a night whose files lacked the column

Kind: broken promise
Status: fixed

## How it showed, and its cause

Several refusals ask for `--type` on every load. JSON often leaves a key out, and a load was refused if none of its files had the named column.
An attachment keeps its flags, so one such new file failed every job on the table.

## The fix

The flag is refused only if the table lacks the column too, which still catches a misspelled name.

## The test

`TestATypeMayBeNamedForAColumnThatOnlyTheTableHas` in `run/load`.
