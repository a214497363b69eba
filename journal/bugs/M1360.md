# M1360: A new file with the same first row vouched for one that was cut

Kind: wrong answer
Status: fixed

## How it showed, and its cause

An independent reader (a model) tried the fix of [M1240](M1240.md) on a real node. An attached `a.csv` had the rows 1, 20 and 300. It was cut to its first row, and a `b.csv` arrived with 1 and three other rows.
The job finished without 20 and 300. That fix knew a rotated log by its first row and its length alone, and files that all begin with the same line have both.

## The first fix

A listing already samples each file's rows by their lowest hashes. A missing file keeps the lowest that is not its first row's, and a new file whose sample shows that it lacks that row is no rotation.
This only adds waits. More hashes would add little against an unrelated file, since higher ones are even less likely to be in the new file's sample.

It is a sample, and no proof. An unrelated file of n rows still passes for one of m rows with a chance of about (n / (n + m))^8, if their first rows are equal and the old one is cut at the same time.
By that formula it is 0.4% for equal lengths, and 47% for a file that is ten times as long. To demand the row in the sample would hold every log that has grown much since its last listing.

## The fix

That left a guess, so it was replaced. The first row now only finds the candidates. The lister reads each one, and hashes as many of its decompressed bytes as the missing file had.
Only an equal hash makes it the rotated log. That costs one more read of a log that grew and was rotated between two listings. The sample and the count of rows are gone from the decision.

## The test

`TestAFileThatSharesOnlyItsFirstRowWithOneThatWasCutIsNoRotatedLog` in `internal/run/attach` failed without the first fix. `TestAFarLongerFileWithTheSameFirstRowIsNoRotatedLog` fails without the second. `TestWhatAWriterDoes` has the case too, and
`TestALogMayGrowAndBeRotatedAndCompressedBetweenTwoListings` has a log that grows a thousandfold and goes on.
