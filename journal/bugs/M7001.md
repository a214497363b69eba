# M7001: A site that has only just gone dark passes over a file whose rows were dropped, and records nothing.

Kind: wrong answer
Status: fixed

## Who found it

The review of the known limits, which listed it as N712.

## How it showed

By reading, and in a test. A load that offers both loaded and new files was judged against the site's own copy of the ledger. If that had missed a drop, and the site had not noticed yet that it was cut off, the dropped file was passed over with no trace.

## The cause

`BeginLoad` asked the ledger's leader only if the offer had no new file.

## The fix

It now asks whenever it passes over a published file. If the leader does not answer, it records the files as a dark site does.

A load of a growing folder takes one round trip to the ledger's leader more, or up to 3 s in the first seconds of a cut. A load of only new files takes none.

## The test

`TestAnOfferOfOldAndNewFilesIsNotedUnlessTheLeaderAnswers` in internal/ledger.
