package attach

// Rows that were listed and have gone are missing, unless somebody says otherwise. A listing would
// simply forget them, and if they were the site's oldest, its history would only seem to begin later.

import (
	"cmp"
	"maps"
	"math"
	"slices"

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
	lostMarker := l.lostTheirMarker(records)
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

// lostTheirMarker has the partitions and dates whose files all had the same nearest marker, which has gone. Where there
// were several, the first that is back says nothing of the others, and noteFolders waits for each.
func (l *lister) lostTheirMarker(records []record) map[string]bool {
	stays, folders, lost := map[uint64]bool{}, map[string]uint64{}, map[string]bool{}
	for folder := range l.marked {
		stays[keyOf(folder)] = true
	}
	for _, r := range records {
		for _, s := range r.sources {
			for _, name := range []string{s.Partition, dateOf(s.Partition)} {
				if folder, seen := folders[name]; !seen {
					folders[name], lost[name] = s.Fingerprint.MarkedIn, s.Fingerprint.MarkedIn != 0 && !stays[s.Fingerprint.MarkedIn]
				} else if folder != s.Fingerprint.MarkedIn {
					lost[name] = false
				}
			}
		}
	}
	return lost
}

// thinned gives the attachment's next Thinned. To take a file away is an ordinary correction, unless a seal or a marker has
// said that its partition was complete, and no file has come in its place. Such a partition is whole again once it has as many
// files as before, or has been written anew. Only files with rows count, and one that has an old file's bytes is that file.
func (l *lister) thinned(at ledger.Attachment, table ledger.Table, listed []file, records []record) map[string]int {
	if at.Thinned[""] == anyThinned {
		return at.Thinned
	}
	had, marked, known, contents := map[string]int{}, map[string]bool{}, map[piece.ID]ledger.Fingerprint{}, map[content]bool{}
	for _, r := range records {
		for _, s := range r.sources {
			if known[s.ID] = s.Fingerprint; !s.Fingerprint.Empty {
				had[s.Partition]++
			}
			contents[contentOf(s.Partition, s.Fingerprint)] = s.Fingerprint.Content != piece.ID{}
			marked[s.Partition] = marked[s.Partition] || s.Fingerprint.Markers > 0
		}
	}
	has, old, stays := map[string]int{}, map[string]int{}, map[string]bool{}
	for _, f := range listed {
		found, isOld := known[f.source().ID]
		if !isOld {
			found = l.contents[f.source().ID]
			isOld = contents[contentOf(f.Partition, found)]
		}
		if stays[f.Partition] = stays[f.Partition] || isOld; !found.Empty {
			if has[f.Partition]++; isOld {
				old[f.Partition]++
			}
		}
	}
	maps.DeleteFunc(stays, func(_ string, some bool) bool { return !some })
	thinned, sealed, emptied := map[string]int{}, table.SealedAt(at.Site), l.emptied(listed, records)
	for partition := range stays {
		if count, kept := at.Thinned[partition], old[partition]; has[partition] < count {
			thinned[partition] = count
		} else if kept == has[partition] && kept+emptied[partition] < had[partition] && (marked[partition] || sealed(partition)) {
			thinned[partition] = had[partition]
		}
	}
	if len(thinned) > mostVanished {
		return map[string]int{"": anyThinned}
	}
	return thinned
}

// A content tells a file that has only a new version from a new file.
type content struct {
	partition string
	bytes     piece.ID
	name      uint64
}

func contentOf(partition string, f ledger.Fingerprint) content {
	if f.Empty { // files without rows all have much the same bytes
		return content{partition, f.Content, f.Name}
	}
	return content{partition: partition, bytes: f.Content}
}

// emptied counts, by partition, the files without rows that have come in the place of files with rows: under the same name, or as
// more such files than before in a partition whose names are all new. One without even a header was cut off, and does not count.
func (l *lister) emptied(listed []file, records []record) map[string]int {
	type place struct {
		partition string
		name      uint64
	}
	isOld, wasEmpty, more := map[place]bool{}, map[place]bool{}, map[string]int{}
	for _, r := range records {
		for _, s := range r.sources {
			at := place{s.Partition, s.Fingerprint.Name}
			if isOld[at] = true; s.Fingerprint.Empty {
				wasEmpty[at] = true
				more[s.Partition]--
			}
		}
	}
	emptied, keepsAName := map[string]int{}, map[string]bool{}
	for _, f := range listed {
		found, isRead := l.contents[f.source().ID]
		at := place{f.Partition, found.Name}
		if keepsAName[f.Partition] = keepsAName[f.Partition] || !isRead || isOld[at]; found.Empty && f.Size > 0 {
			if more[f.Partition]++; isOld[at] && !wasEmpty[at] {
				emptied[f.Partition]++
			}
		}
	}
	for partition, count := range more {
		if !keepsAName[partition] {
			emptied[partition] = max(0, count)
		}
	}
	return emptied
}

// anyThinned is a number of files that never comes back, and stands for more partitions than a record can name.
const anyThinned = math.MaxInt32
