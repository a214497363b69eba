package tabledb

// RejectedIn counts the rejected lines of some loads, by partition.
func RejectedIn(loads []Load) map[string]int64 {
	counts := map[string]int64{}
	for i := range loads {
		for j := range loads[i].Partitions {
			if p := &loads[i].Partitions[j]; p.Rejected > 0 {
				counts[p.Name] += p.Rejected
			}
		}
	}
	return counts
}

// TrueRows leaves out the rejected lines, which Rows counts since the splits have them as rows.
func (p Partition) TrueRows() int64 { return p.Rows - p.Rejected }

// HasTrueRows is the test of whether a partition was delivered. An export that fails often leaves a header and an error's text, and
// that says no more than an empty file does.
func (p Partition) HasTrueRows() bool { return p.TrueRows() > 0 }
