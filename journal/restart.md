# Finished work survives a restart

Each node logs its labels, and two nodes at each site save the feeds and layouts, all unsynced. In a first run (`bench/restart.py 1 --scale 0.25 --speed 0.25 --most-nodes 3`),
restarting a site at 85% of a job cost 1.01 times its wide-area bytes, and the whole cluster 1.10.
