# Tests changed for the probes' budget

The rule: a site probes only as many links as the bytes that it is about to exchange pay for ([why](../probe-budget.md)).

| Test | What changed, and why | Twin |
|---|---|---|
| `TestLinksAreNotProbedWhileTheOnlyJobWaitsForADarkSite` and `TestTheFasterHalfOfTheLinksCountAsFast`, in `lead/schedule` | Their layout had no bytes, which pays for no probe. It has 64 MiB. The assertions are the same | `TestProbesSendNoMoreThanTheExchangeWill` |
| `TestASliceJobProbesOnlyWhileALinkIsUnmeasured` | It takes its layout from the same helper, with no bytes as before, and so also shows that a slice job has no budget | |

## Review

An independent reader (a model) read the change. All three are as strict for the new rule. That a job with no bytes still probes was given up on purpose, and the twin pins the count of probes at five sizes.
