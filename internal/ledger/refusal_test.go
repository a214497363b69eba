package ledger_test

import (
	"fmt"
	"testing"

	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// offerCommonFile runs a command whose file site b has loaded, as far as its refusal.
func (c command) offerCommonFile(partition string) {
	c.tell(tabledb.Found, partition)
	_, err := c.BeginLoad(c.ctx, "t", c.notice.Loader, tabledb.Offer{Run: c.notice.Run, Sources: []tabledb.Source{c.source(partition)}, Covered: c.notice.Covered})
	c.is(err, core.ErrInvalid)
}

func TestARefusedRepeatPaysForAFileThatAnotherSiteLoadedFirst(t *testing.T) {
	f := setUp(t)
	withCommonFile := func() command {
		c := f.command(1)
		c.bytes = "common"
		return c
	}
	for i, fault := range []struct {
		what  string
		try   func(first command, day string)
		stays bool
	}{
		{"killed while it searched", func(c command, day string) { c.tell(tabledb.Searching, day) }, false},
		{"given up while it searched", func(c command, day string) { c.tell(tabledb.Searching, day); f.expire() }, false},
		{"failed before its offer", func(c command, day string) { c.tell(tabledb.GaveUp, day) }, false},
		{"killed after its offer", func(c command, day string) { c.begin(day) }, false},
		{"given up after its offer", func(c command, day string) { c.begin(day); f.expire() }, false},
		{"it had --append", func(c command, day string) { c.notice.Appends = true; c.tell(tabledb.GaveUp, day) }, true},
		{"it had --replace", func(c command, day string) { c.notice.Replaces = true; c.tell(tabledb.GaveUp, day) }, true},
		{"it found other bytes at the path", func(c command, day string) { c.bytes = "own"; c.tell(tabledb.GaveUp, day) }, true},
	} {
		day := fmt.Sprint("day=2027-01-0", i+1)
		fault.try(withCommonFile(), day)
		ok(f.commit(ok(f.BeginLoad(f.ctx, "t", "b/0", tabledb.Offer{Sources: []tabledb.Source{withCommonFile().source(day)}})), numbers))
		withCommonFile().offerCommonFile(day)
		f.expire()
		if err := f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: day}); (err != nil) != fault.stays {
			t.Errorf("%s: the seal gave %v", fault.what, err)
		}
	}
}
