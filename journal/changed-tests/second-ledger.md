# Tests that changed with M170 to M174

- `TestOneOfTwoSitesConfirmsNoDropOfRowsAlone` expected `cancel` and the drop of an output to succeed while the second site was down. That is the bug [M170](../bugs/M170.md).
  `TestOneOfTwoSitesMakesAChangeButDoesNotConfirmIt` demands that both still take effect then, that they are not confirmed, and that the cancel succeeds once the site is back.
- Two cases of `TestSeating` expected a site to have half of the votes where it need not ([M171](../bugs/M171.md)). With `a/0* a/1 b/0 c/0-`, a kept two of four votes for as long as c was dark; it now loses one, and
  the new case `a/0* a/1 b/0 b/1> c/0 c/1-` still demands that no live voter goes while another is in doubt and no site has half. With `a/0* a/1 b/0 b/1- c/0 c/1?`, the promotion now comes before the removal, which a new case demands next.
- `TestNoStepLosesTheQuorum` only had its two helpers moved out, to share them.
- `K1_power_cuts.py` has a new mode, `--setup`. Without it, it plays and demands what it did before.

## The verdict of an independent reader

All four stand.

- The two commands that were taken out demanded the bug. The new test demands more of them: that they take effect, that they say why they are unconfirmed, and that the cancel succeeds later. The repeat of the drop has its own test ([M221](../bugs/M221.md)).
- With `a/0* a/1 b/0 c/0-`, the loss of a would have left one voter of four, so the old expectation was the bug. After the step two of three voters serve, and the loss of one of them stops the ledger, as the loss of one of three did before it.
  In the second case, removing b/1 first gives a two votes of four, and promoting first gives no site half. What the old cases guarded is still demanded by the two new ones.
- The helpers were moved without a change, and the loop stops and fails where it did.
- Without `--setup`, the script takes the same steps and draws the same random numbers.
