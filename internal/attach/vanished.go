package attach

// Rows that were listed and have gone are missing, unless somebody says otherwise. A listing would
// simply forget them, and if they were the site's oldest, its history would only seem to begin later.

import (
	"cmp"
	"slices"

	"braid/internal/ledger"
	"braid/internal/period"
)

const (
	// mostVanished bounds the list in an attachment's record, which every job reads. With more, any partition may have.
	mostVanished = 1000
	// mostAgedOut is how many are kept of the dates before all that the table has. A store's lifecycle rule adds one every day.
	mostAgedOut = 400
)

// noteVanished sets the attachment's Vanished. A date of which nothing is left is one entry, and is back with its first file.
func noteVanished(at *ledger.Attachment, table ledger.Table, listed []file, records []record) {
	if slices.Contains(at.Vanished, "") {
		return
	}
	dateOf := func(partition string) string {
		p, _ := period.Parse(partition)
		return cmp.Or(p.Name, partition)
	}
	has := map[string]bool{"": true} // a table without partitions is empty, or else is merely rewritten
	for _, f := range listed {
		if !has[f.Partition] {
			has[f.Partition], has[dateOf(f.Partition)] = true, true
		}
	}
	had := slices.Concat(at.Vanished, at.Unfinished)
	for _, r := range records {
		for _, p := range r.load.Partitions {
			if p.Rows > 0 {
				had = append(had, p.Name)
			}
		}
	}
	var gone []string
	for _, partition := range had {
		if has[partition] {
			continue
		} else if date := dateOf(partition); !has[date] {
			partition = date
		}
		gone = append(gone, partition)
	}
	aged, others := table.AgedOut(slices.Compact(slices.Sorted(slices.Values(gone))))
	at.Vanished = slices.Concat(aged[max(0, len(aged)-mostAgedOut):], others)
	if slices.Sort(at.Vanished); len(at.Vanished) > mostVanished {
		at.Vanished = []string{""}
	}
}
