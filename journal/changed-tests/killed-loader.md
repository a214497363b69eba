# The moment at which J1 kills a loader

`check/bugs/J1_random_late_sites.py` kills a loader once it has written a note for resuming, which shows that its site has heard of it. The script took any file in the loader's cache for such a note.
A loader's name is kept in that cache too, from its first command on. So the kill came before the loader had announced itself, which the script's rules exclude, and 8 of that world's 11 checks of safety broke.

The script now looks in `braid/loads`, the only folder that 571efa79 wrote there, so the kill comes at the same moment as it did then. Its seeds, limits and checks are unchanged, and none broke in the 14 worlds.
An independent reader (a model) met the same failure, traced it to the same cause, and made an equivalent change without having seen this one. It is as strict.

## An independent reader's verdict (a model's)

The one changed line keeps the kill where the script's own comment puts it, after the first note for resuming. No check, seed or limit differs. I read it, and did not play it.
