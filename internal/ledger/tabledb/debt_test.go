package tabledb

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
)

// The failures in these tests are in the table from this version on.
const noted = 100

// A try is a command. Each of its files is written as PARTITION:PATH:BYTES:STAMP, and one without bytes was never read.
type try struct {
	loader            string
	appends, replaces bool
	files             []string
	// unsearched are in partition day=1, and covered are what a success has searched.
	unsearched, covered []string
	// present says that the unsearched paths were there.
	present bool
	// early says that it began before the failure was recorded, and dropped that the table has lost rows since it began.
	early, dropped bool
}

func (c try) notice() Notice {
	version := int64(noted)
	if c.early {
		version--
	}
	n := Notice{Run: Run{Announcement: runID("t", moment{version, piece.Position(version)}), LoaderName: c.loader, Appends: c.appends, Replaces: c.replaces}}
	for _, file := range c.files {
		words := strings.Split(file, ":")
		found := FoundFile{Path: xxh3.HashString(words[1]), Stamp: xxh3.HashString(words[3]), Name: words[1]}
		if words[2] != "" {
			found.Content = piece.Name(words[2])
		}
		if last := len(n.Found) - 1; last < 0 || n.Found[last].Partition != words[0] {
			n.Found = append(n.Found, Finding{Partition: words[0], Folder: "/in"})
		}
		n.Found[len(n.Found)-1].Listed = append(n.Found[len(n.Found)-1].Listed, found)
	}
	for _, path := range c.unsearched {
		n.Found = append(n.Found, Finding{Partition: "day=1", Folder: path, Unsearched: []Unsearched{{[]uint64{xxh3.HashString(path), xxh3.HashString("/in")}, path, c.present}}})
	}
	for _, path := range c.covered {
		n.Covered = append(n.Covered, xxh3.HashString(path))
	}
	return n
}

func (c try) debt() Debt {
	n := c.notice()
	return debtOf(n.Run, byReading, n.Found, noted-1, func(string, FoundFile) bool { return true }).notedAt(noted)
}

func (c try) payment() payment {
	p := paymentOf(c.notice())
	p.intact = !c.dropped
	return p
}

func files(list ...string) []string { return list }

func many(n int, format string) (list []string) {
	for i := range n {
		list = append(list, fmt.Sprintf(format, i))
	}
	return list
}

func TestWhatASuccessPays(t *testing.T) {
	const bad, mended, unread = "day=1:/in/a:bad:s1", "day=1:/in/a:good:s2", "day=1:/in/a::s1"
	failed, lost := try{loader: "x", files: files(bad)}, try{loader: "x", unsearched: files("/in/day=1")}
	shut := try{loader: "x", unsearched: files("/in/02"), present: true}
	large := many(mostOwedFiles+1, "day=1:/in/%d:bytes:s")
	largeMended, hours := append(files("day=1:/in/0:good:s2"), large[1:]...), many(3000, "day=2027-01-04/n=%d:/in/a:bytes:s")
	for name, c := range map[string]struct {
		failure, success try
		left             int
		again            bool
	}{
		"the very file, from another loader":            {failed, try{loader: "y", files: files("day=1:/in/a:bad:s9")}, 0, false},
		"the very file, by its stamp":                   {try{loader: "x", appends: true, files: files(unread)}, try{loader: "y", files: files(bad)}, 0, false},
		"the very file, from a command that began soon": {failed, try{loader: "y", files: files(bad), early: true}, 0, false},
		"the same, and rows were dropped meanwhile":     {failed, try{loader: "x", files: files(bad), early: true, dropped: true}, 1, true},
		"the same stamp with other bytes":               {failed, try{loader: "y", files: files("day=1:/in/a:good:s1")}, 1, false},
		"its bytes from another folder":                 {failed, try{loader: "x", files: files("day=1:/fixed/a:bad:s2")}, 1, false},
		"the very file in another partition":            {failed, try{loader: "x", files: files("day=2:/in/a:bad:s1")}, 1, false},

		"mended in place":                           {failed, try{loader: "x", files: files(mended)}, 0, false},
		"its path, from another loader (M871)":      {failed, try{loader: "y", files: files(mended)}, 1, false},
		"its path, and neither has a name":          {try{files: files(bad)}, try{files: files(mended)}, 1, false},
		"its path, searched before the failure":     {failed, try{loader: "x", files: files(mended), early: true}, 1, true},
		"its name in another folder (M884, M913)":   {failed, try{loader: "x", files: files("day=1:/north/a:good:s2")}, 1, false},
		"the next hour's file in a spool (M1000)":   {failed, try{loader: "x", files: files("day=1:/in/b:good:s2"), covered: files("/in")}, 1, false},
		"the next night's today.csv (M1001)":        {try{loader: "x", appends: true, files: files(bad)}, try{loader: "x", appends: true, files: files(mended)}, 1, false},
		"only the failure had --append":             {try{loader: "x", appends: true, files: files(bad)}, try{loader: "x", files: files(mended)}, 1, false},
		"only the success has --append":             {failed, try{loader: "x", appends: true, files: files(mended)}, 1, false},
		"the good file alone":                       {try{loader: "x", files: files(bad, "day=1:/in/b:b:s")}, try{loader: "x", files: files("day=1:/in/b:b:s")}, 1, false},
		"a plain load after a failed replacement":   {try{loader: "x", replaces: true, files: files(bad)}, failed, 1, false},
		"a replacement after a failed replacement":  {try{loader: "x", replaces: true, files: files(bad)}, try{loader: "x", replaces: true, files: files(mended)}, 0, false},
		"an unsearched folder, searched":            {lost, try{loader: "x", files: files(mended), covered: files("/in/day=1")}, 0, false},
		"an unsearched folder, searched from above": {lost, try{loader: "x", appends: true, files: files(mended), covered: files("/in")}, 0, false},
		"an unsearched folder, by another loader":   {lost, try{loader: "y", files: files(mended), covered: files("/in")}, 1, false},
		"an unsearched folder that gives no file":   {lost, try{loader: "x", files: files("day=2:/in/b:b:s"), covered: files("/in")}, 1, false},
		"a folder beside an unsearched one":         {lost, try{loader: "x", files: files(mended), covered: files("/other")}, 1, false},
		"an unsearched folder, searched too soon":   {lost, try{loader: "x", files: files(mended), covered: files("/in"), early: true}, 1, true},

		"a folder that was there, searched":        {shut, try{loader: "x", files: files(mended), covered: files("/in", "/in/02")}, 0, false},
		"a folder that has left its spool (M1340)": {shut, try{loader: "x", files: files(mended), covered: files("/in", "/in/03")}, 1, false},

		"too many to list, and one has come (M1341)": {try{loader: "x", appends: true, files: large}, try{loader: "x", appends: true, files: append(files("day=1:/in/new:b:s"), large...)}, 0, false},
		"too many to list, one mended and one new":   {try{loader: "x", files: large}, try{loader: "x", files: append(files("day=1:/in/new:b:s"), largeMended...)}, 0, false},
		"too many to list, one missing and one new":  {try{loader: "x", files: large}, try{loader: "x", files: append(files("day=1:/in/new:b:s"), large[1:]...)}, len(large), false},
		"too many to list, and the same":             {try{loader: "x", files: large}, try{loader: "y", files: append(files("day=2:/in/new:b:s"), large...)}, 0, false},
		"too many to list, and one mended":           {try{loader: "x", files: large}, try{loader: "x", files: largeMended}, 0, false},
		"too many to list, and one is another's":     {try{loader: "x", files: large}, try{loader: "y", files: largeMended}, len(large), false},
		"too many to list, and one is missing":       {try{loader: "x", files: large}, try{loader: "x", files: large[1:]}, len(large), false},
		"too many partitions, and the same":          {try{loader: "x", files: hours}, try{loader: "y", files: hours}, 0, false},
		"too many partitions, and one is missing":    {try{loader: "x", files: hours}, try{loader: "x", files: hours[1:]}, 1, false},
		"a small partition beside one with a mass":   {try{loader: "x", files: append(files("day=2:/in/b:b:s"), large...)}, try{loader: "x", files: files("day=2:/in/b:b:s", "day=2:/in/c:c:s")}, len(large), false},
	} {
		t.Run(name, func(t *testing.T) {
			paid := c.success.payment()
			if left := paid.pay(c.failure.debt()); left.size() != c.left || paid.missed(left) != c.again {
				t.Errorf("%d entries are left, and it is to run again: %t; want %d and %t", left.size(), paid.missed(left), c.left, c.again)
			}
		})
	}
}

func TestNothingPaysForFilesOfWhichThereIsNoRecord(t *testing.T) {
	success := try{loader: "x", files: files("day=1:/in/a:a:s"), covered: files("/in")}
	debt := debtOf(Run{LoaderName: "x"}, bySearch, []Finding{{Partition: "day=1"}}, 0, nil).notedAt(noted)
	if left := success.payment().pay(debt); !slices.Equal(left.partitions(), []string{"day=1"}) {
		t.Errorf("%+v is left", left)
	}
}

func TestWhichFoundFilesATableLacks(t *testing.T) {
	loaded := inventory{}
	for _, s := range []Source{
		{Partition: "day=1", Fingerprint: Fingerprint{Content: piece.Name("a"), Paths: []uint64{xxh3.HashString("/in/a")}, Stamp: xxh3.HashString("s1")}},
		{Partition: "day=1", Fingerprint: Fingerprint{Content: piece.Name("old"), Paths: []uint64{xxh3.HashString("/in/old")}, Tombstone: true}},
	} {
		loaded.add([]Source{s}, 1)
	}
	for _, c := range []struct {
		name, file    string
		appends, want bool
	}{
		{"untouched", "day=1:/in/a::s1", true, false},
		{"another machine's, whenever it was written (M1002)", "day=1:/in/a::s2", true, true},
		{"touched, and read", "day=1:/in/a:a:s2", true, false},
		{"moved, and not read", "day=1:/moved/a::s1", false, true},
		{"moved, and read (M801)", "day=1:/moved/a:a:s2", false, false},
		{"equal bytes that are new rows", "day=1:/moved/a:a:s2", true, true},
		{"in another partition", "day=2:/in/a:a:s1", false, true},
		{"replaced", "day=1:/in/old:old:s", false, true},
	} {
		n := try{appends: c.appends, files: files(c.file)}.notice()
		if got := loaded.lacks(n.Run, n.Found[0].Partition, n.Found[0].Listed[0]); got != c.want {
			t.Errorf("%s: lacks gives %t", c.name, got)
		}
	}
}

func TestOnlyALaterLoadPaysForAFileThatWasToBeReadAnew(t *testing.T) {
	debt := try{replaces: true, files: files("day=1:/in/a:a:s")}.debt()
	source := Source{Partition: "day=1", Fingerprint: Fingerprint{Content: piece.Name("a"), Paths: []uint64{xxh3.HashString("/in/a")}}}
	for since, want := range map[int64]int{noted - 1: 1, noted: 0} {
		loaded := inventory{}
		if loaded.add([]Source{source}, since); loaded.pay(debt).size() != want {
			t.Errorf("a load of version %d does not leave %d files", since, want)
		}
	}
}

func TestACommandThatKeepsFailingLeavesOneEntryForEachFile(t *testing.T) {
	failure, all := try{loader: "x", files: files("day=1:/in/a:a:s", "day=2:/in/b::s"), unsearched: files("/in/c")}, Debt{}
	for range 200 {
		all = all.plus(failure.debt())
	}
	if all.size() != 3 || slices.ContainsFunc(all.Parts, func(part OwedPart) bool { return part.Run != "" }) {
		t.Errorf("the debt is %+v, want three entries that no one command can take back", all)
	}
}

func TestADebtStaysSmallAndForgetsNoPartition(t *testing.T) {
	var all Debt
	for i := range 5 {
		all = all.plus(try{files: many(mostOwedParts, fmt.Sprintf("batch=%d/n=%%d:/in/a:bytes:s", i))}.debt())
		all = all.plus(try{files: many(mostOwedFiles-1, fmt.Sprintf("large=%d:/in/%%d:bytes:s", i))}.debt())
	}
	if size := len(kv.Encode(all)); size > 256<<10 {
		t.Errorf("it takes %d bytes", size)
	}
	for _, name := range slices.Concat(many(5, "batch=%d/n=7"), many(5, "large=%d")) {
		if !slices.ContainsFunc(all.partitions(), func(owed string) bool { return selects(owed, name) }) {
			t.Errorf("%s is not owed", name)
		}
	}
}

func TestADebtIsToldWithItsLoaderACountAPathAndTheRemedy(t *testing.T) {
	for want, failure := range map[string]try{
		"loader x owes 1 file of day=1, /in/a | braid forgo t day=1 --loader x":                                   {loader: "x", files: files("day=1:/in/a:a:s")},
		"loader a b owes 2 files, such as /in/0 | braid forgo t --loader 'a b'":                                   {loader: "a b", files: many(2, ":/in/%d:a:s")},
		"a loader without a name owes 1 file and 1 unsearched path of day=1, such as /in/c | braid forgo t day=1": {files: files("day=1:/in/a:a:s"), unsearched: files("/in/c")},
		"loader x owes 5000 files of day=1, in /in | braid forgo t day=1 --loader x":                              {loader: "x", files: many(5000, "day=1:/in/%d:a:s")},
	} {
		o := failedLoadOf("a", noted, map[string]Debt{failure.loader: failure.debt()}, Brief).Owing[0]
		if got := o.String() + " | " + ForgoCommand("t", o.Loader, o.Partition); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAFailureIsComparedOnlyWithTheLoadsThatMayHaveItsFiles(t *testing.T) {
	var tail []Load
	var files []Source
	for n := range uint64(100) {
		file := Source{ID: piece.Name(n), Partition: "day=1", Fingerprint: Fingerprint{Content: piece.Name("bytes", n), Paths: []uint64{n + 1}}}
		files, tail = append(files, file), append(tail, Load{Since: unpublished + int64(n), FileMarks: fileMarksOf([]Source{file})})
	}
	tail[7].FileMarks = nil // as a large load has
	d := debtOf(Run{}, byOffer, findingsOf(files[40:41]), 5, func(string, FoundFile) bool { return true })
	if kept := d.mayBePaidBy(tail, 5); len(kept) != 2 || kept[0].Since != tail[7].Since || kept[1].Since != tail[40].Since {
		t.Errorf("it is compared with %d loads", len(kept))
	}
}
