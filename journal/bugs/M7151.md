# M7151: At a site that has been dark, the work for each load and each failure grows with the outage.

Kind: other promise
Status: fixed

## Who found it

The tester of the limits on one machine, at a97ca6ca. It was known as N736.

## How it showed

After 30 dark minutes with 400 shippers, two jobs ended 134 s after the site's return, and its nodes grew to 3.6 GB. Profiles showed three costs.

## The cause

1. Every commit had `IsDue` go through all unpublished loads, and only then asked whether the site was stuck.
2. Each waiting job searched all the table's loads for each load that it awaited.
3. Each command that failed decoded the lists of all batches that had been published since it began, to see whether those had its files. That this was the caller is from reading.

## The fix

1. A commit first asks whether the site is stuck or has a backlog. A node looks at each load once for each version of the table.
2. See [M5601](M5601.md).
3. A node reads each batch's list once, for all commands, and keeps four bytes for each file's path. A failure decodes only the batches that have one of its paths.

It costs those four bytes. The run of 30 minutes was not repeated; [a shorter one](../recovering-from-a-backlog.md) was.

## The test

`TestWhetherLoadsAreDueIsFoundWithOneLookAtEach`, `TestFailedCommandsShareOneReadingOfEachBatchsList`, and those of M5601.
