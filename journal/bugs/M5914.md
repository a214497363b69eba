# M5914: A Python function reads a closed table's attached files, if their folder lies under `/usr`.

Kind: security
Status: fixed

## Who found it

The tester of the guards, at a97ca6ca.

## How it showed

Security. Plain use, with an unusual path. Commands "see only their own files and the node's installed software" (docs/programs.md), and "no copy, view ... or second attachment opens a revoked table" (check/security.md).

A node's `attach.folders` has `/usr/local/src/logs`, which braid accepts. A table is attached there and closed. Bob's query on it is refused, but his function opens the CSV file and returns its text. With the folder elsewhere, the file is absent from the sandbox. The file was readable by all on the machine, as shared logs often are. It repeated 2 times in 2.
Programs have the same sandbox. The result also has no source, so no residency rule would follow it. Neither of those was tried.

## The cause

The sandbox shows all of `/usr`, and internal/node/node.go hides only the data and identity folders.

## The fix

The sandbox hides every folder of `attach`, the node's configuration, and the stores' files of keys, beside the data and the certificates.

## What it cost, and what is left

Software that is installed inside such a folder is hidden too. The Python functions and programs of a node are not kept from another node's folders on the same machine.

## The test

`check/bugs/M5914_python_function_reads_a_closed_tables_attached_files.py`, and `TestAHiddenFileOrFolderIsEmptyAndTheBoxKeepsItsOwn`.
