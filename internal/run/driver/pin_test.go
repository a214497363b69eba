package driver

import (
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

func TestEveryWaitForALateSiteEnds(t *testing.T) {
	began := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	late, queued := wait{why: "site c has not loaded", remedy: "seal it"}, wait{why: "job x has not finished", inTurn: true}
	for _, c := range []struct {
		wait            wait
		deadline, after time.Duration
		want            string
	}{
		{wait: late, after: 5 * time.Hour},
		{wait: late, after: 7 * time.Hour, want: "it has waited 6h0m0s, the most without a --deadline, and still site c has not loaded\nseal it"},
		{wait: late, deadline: 8 * time.Hour, after: 7 * time.Hour},
		{wait: late, deadline: time.Hour, after: 2 * time.Hour, want: "the deadline passed while site c has not loaded\nseal it"},
		{wait: queued, after: 7 * time.Hour},
	} {
		g := gate{attempt: new(attempt), lateAt: began}
		if c.deadline > 0 {
			g.record.Deadline = began.Add(c.deadline)
		}
		if err := g.giveUp(c.wait, began.Add(c.after)); (err == nil) != (c.want == "") || err != nil && !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestWhatBecomesOfAnAwaitedLoad(t *testing.T) {
	const day = "day=2027-01-04"
	load := func(files byte, partition string) []tabledb.Load {
		l := tabledb.Load{ID: "another", Site: "c", Loader: "c/0", Partitions: []tabledb.Partition{{Name: partition}}}
		l.Files[0] = files
		return []tabledb.Load{l}
	}
	awaited := sitelog.AwaitedLoad{ID: "awaited", Files: load(1, day)[0].Files}
	failed := []tabledb.FailedLoad{{Site: "c", Partitions: []string{day + "/depot=7"}}}
	reopened := tabledb.Retention{Expired: []piece.Split{{Partition: day}}, Advanced: 7, Reopened: true}
	for name, c := range map[string]struct {
		table tabledb.Table
		want  lack
	}{
		"it is open":                    {tabledb.Table{Loading: []tabledb.Load{{ID: "awaited", Partitions: []tabledb.Partition{{Name: day}}}}}, loading},
		"it was killed, and forgone":    {tabledb.Table{Loading: []tabledb.Load{{ID: "awaited"}}}, ""},
		"it has found nothing to read":  {tabledb.Table{Loading: []tabledb.Load{{ID: "awaited", Announces: true}}}, ""},
		"it is committed":               {tabledb.Table{Loads: []tabledb.Load{{ID: "awaited"}}}, ""},
		"its files are loading again":   {tabledb.Table{Loading: load(1, day)}, loading},
		"its files were loaded again":   {tabledb.Table{Loads: load(1, day)}, ""},
		"the site has other files":      {tabledb.Table{Loads: load(2, "region=eu/"+day), FailedLoads: failed}, abandoned},
		"the site has only another day": {tabledb.Table{Loads: load(2, "day=2027-01-03"), FailedLoads: failed}, abandoned},
		"the site does without it":      {tabledb.Table{Loads: load(2, day)}, ""},
		"the day has expired since":     {tabledb.Table{Retention: tabledb.Retention{Expired: []piece.Split{{Partition: day}}}}, ""},
		"it brings back an expired day": {tabledb.Table{Loading: load(1, day), Retention: reopened}, loading},
		"a second date may keep it":     {tabledb.Table{Loading: load(1, day), Loads: load(2, day+"/billed=2027-03-01"), Retention: tabledb.Retention{By: []string{"day"}, Expired: reopened.Expired}}, loading},
		"it has failed to":              {tabledb.Table{FailedLoads: []tabledb.FailedLoad{{Site: "c", Since: 8, Partitions: failed[0].Partitions}}, Retention: reopened}, abandoned},
		"it failed before that expired": {tabledb.Table{FailedLoads: []tabledb.FailedLoad{{Site: "c", Since: 7, Partitions: failed[0].Partitions}}, Retention: reopened}, ""},
		"the site has sealed the day":   {tabledb.Table{Loads: load(2, day), FailedLoads: failed, Seals: []tabledb.Seal{{Site: "c", Partition: day}}}, ""},
	} {
		c.table.Name = "t"
		var got lack
		delays := func(s mesh.Standing) []delay {
			var v MissingInput
			standing := func(piece.Site) mesh.Standing { return s }
			v.noteFailedLoads(c.table, c.table.OpenFailedLoads(), failed[0].Partitions, standing)
			if s != mesh.Removed { // such a site is not asked
				v.noteOpenLoads(c.table, c.table.Loads, "c", []sitelog.AwaitedLoad{awaited}, []string{day})
			}
			return v.delays
		}
		if late := delays(mesh.Removed); len(late) > 0 {
			t.Errorf("%s, and the site was removed: got %v", name, late)
		}
		for _, d := range delays(mesh.Serving) {
			got = d.lack
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestADarkSiteThatHasNotSealedHoldsAJobOrIsNamedInItsWarning(t *testing.T) {
	for _, allowPartial := range []bool{false, true} {
		var v MissingInput
		v.noteUnreached(tabledb.Table{Name: "t"}, map[piece.Site][]string{"c": {"day=2027-01-04"}}, allowPartial)
		warned := strings.Contains(strings.Join(v.Warnings, "\n"), "site c was out of reach, and has not sealed day=2027-01-04")
		if warned != allowPartial || (len(v.delays) > 0) == allowPartial {
			t.Errorf("with allowPartial=%t it waits for %v, and warns %q", allowPartial, v.delays, v.Warnings)
		}
	}
}

func TestADropWarnsForAsLongAsASiteCouldEndTheWarning(t *testing.T) {
	days := []string{"day=2027-01-04"}
	for _, c := range []struct {
		heir    piece.Site
		removed string
		warns   bool
	}{{"", "", true}, {"", "d", false}, {"b", "d", true}, {"b", "b", true}, {"b", "bd", false}} {
		var v MissingInput
		v.noteFailedLoads(tabledb.Table{Name: "t"}, []tabledb.FailedLoad{{Site: "d", Heir: c.heir, Dropped: true, Partitions: days}}, days, func(site piece.Site) mesh.Standing {
			if strings.Contains(c.removed, string(site)) {
				return mesh.Removed
			}
			return mesh.Serving
		})
		if (len(v.Warnings) > 0) != c.warns {
			t.Errorf("%+v: got %v", c, v.Warnings)
		}
	}
}

// A killed loader's announcement may expire before its real load, and then leaves no failure.
func TestAJobThatAwaitsAnAnnouncementAwaitsTheLoadThatItBegan(t *testing.T) {
	const day = "day=2027-01-04"
	awaited := []sitelog.AwaitedLoad{{ID: "announcement", Files: piece.Name("announcement")}}
	for name, c := range map[string]struct {
		command   piece.Owner
		committed tabledb.Load
		waits     bool
	}{
		"it is open":              {"announcement", tabledb.Load{Site: "c"}, true},
		"another site has a copy": {"announcement", tabledb.Load{Site: "d", Files: piece.Name("files")}, true},
		"a rerun has its files":   {"announcement", tabledb.Load{Site: "c", Files: piece.Name("files")}, false},
		"it is a later command's": {"later", tabledb.Load{Site: "c"}, false},
	} {
		open := tabledb.Load{ID: "real", Site: "c", Files: piece.Name("files"), Partitions: []tabledb.Partition{{Name: day}}}
		open.Announcement = c.command
		table := tabledb.Table{Name: "t", Loading: []tabledb.Load{open}, Loads: []tabledb.Load{c.committed}}
		var v MissingInput
		if v.noteOpenLoads(table, table.Loads, "c", awaited, []string{day}); (v.Why() != "") != c.waits {
			t.Errorf("%s: the job waits for %q", name, v.Why())
		}
	}
}
