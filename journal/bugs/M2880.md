# M2880: A running job without a deadline waits for ever

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The developer who fixed [T5](T5.md) found it by reading. The docs say that no job waits for ever, and that one without a deadline fails after six hours.
That held only until its input was pinned. A job that then lost a site, could not fetch an attached file or met full disks went by its deadline alone.

## The fix

The same limit now ends any one wait of a running job (`GiveUp` in `job/watch/wait.go`). Waiting behind other jobs does not count, as before. A new driver begins the count again.

## What it cost

A job whose site is dark for over six hours needs `braid retry`, or a longer `--deadline`.

## The test

The transcript `internal/decide/job/testdata/longest-wait`, which ends without a failure if the rule is left out.
