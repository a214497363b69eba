# M3941: `drop --load` reports success and drops nothing

Kind: wrong answer
Status: fixed

## How it showed

In seed 83001 of the recorded check. A site confirmed a load and was cut off. The load was dropped by its id at another site, with exit code 0, and every later job had its rows.

## The cause

A drop takes only what the table had at the version that its client read, so that a repeat spares later loads. The site published the load after that version, so the drop took it for a later one and itself for a repeat.

## The fix

A drop by id goes by the latest version, since an id never comes to mean other rows.

## The test

`TestADropByIDTakesALoadThatWasPublishedAfterItsVersion` in package `publish`.
