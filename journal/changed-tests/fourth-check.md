# A fourth set of changes to the recorded check

[The journal](../independent-check.md#after-the-fixes-of-m325-and-m326) suspected four mistakes of the check. All four were the check's, and none braid's. No limit, seed or draw was changed.

| What | Why it was wrong | Why it is as strict | Test |
|---|---|---|---|
| A till's revert passes over a load that has an `origin` | Such a load was inherited from a retiring site. It [remains that site's](../../docs/reloading.md) and replaced nothing, so braid must refuse to revert it (seed 9311) | The site's own replacement must still be reverted, and the next job must still have exactly the old rows and the inherited ones | `test_a_revert_leaves_an_inherited_load_alone_and_its_own_must_succeed` |
| `no_file_counts_twice` lets a copy heal a load whose holders are down | That is [documented](../../docs/reloading.md#heal-a-lost-load). The judge allowed it only after read errors (seed 9316) | Before each try the client now hashes the load's files at that site. Some file must have been sound only on nodes that were killed, paused, wiped or rewound then or up to 5 s earlier, or whose files were spoilt during the call. The reply must say that it healed, and add no row | `test_a_copy_heals_a_file_only_while_all_of_its_sound_holders_are_down` |
| `removal_loses_no_copy` does not count a copy that had been given up | A file that waits for its deletion is no copy, and would have gone without the removal (seeds 9311 and 9316; see below) | The manifest must name two other sites, and not that one, both before the check spoils anything and just before `braid remove`. If braid does not answer either time, or the check spoils nothing, the copy counts as before | `test_a_removal_may_take_only_a_copy_that_had_been_given_up` |
| The check corrupts a file once, however many names it has | A kept file also has a name in `store/scratch`, and one for each further owner. On a node that had joined, the second flip mended the first | It only makes more files rot. The same goes for a fault that names its files | `test_a_file_with_two_names_is_corrupted_once` |

## The copy that had been given up

The journal had only inferred this from logs. It was now played by hand on `c0ecb245`, with four sites of two nodes and one output. A holder was drained, and one of its nodes was killed, so that this node kept its file.
Both files of the other old holder were then spoilt, and the drained site was removed.

| When | The manifest named | `braid remove` | Sites with a sound file, before and after | Tries |
|---|---|---|---|---|
| 15 s after the drain | two sites, and not the drained one | succeeded at once | two, and then one: what the old judge failed | 2 |
| at once | all three | was refused until the rot was mended | two, and then two | 1 |

The records of seeds 9311 and 9316 have no manifests, so for those two runs it remains an inference.

The manifests come from the API's `GetOutput` (`check/manifests.py`), since `braid get` would read the parts and so show braid their rot. The first look comes before the rot, in the operator's [own time](third-check.md).
The second is made only for a part that this change would excuse. So in other cases braid gets no more time than before in which to find the rot by itself.

## Verdict of someone who changed none of it

Three are as strict. The one for `removal_loses_no_copy` was weaker: it left a given-up copy out before the removal, and yet counted it afterwards. So a removal could take the only sound copy that the manifest named, if a given-up one stayed at another site.
The judge now excuses only a given-up copy that has gone. `test_a_copy_that_had_been_given_up_does_not_stand_in_for_the_removed_one` failed before that. The reader made this change, which only fails more histories, and played no seed with it.
