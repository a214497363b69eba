# M681: A copy of an output that no manifest names stays if it rots

Kind: broken promise
Status: open

## How it showed, and its cause

The recorded check found it in seed 9408, and its tester repeated it with a copy that was planted by hand. A job can leave a copy of a part at a third site, which that site's keeper then names, so that it goes as a surplus copy.
The keeper names only what it can read, and a bad copy is deleted only if it is known to be needless. So one that rots first stays until its output is dropped. It wastes disk, and harms no data and no answer.

## What was tried

Nothing was built. The keeper knows only how many files its site has of an output, so it would need a list of the bad ones, and two other sites' word that they can read theirs. That is a new way to delete files, and a kept file is the smaller harm.

## The test

`check/bugs/M681_rotten_unnamed_copy_stays_for_ever.py` is expected to fail.
