# M1391: Under the shipped unit a stock kernel gives the links no BBR, and nothing says so

Kind: broken promise
Status: fixed

## How it showed, and its cause

A review read that stock kernels have BBR as a module, which they load only for a process with `CAP_NET_ADMIN`. The unit takes that away, and braid discarded the error.
With Cubic in BBR's place, a link that lost 0.1% of its packets carried 33% of its rate, where it should carry 94%.

## The fix

The unit loads the module before the node starts. A node that still lacks BBR says so in its log, and the doctor names it, each with the remedy.
[Fitting a node to its machine](../fitting-the-machine.md) has the options, and what was not tested.

## The test

`TestALinkWithoutBBRCarriesAndSaysSo` in `internal/run/wan` asks for an algorithm that does not exist. `TestTheDoctorNamesWhatMachinesLack` is in `internal/serve/survey`.
