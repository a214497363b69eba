package tabledb

// AddedSince lists the load's partitions whose rows were not in a version of its table. Rows that were only moved or healed were.
func (l Load) AddedSince(version int64) (partitions []string) {
	for _, p := range l.Partitions {
		if p.Rows > 0 && max(l.FirstVersion(), p.Since) > version {
			partitions = append(partitions, p.Name)
		}
	}
	return partitions
}
