# M822: After expiry, a straggler enters a sealed day at a site that has no rows of it left

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the fixes found it on real processes. The fix of [M668](M668.md) kept only the seal of the site whose rows stayed.

## The fix

Every site's seal stays while it covers a partition that stays at any site.

## What it cost

Nothing.

## The test

A second site in the test of M668. It failed without the fix. The tester's script then passed.

## Attempts to break it

Another tester read the change and ran the first tester's script again, which passed. No new case was run.
