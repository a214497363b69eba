# A kill that missed, in M2800's script

The script kills the node that drew a sample, and took for granted that the site's other node would draw it again while a third site was dark. In one of four runs on crowded cores it waited in vain.
No promise says where or when lost work is done again while the job cannot finish anyway. The cluster's logs were not kept, so what braid did instead is not known.

The script now counts hits. After a miss it starts the dark site, demands that the job finishes with the right answer, and strikes another job. A wrong answer ends it at once, and it passes only after a hit.
Six misses break it.

Not yet checked.
