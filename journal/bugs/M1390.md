# M1390: The default memory ignores the machine and the cgroup

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A review read that the default was 2 GiB for each core, and that nothing outside the lab read the machine's memory or a cgroup's limit.
A pod of 16 GiB on a host of 64 cores planned for 128 GiB, so a busy node could be killed together with its voter.

## The fix

The default stays within both limits, with fewer slots if need be. The doctor names a node whose `memory` is above its limit.
[Fitting a node to its machine](../fitting-the-machine.md) has the rule and the options.

## The test

`TestMemoryIsTheLeastOfTheMachineAndItsCgroups` in `internal/base/host` reads fake cgroup files. `TestDefaultsFitTheMemoryLimit` and `TestDefaultMemoryIsWorkedOutAtEachStart`
are in `internal/node`, and `TestTheDoctorNamesWhatMachinesLack` is in `internal/serve/survey`.
