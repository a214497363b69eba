# M590: A loader that is killed while its node waits for a silent peer's time leaves no sign

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked [M556](M556.md)'s fix found it. One of a site's two nodes was paused, and shown as down. A loader reached the other and was killed 1.5 s later. A job then counted one of two rows, without a warning.
A loader's first request only fetches an id and the site's time, and its second is the first to be recorded. Fetching the time takes two rounds, which each wait up to a second for a majority. The id waited up to 3 s more for a voter of the ledger.

## The fix

A first fix stopped waiting for nodes that were seen to go down (`Mesh.WentDown`). It did nothing for nodes that had only just fallen silent.

Now the command is recorded before anything is waited for at length. The first request is answered within 0.3 s, whoever is silent, and says if its time was given in a hurry. The loader announces its command with that time.
Only then does it wait for the site's time, and it announces the command again with that before it searches, so loaders are ordered as before. The ledger keeps the later of the two times, and the outbox keeps both notices.

A load still begins with its second request, and one that is killed before then has not begun. To record the first request was considered. But a paused node may read it after the loader has succeeded through another, and jobs would then wait for a load that never was.

## What it cost

While half of the nodes that keep the time take over 0.3 s to answer, a load makes two more requests and one more write to the ledger. With one of two nodes just paused, a load took 2.8 s.
If no voter answers one read in 0.3 s, where it had 3 s, the id has no version of the table, as at a site that is cut off, and only the site's time orders that command.
The clients' protocol gains `Load.hurried`. A loader of an older release ignores it, and keeps the hurried time. The outbox has a new name for the file of a search's notice, and still reads the old one.

## The test

`TestALoaderIsRecordedBeforeItWaitsForASilentNodesTime` and `TestALoaderThatWasAnsweredInAHurryRecordsTheSitesTimeBeforeItSearches` in `internal/serve/service`, and `TestASecondNoticeOfASearchOutlivesTheDeliveryOfTheFirst` in `internal/storage/outbox`.
Each was seen to fail with its part of the fix undone. The first [replaces](../changed-tests/fourth-fclock.md) the old reproduction. `TestALoaderDoesNotWaitOutItsPatienceForNodesThatWentDown` guards the first fix.
The tester's case was played again on two real nodes, with each paused in turn just before the load, and the loader killed after 1 s or 1.5 s. A job waited both times, and a repeat released it.

## Attempts to break it

Another tester ran 208 loads at sites of two and three nodes, while nodes were paused 14 times and killed 13 times. After each of 106 bad files a job was still held 5 s later, and after the repeats all six tables' sums were exact.
A repeat with either of two nodes paused released jobs, and took 4 to 5 s, where it had taken 4. With 340 ms between four sites, loads took as long as before. Nothing was found.
