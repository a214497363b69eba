package intact

import (
	"slices"
	"testing"
)

func TestAnArchivedFileHoldsItsPartitionUntilItsPathIsRead(t *testing.T) {
	cold := Unread{Partition: "day=1", Place: 1, Version: 10}
	held, _ := Record{}.Judge(Listing{Archived: []Unread{cold}})
	at := func(place, version uint64, empty bool) []File {
		return []File{{Partition: "day=1", Place: place, Version: version, Empty: empty}}
	}
	for name, c := range map[string]struct {
		Listing
		holds bool
	}{
		"still archived":            {Listing{Archived: []Unread{cold}}, true},
		"deleted":                   {Listing{}, true},
		"another file comes":        {Listing{Files: at(2, 20, false)}, true},
		"replaced by no rows":       {Listing{Files: at(1, 11, true)}, true},
		"replaced":                  {Listing{Files: at(1, 11, false)}, false},
		"restored":                  {Listing{Files: at(1, 10, false)}, false},
		"restored, and has no rows": {Listing{Files: at(1, 10, true)}, false},
	} {
		next, incomplete := held.Judge(c.Listing)
		if slices.Contains(incomplete, "day=1") != c.holds || next.Equal(held) != c.holds || next.IsZero() == c.holds {
			t.Errorf("%s: jobs wait for %v, and the record is %+v", name, incomplete, next)
		}
	}
}

func TestTooManyArchivedFilesStillHoldTheirPartition(t *testing.T) {
	var l Listing
	for place := range uint64(mostFiles + 1) {
		l.Archived = append(l.Archived, Unread{Partition: "day=1", Place: place + 1})
	}
	held, _ := Record{}.Judge(l)
	if _, incomplete := held.Judge(Listing{}); len(held.Unread) > 0 || !slices.Equal(incomplete, []string{"day=1"}) {
		t.Errorf("the record has %d files, and jobs wait for %v", len(held.Unread), incomplete)
	}
}
