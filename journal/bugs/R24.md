# R24: `braid get` sends to Amazon what was meant for a private store

Kind: security
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) read that `get` ignored `endpoint_url` in the user's AWS configuration. [The first fix](../stores.md) read the usual spelling of it.
The tester of stores then read that `[profile default]` and `$AWS_DEFAULT_PROFILE` still led to Amazon. So did an endpoint in `~/.aws/credentials`, a key in capitals, and a mistyped profile or set of services.

## The fix

origin/aws_profile.go looks in all those places, and refuses a profile or a set of services that does not exist. The keys come from the same profile as the endpoint.

## What it cost

A user whose `$AWS_PROFILE` names no profile must unset it, or set `$AWS_ENDPOINT_URL`.

## The test

`TestNoWayOfNamingAnEndpointLeadsToAmazon`, all six of whose cases failed without the fix, and `TestAUsersEndpointMayBeInAWSsConfiguration`. Both only resolve the endpoint, and send no request.
