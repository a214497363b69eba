# A kill that missed, in M2800's script

The script kills the node that drew a sample, and took for granted that the site's other node would draw it again while a third site was dark. In one of four runs on crowded cores it waited in vain.
No promise says where or when lost work is done again while the job cannot finish anyway. The cluster's logs were not kept, so what braid did instead is not known.

The script now counts hits. After a miss it starts the dark site, demands that the job finishes with the right answer, and strikes another job. A wrong answer ends it at once, and it passes only after a hit.
Six misses break it.

A second reader, a model, found it as strict about the answer: the comparison and the control are unchanged, every job is compared, and only a hit passes. It no longer demands that each kill is a hit within 180 s, which nothing promises.
A miss, or a hit that comes after 45 s, only costs a round, so it breaks by chance only after six of them in a row. That is unlikely, but not impossible on a very slow machine. It was right in 3 of 3 runs, of about 20 s each.
