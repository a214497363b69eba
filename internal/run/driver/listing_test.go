package driver

import (
	"testing"

	"braid/internal/ledger/tabledb"
)

func TestAJobPinsOnlyAListingThatBeganAfterItAsked(t *testing.T) {
	for _, c := range []struct {
		story    string
		told     listing
		recorded int64
		want     bool
	}{
		{"the site has not answered", listing{}, 7, false},
		{"the nearest voter is behind", listing{first: 7, last: 7}, 6, false},
		{"it is the one that the site vouched for", listing{first: 7, last: 7}, 7, true},
		{"a replaced lead may have begun it earlier", listing{first: 7, last: 7}, 8, false},
		{"the site has vouched for that one too", listing{first: 7, last: 8}, 8, true},
		{"other jobs keep listing", listing{first: 7, last: 8}, 9, true},
	} {
		if got := c.told.vouches(tabledb.Attachment{Listings: c.recorded}); got != c.want {
			t.Errorf("%s: pinned = %v", c.story, got)
		}
	}
}
