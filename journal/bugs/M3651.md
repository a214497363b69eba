# M3651: A site stays paused for as long as its loaders keep failing

Kind: crash or hang
Status: fixed

## How it showed

In seed 82007 of the recorded check, two drops overlapped while a link was cut, and one site's grant stayed paused. Every load there failed for 200 s, and 130 s of those were after all faults had ended. No release had the bug.

## The cause

The site's lead ends a pause after 12 s. It told one pause from the next by the grant's revision. Each load that gave up left a debt, whose publishing wrote the grant, and so began the 12 s again.

## The fix

The lead goes by the grant's state alone. To end a pause early is safe, since the change that relies on it guards the table's version. The loader's error also no longer says that the log did not answer.

## The test

`TestAPauseEndsThoughLoadersKeepFailingBecauseOfIt` in package `publish`.
