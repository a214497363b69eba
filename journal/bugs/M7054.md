# M7054: `drop --load` may take another load's rows from a merged load that a build of format 13 has written again.

Kind: lost data
Status: fixed

## Who found it

It was what [M3940](M3940.md) left open.

## How it showed

That build could swap the halves of a merged load when it dropped a member. After an upgrade, the drop of a further member goes by the rows' places, and takes the wrong ones.

## The cause

Nothing told such a load from a sound one, so only the changelog warned of it.

## The fix

What is left of a merged load now has a mark that its rows are in order. The drop of a member is refused if such a rest lacks the mark, and advises `--replace`.
The cost is that a rest which format 14 or 15 wrote is refused too, since its record is the same. Batches and folds that never lost a member are not affected.

## The test

`TestNoMemberIsTakenFromWhatAnEarlierReleaseLeftOfAMergedLoad` in run/fold.
