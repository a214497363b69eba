# B17: A site whose loader has been broken for ten days is left out, and the output is not marked

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Source: docs/sql.md ("it has none since 10 days before … so it has stopped"), journal/late-sites.md, and journal/second-tester.md, whose authors judged it right. It breaks the brief's second promise.
Site c is up and in service, and nobody has said that it has stopped. After nine days without a load it holds a job on yesterday. After twelve that job finishes without it, with exit code 0, an empty
`partial` and only a warning. So a long outage or a forgotten loader turns from loud failures into quiet short answers. The cause is `owes` (internal/decide/await/late.go:253).
The journal's reason is that no job may wait for ever, and that a closed depot would mark every output. But a job already fails after six hours, and `declare --sites`, `drain` or a seal each say that a depot has closed.
So keep waiting until someone has said so, and name those commands in the reason.
Reproduced 2 of 2 times with B17_site_that_is_silent_for_ten_days_is_left_out.py.

## The fix

A site owes every date from its first on. The remedy of a job that waits for many dates spells out the `braid declare` that ends it. See [Waiting by default](../waiting-by-default.md).

## What it cost

Availability: a site that has closed holds jobs until someone says so.

## The test

`TestNoPauseEndsTheWait`, seen to fail without the fix.

## Attempts to break it

See [Waiting by default](../waiting-by-default.md#attempts-to-break-it), for the rule that these fixes share, and the random worlds of [J1](J1.md).

On real processes, a site that had been silent for 200 days held jobs without a filter, on yesterday and on the last two days, until `braid declare --sites` left it out.
