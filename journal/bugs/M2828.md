# M2828: A Java mapper fails as soon as it computes a hash, since the sandbox hides the configuration of Debian's Java

Kind: other promise
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A mapper that calls `UUID.nameUUIDFromBytes` fails with "InternalError: Error loading java.security file". It runs on the node itself, and a Java mapper that only copies lines runs in the sandbox. It showed in every run.
Separately, a plain `java -version` failed with "os::commit_memory ... Not enough space" on a node with `--memory 1GiB` on a machine of 125 GiB. It needs `-Xmx`, which no document mentions.

## The promise

Commands "see their own files, and the node's installed software read-only", and larger programs are to be installed on the nodes (docs/programs.md).

## The cause

Debian links the files under `/usr/lib/jvm/*/conf` to `/etc/java-*-openjdk`. Of `/etc`, `software` (kernel/confine/confine.go) shows only `alternatives` and `ld.so.cache`, so those links dangle.

## The fix

The sandbox shows `/etc/java-*-openjdk`, without its folder `management`, which may have passwords. The manual says that Java needs `-Xmx`.

## What it cost

Programs can read those settings.

## The test

`check/bugs/M2828_debians_java_lacks_its_configuration_in_a_program.py` plays it on real processes.
