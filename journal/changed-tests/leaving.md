# Tests that changed with the fixes to removal, the store and expiry

- `TestABadFileIsDroppedForAllOwners` (`internal/storage/store`) demanded that a bad synced copy is deleted at once, which is the bug [H10](../bugs/H10.md). It still demands that the
  fault is found, that both owners' holds are reported lost, and that the store ends empty. Before that last check it now tells the store that the copy is needless.
- `TestACopyThatWasOnceDroppedNeverCountsAsASurvivor` (`internal/ledger`) is now `...DoesNotCountAsASurvivorByItself`, since such a copy may count with the manifest that was read
  ([A4](../bugs/A4.md)). Its body is the same.
- `TestWhatIsCopiedAndWhatIsDropped` and `TestReceiversShareTheFilesByLinkAndSpace` (`internal/storage/keep`) set up sites with a list of cut links ([C18](../bugs/C18.md)). No case expects anything else than it did.

## Checked

An independent reader compared these with the tests at 99beb76. Each entry is true, and no new test is weaker than the old. The reproductions of these bugs have not been changed.
