# M7005: A job does without a site whose first load failed in the dark, if its log answers for a moment and fails again.

Kind: wrong answer
Status: fixed

## Who found it

The check of the fix of [M3190](M3190.md). The review of the known limits listed it as N714.

## How it showed

By reading, and in a test. The site then counted as one that had never had the table, and jobs do not wait long for those.

## The cause

A node forgot that its site had been dark as soon as the log answered, though the failure might not have been published.

## The fix

It now remembers until the ledger has all that the log has to say of the tables for which the site has no grant.

Each node reads its site's grants once a second until then.

## The test

`TestASiteRemembersThatItWasDarkUntilItsFailedFirstLoadIsPublished` in internal/ledger.
