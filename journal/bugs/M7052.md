# M7052: A file counts twice if a revert or a listing brings it while a site has an unpublished load of it.

Kind: wrong answer
Status: fixed

## Who found it

The tester of loading, by reading, beside M5010 and M5011.

## How it showed

Site b is cut off, and loads a file. Another site attaches a folder with that file, or reverts the replacement that had taken it out. When b returns, the file counts twice. A busy site's tail has the same gap for each later listing of an attachment.

## The cause

`FindTwins` passed over attached files, and over partitions that a revert had brought back.

## The fix

It treats both as newly published, so the site owes the partition, and jobs wait for the user. A listing counts as it would have at its own commit: in any partition if it is the first, and not at all with `--append`.
The cost is that a site which also loads the table reads the lists of new listings.

## The test

`TestADarkSitesLoadOfAFileThatARevertOrAListingBringsHoldsJobs` in ledger.
