# M5911: An administrator cannot hand an environment to another user.

Kind: other promise
Status: fixed

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Other promise. Plain use. "An administrator can hand names over" (docs/sharing.md).

Bob tries to replace Ada's environment `fraud`. The refusal advises `braid user give bob environment fraud`. That succeeds, but gives Bob two other names, `environment` and `fraud`, and he is refused as before. With the two words in quotes it fails with "cannot name a job". For a macro the advice works.
So once Ada has left, only an administrator can ever update her model. It repeated 3 times in 3.

## The cause

`statement` in internal/serve/service/environments.go claims the name `environment fraud`, which `GiveName` does not accept.

## The fix

`braid user give` takes `'environment NAME'`, and the refusal quotes the name for a shell.

## What it cost, and what is left

Nothing.

## The test

`check/bugs/M5911_environment_cannot_be_given_to_another_user.py`.
