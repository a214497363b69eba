# M7150: A file that two sites have loaded counts twice if a load's list of files cannot be read for a moment.

Kind: wrong answer
Status: fixed

## Who found it

The reviewer of the design, by reading a97ca6ca.

## How it showed

It was not seen on real processes. In a test, site a confirms a load of 200 files, and site b then publishes one of those files. While a's list cannot be read, a job asks site a.
The site noted the load as compared, and found no twin when the list was back either.

## The cause

`filesWithRows` dropped every error, so a list that was out of reach was one without files. `FindTwins` then recorded its progress, and `Contents` gave the driver no hashes.

## The fix

Both give the error. A job then waits, and its status names the load and the remedy. A load that has been dropped is passed over. Publishing goes on, but the log is not trimmed meanwhile.

It costs availability. If another site has loaded the table too, its jobs wait while no copy of such a list can be read. That takes a load of over 30 files, and all three of the list's holders down.

## The test

`TestALoadWhoseListCannotBeReadDoesNotCountAsCompared`.
