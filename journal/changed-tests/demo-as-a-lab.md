# The demo as a lab, and the late site's message

| Test | Change | Why |
|---|---|---|
| `TestTheDemo` | It runs with `--stay` outside the checkout, checks the same output, and then runs each command that the demo prints | One demo covers both. The last line of a demo without `--stay` is no longer run |
| The tutorial's transcript | The new words of the remedy | It begins with the load, and leaves out "or submit with that flag" |
| `late.txtar` | One seal is given as a range, after a mistyped one that is refused | To cover the new form |
| `TestAHardNightShowsItsTroubleFirst` | Its made-up sites state their counts of nodes | The page takes the total from there. No assertion changed |
| `TestNoProcedureOrPageShowsAnythingOfARevokedTable`, `TestEveryPageNeedsItsRole` | They also try the page's new addresses | Every earlier assertion stands |
