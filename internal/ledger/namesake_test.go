package ledger_test

import (
	"testing"

	"braid/internal/ledger"
	"braid/internal/piece"
)

// A depotLoad offers one file of day=1, whose name is always the same.
type depotLoad struct {
	path   uint64
	disk   uint32
	rows   []uint64
	intent ledger.Intent
}

func (d depotLoad) begin(f fixture) (command, ledger.Loading) {
	c := f.command(uint32(d.path))
	c.notice.Places, c.notice.Disks = []uint32{d.disk}, []uint32{d.disk}
	file := ledger.Source{ID: piece.Name(d.path, d.rows), Partition: "day=1"}
	file.Fingerprint = ledger.Fingerprint{Content: piece.Name(d.rows), Name: 1, Paths: []uint64{d.path}, Sample: d.rows}
	return c, ok(f.BeginLoad(f.ctx, "t", "a/0", ledger.Offer{Run: c.notice.Run, Intent: d.intent, Sources: []ledger.Source{file}}))
}

func TestAFileOfTheSameNameMakesGoodAFailedLoadOnlyWithASecondSign(t *testing.T) {
	replacing, appending := ledger.Intent{Replace: []string{"day=1"}}, ledger.Intent{Append: true}
	own, other, corrected := []uint64{1, 2, 3}, []uint64{7, 8, 9}, []uint64{2, 3, 4}
	north := depotLoad{2, 1, other, plainly}
	for name, c := range map[string]struct {
		failed []depotLoad
		loaded depotLoad
		owed   int
	}{
		"another folder":                 {[]depotLoad{{1, 1, own, plainly}}, north, 1},
		"the same path on another disk":  {[]depotLoad{{1, 1, own, plainly}}, depotLoad{1, 2, other, plainly}, 1},
		"a namesake that failed too":     {[]depotLoad{{1, 1, own, plainly}, north}, north, 1},
		"only the second replaces":       {[]depotLoad{{1, 1, own, plainly}}, depotLoad{2, 1, other, replacing}, 1},
		"shared rows that are to be new": {[]depotLoad{{1, 1, own, appending}}, depotLoad{2, 1, corrected, appending}, 1},
		"the same path":                  {[]depotLoad{{1, 1, own, plainly}}, depotLoad{1, 1, other, plainly}, 0},
		"the same bytes":                 {[]depotLoad{{1, 1, own, plainly}}, depotLoad{2, 2, own, plainly}, 0},
		"shared rows":                    {[]depotLoad{{1, 1, own, plainly}}, depotLoad{2, 2, corrected, plainly}, 0},
		"both replace":                   {[]depotLoad{{1, 1, own, replacing}}, depotLoad{2, 2, other, replacing}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			for _, d := range c.failed {
				_, begun := d.begin(f)
				ok(0, f.AbandonLoad(f.ctx, begun.ID))
			}
			command, begun := c.loaded.begin(f)
			ok(f.commit(begun, numbers))
			command.tell(ledger.Loaded) // it names no partition, so it does not count as a repeat
			f.same(len(f.owed("a")), c.owed)
		})
	}
}
