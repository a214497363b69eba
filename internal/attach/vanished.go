package attach

// Rows that were listed and have gone are missing, unless somebody says otherwise. A listing would
// simply forget them, and if they were the site's oldest, its history would only seem to begin later.

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"braid/internal/ledger"
	"braid/internal/period"
	"braid/internal/piece"
)

const (
	// mostVanished bounds the list in an attachment's record, which every job reads. With more, any partition may have.
	mostVanished = 1000
	// mostAgedOut is how many are kept of the dates before all that the table has. A store's lifecycle rule adds one every day.
	mostAgedOut = 400
)

func dateOf(partition string) string {
	p, _ := period.Parse(partition)
	return cmp.Or(p.Name, partition)
}

// noteVanished sets the attachment's Vanished. A date of which nothing is left is one entry.
func noteVanished(at *ledger.Attachment, table ledger.Table, listed []file, records []record) {
	if slices.Contains(at.Vanished, "") {
		return
	}
	has := map[string]bool{"": true} // a table without partitions is empty, or else is merely rewritten
	for _, f := range listed {
		if !has[f.Partition] {
			has[f.Partition], has[dateOf(f.Partition)] = true, true
		}
	}
	had := slices.Concat(at.Vanished, at.Unfinished, table.PartlyBack(*at)) // what came back may have had no rows yet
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

// noteHad sets the attachment's Had, once Vanished is set, so that files which come back one by one are waited for. That is needless
// where a marker has gone with the files, since its return will say when they are whole.
func (l *lister) noteHad(at *ledger.Attachment, before ledger.Attachment, table ledger.Table, records []record) {
	markers := map[string]uint8{}
	for _, r := range records {
		for _, s := range r.sources {
			markers[s.Partition] = max(markers[s.Partition], s.Fingerprint.Markers)
		}
	}
	lostMarker := map[string]bool{}
	for partition, count := range markers {
		if count > markersAbove(strings.TrimSuffix(at.Location, "/")+"/"+partition+"/", l.marked) {
			lostMarker[partition], lostMarker[dateOf(partition)] = true, true
		}
	}
	at.Had = map[string]ledger.Partition{}
	short := slices.Concat(table.PartlyBack(before), before.Vanished)
	for _, name := range slices.Concat(at.Vanished, short) {
		had := before.Had[name]
		if name != "" && !lostMarker[name] && !slices.Contains(short, name) {
			had = table.Listed(at.Site, name)
		}
		if had.Rows > 0 && !lostMarker[name] {
			at.Had[name] = had
		}
	}
}

// noteThinned sets the attachment's Thinned. To take a file away is an ordinary correction, unless a seal or a marker has
// said that its partition was complete, and no file has come in its place. Such a partition is whole again once it has as many
// files as before, or has been written anew.
func noteThinned(at *ledger.Attachment, table ledger.Table, listed []file, records []record) {
	if at.Thinned[""] == anyThinned {
		return
	}
	had, marked, known := map[string]int{}, map[string]bool{}, map[piece.ID]bool{}
	for _, r := range records {
		for _, s := range r.sources {
			if known[s.ID] = true; !s.Fingerprint.Empty {
				had[s.Partition]++
			}
			marked[s.Partition] = marked[s.Partition] || s.Fingerprint.Markers > 0
		}
	}
	has, old := map[string]int{}, map[string]int{}
	for _, f := range listed {
		if has[f.Partition]++; known[f.source().ID] {
			old[f.Partition]++
		}
	}
	thinned, sealed := map[string]int{}, table.SealedAt(at.Site)
	for partition, kept := range old {
		if count := at.Thinned[partition]; has[partition] < count {
			thinned[partition] = count
		} else if kept == has[partition] && kept < had[partition] && (marked[partition] || sealed(partition)) {
			thinned[partition] = had[partition]
		}
	}
	if at.Thinned = thinned; len(thinned) > mostVanished {
		at.Thinned = map[string]int{"": anyThinned}
	}
}

// anyThinned is a number of files that never comes back, and stands for more partitions than a record can name.
const anyThinned = math.MaxInt32
