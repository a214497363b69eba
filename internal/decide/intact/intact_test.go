package intact

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
)

// A location is a folder and its lister. Each letter of a file is a row, and its partition is its first folder.
// A file whose name ends in p is known to be whole, as a Parquet file is.
type location struct {
	files   map[string]written
	clock   int64
	record  Record
	taken   []File
	read    map[string]string // the rows that the last listing took, by path
	waiting []string
}

type written struct {
	rows    string
	inode   uint64
	changed int64
}

// do takes "path=rows" to write in place, "path<rows" to replace by a rename, "old>new" to rename, "-prefix" to delete,
// "folder/!" to write a marker, and "list".
func (l *location) do(step string) {
	l.clock++
	if name, rows, inPlace := strings.Cut(step, "="); inPlace && l.files[name].inode != 0 {
		l.files[name] = written{rows, l.files[name].inode, l.clock}
	} else if i := strings.IndexAny(step, "=<"); i >= 0 {
		l.files[step[:i]] = written{step[i+1:], uint64(l.clock), l.clock}
	} else if from, to, renames := strings.Cut(step, ">"); renames {
		l.files[to] = written{l.files[from].rows, l.files[from].inode, l.clock}
		delete(l.files, from)
	} else if prefix, deletes := strings.CutPrefix(step, "-"); deletes {
		maps.DeleteFunc(l.files, func(name string, _ written) bool { return strings.HasPrefix(name, prefix) })
	} else if step == "list" {
		l.list()
	} else {
		l.files[step] = written{changed: l.clock}
	}
}

func (l *location) list() {
	listing := Listing{Before: l.taken, Markers: Markers{}}
	listing.BeginsWith = func(f File, m Missing) bool {
		rows := l.files[f.Path[1:]].rows
		return int64(len(rows)) >= m.Size && Key(rows[:m.Size]) == m.Content
	}
	for name, w := range l.files {
		if folder, isMarker := strings.CutSuffix(name, "!"); isMarker {
			listing.Markers[Key("/"+folder)] = w.changed
		}
	}
	for _, name := range slices.Sorted(maps.Keys(l.files)) {
		if w := l.files[name]; path.Base(name) != "!" {
			partition, _, _ := strings.Cut(name, "/")
			f := File{
				Partition: partition, Version: Key(fmt.Sprint(name, w)), Content: Key(w.rows), Place: Key(name), Whole: strings.HasSuffix(name, "p"),
				Size: int64(len(w.rows)), Empty: w.rows == "", MarkedIn: listing.Markers.Nearest("/" + name), Path: "/" + name, Changed: w.changed,
			}
			if rows := []rune(w.rows); len(rows) > 0 {
				f.FirstRow = uint64(rows[0])
			}
			if i := slices.IndexFunc(l.taken, func(old File) bool { return old.Version == f.Version }); i >= 0 && listing.Markers.Lacks(l.taken[i].MarkedIn) {
				f.MarkedIn = l.taken[i].MarkedIn
			}
			listing.Files = append(listing.Files, f)
		}
	}
	unfinished, known := l.record.Unfinished(listing), versionsOf(l.taken)
	l.record, l.waiting = l.record.Judge(listing)
	l.taken = slices.DeleteFunc(listing.Files, func(f File) bool { return unfinished[f.Partition] && !known[f.Version] })
	l.read = map[string]string{}
	for _, f := range l.taken {
		l.read[f.Path[1:]] = l.files[f.Path[1:]].rows
	}
}

const plain, marked = "d/1=ab d/2=cd e/1=z list ", "d/1=ab d/2=cd d/! e/1=z list "
const regions = "d/n/1=ab d/n/! d/s/1=cd d/s/! list "

var writers = map[string]struct{ steps, waits string }{
	"adds a file":                              {marked + "d/3=e", ""},
	"appends to a file":                        {plain + "d/1=abe", ""},
	"corrects a file in place":                 {plain + "d/1=ax", ""},
	"renames a file":                           {plain + "d/1>d/3", ""},
	"rotates a log":                            {plain + "d/1=abe d/1>d/3 d/1=f", ""},
	"replaces a file by a smaller one":         {plain + "d/1<x", "d"},
	"makes a file again, and half fills it":    {plain + "-d/2 d/2=c", "d"},
	"replaces a snapshot, and then its marker": {"d/1=ab d/! list d/1<x list d/!", ""},
	"replaces a Parquet file by a smaller one": {"d/p=ab list d/p<x", ""},
	"after a listing has missed it":            {"d/p=ab list -d/p list d/p<x", "d"},
	"rotates one, and has yet to log a row":    {plain + "d/1=abe d/1>d/3 d/1=", ""},
	"rotates a log for the second time":        {plain + "d/1=abe d/2>d/3 d/1>d/2 d/1=f", ""},
	"rotates a log over the one before":        {plain + "d/1=abe d/1>d/2 d/1=f", "d"},
	"rotates a log, and cuts the old one":      {plain + "d/1>d/3 d/3=a d/1=f", "d"},
	"cuts a file while another arrives":        {plain + "d/1=a d/3=efg", "d"},
	"and that one has the same first row":      {plain + "d/1=a d/3=aef", "d"},
	"cuts a file, and moves one like it":       {"d/1=ab d/2=abc list d/1=a d/2>d/3", "d"},
	"cuts a file, and extends one like it":     {"d/1=ab d/2=ab list d/1=a d/2=abc", "d"},
	"deletes a file without rows":              {plain + "d/0= list -d/0", ""},
	"deletes a file":                           {plain + "-d/2", "d"},
	"deletes a partition":                      {plain + "-e/", "e"},
	"moves a file to another partition":        {plain + "d/2>e/2", "d"},
	"compacts without a marker":                {plain + "-d/ d/3=abcd", "d"},
	"loses a file while another arrives":       {marked + "-d/2 d/3=efgh", "d"},
	"cuts a file in place":                     {marked + "d/2=c", "d"},
	"replaces a file by one without rows":      {marked + "d/2<", "d"},
	"deletes one of two equal files":           {"d/1=ab d/2=ab list -d/2", "d"},
	"and touches the other":                    {"d/1=ab d/2=ab list -d/1 d/2=ab", "d"},
	"copies half of a lost file back":          {plain + "-d/2 list d/2=c", "d"},
	"and then the rest":                        {plain + "-d/2 list d/2=c list d/2=cd", ""},
	"makes a file, and half fills it":          {plain + "d/2< list d/2=c", "d"},
	"restores a file under another name":       {plain + "-d/2 list list d/3=cd", ""},
	"restores one file, and loses a late one":  {plain + "-d/2 list d/3=e list -d/3 d/2=cd", "d"},
	"takes the marker away":                    {marked + "-d/!", "d"},
	"and puts it back":                         {marked + "-d/! list d/!", ""},
	"and replaces a file meanwhile":            {marked + "d/p=ef list -d/! d/p<x list d/!", ""},
	"overwrites, and is not done":              {marked + "-d/ d/3=abcde", "d"},
	"overwrites with fewer rows":               {marked + "-d/ list d/3=x list d/!", ""},
	"overwrites between two listings":          {marked + "-d/ d/3=x d/!", ""},
	"overwrites under the old marker":          {marked + "-d/1 -d/2 d/3=x", "d"},
	"and then writes the marker":               {marked + "-d/1 -d/2 d/3=x list d/!", ""},
	"overwrites with no rows":                  {marked + "-d/ d/3= d/!", "d"},
	"overwrites, with the same empty file":     {marked + "d/0= list -d/2 list -d/ d/0= d/1=x d/!", ""},
	"copies the marker back first":             {marked + "-d/ list d/! d/1=ab", "d"},
	"copies only some files back":              {marked + "-d/ list d/1=ab d/!", "d"},
	"appends and commits, after a loss":        {marked + "-d/2 d/3=x d/!", "d"},
	"and loses the last old file too":          {marked + "-d/2 d/3=x d/! list -d/1", "d"},
	"cuts a file, and commits another day":     {"d/1=ab e/1=z ! list d/1=a list f/1=y !", "d"},
	"half restores a day, and commits another": {"d/1=ab d/2=cd e/1=z ! list -d/ list d/1=a f/1=y !", "d"},
	"overwrites one day under new names":       {"d/1=ab e/1=z ! list -d/ d/2=a !", ""},
	"overwrites all days under the old names":  {"d/1=ab e/1=yz ! list -! -d/ -e/ d/1=a list e/1=y !", ""},
	"moves the marker up":                      {marked + "-d/ d/3=x !", "d"},
	"writes a day again below another marker":  {"! " + marked + "-d/ d/3=x list !", "d"},
	"begins a day without the top's marker":    {"d/1=ab ! list -! e/1=x", "d e"},
	"begins a day beside one without its own":  {marked + "-d/! f/1=x", "d"},
	"writes one of two marked folders again":   {regions + "-d/n d/n/2=x d/n/!", ""},
	"and the other has gone":                   {regions + "-d/ d/n/2=abcde d/n/!", "d"},
	"and has only its marker":                  {regions + "-d/ d/n/2=x d/n/! d/s/!", "d"},
	"and then is back too":                     {regions + "-d/ d/n/2=x d/n/! list d/s/2=y d/s/!", ""},
	"and then the first loses a file":          {regions + "-d/ d/s/! d/n/2=x d/n/3=y d/n/! list -d/n/3 d/s/1=cd", "d"},
}

func TestWhatAWriterDoes(t *testing.T) {
	for name, c := range writers {
		l := &location{files: map[string]written{}}
		for step := range strings.FieldsSeq(c.steps) {
			l.do(step)
		}
		for listing := range 2 { // the second no longer has the old files to go by
			before := l.record
			if l.list(); strings.Join(l.waiting, " ") != c.waits || l.record.IsZero() != (c.waits == "") {
				t.Errorf("%s: jobs wait for %q, want %q; the record is %+v", name, l.waiting, c.waits, l.record)
			} else if listing > 0 && !l.record.Equal(before) {
				t.Errorf("%s: with no change, the record went from %+v to %+v", name, before, l.record)
			}
		}
	}
}

// A history has a writer who appends and overwrites by the rules, and accidents that lose and cut files. Whenever jobs may run,
// they must read every row that a listing has taken since its folder's last overwrite. Once all is restored, they must not wait.
func TestNoRowThatWasListedLeavesWithoutAWait(t *testing.T) {
	waited, ran := 0, 0
	for seed := range uint64(3000) {
		h := history{location: location{files: map[string]written{}}, Rand: rand.New(rand.NewPCG(seed, 0)), meant: map[string]string{}, owed: map[string]string{}}
		for _, folder := range folders[:2] {
			h.overwrite(folder, func() {})
		}
		h.check(t, seed)
		for range 40 {
			h.step()
			if h.IntN(3) > 0 {
				continue
			} else if h.check(t, seed); len(h.waiting) > 0 {
				waited++
			} else {
				ran++
			}
		}
		for _, folder := range folders[:2] {
			h.overwrite(folder, func() {})
		}
		for name, rows := range h.meant {
			if h.files[name].rows != rows {
				h.play(name + "=" + rows)
			}
		}
		if h.check(t, seed); len(h.waiting) > 0 {
			t.Fatalf("seed %d: all is back, and jobs wait for %v, after %s", seed, h.waiting, h.steps)
		}
	}
	if waited < 1000 || ran < 1000 {
		t.Errorf("%d listings held jobs and %d did not, so one side is hardly tested", waited, ran)
	}
}

// The first two have markers.
var folders = []string{"d/n/", "d/s/", "d/plain/", "e/"}

type history struct {
	location
	*rand.Rand
	steps       []string
	serial      rune
	meant, owed map[string]string // by path: the rows that were written, and those that a listing took
}

func (h *history) play(steps ...string) {
	for _, step := range steps {
		h.steps = append(h.steps, step)
		h.do(step)
	}
}

// rows are all different, and have three bytes each.
func (h *history) rows() (rows string) {
	for range 1 + h.IntN(3) {
		h.serial++
		rows += string(0x4e00 + h.serial)
	}
	return rows
}

func (h *history) add(folder string) {
	rows := h.rows()
	name := fmt.Sprint(folder, h.serial, ".csv")
	h.meant[name] = rows
	h.play(name + "<" + rows)
}

func (h *history) overwrite(folder string, meanwhile func()) {
	h.play("-" + folder)
	for range 1 + h.IntN(2) {
		meanwhile()
		h.add(folder)
	}
	meanwhile()
	h.play(folder + "!")
	for _, rows := range []map[string]string{h.meant, h.owed} {
		maps.DeleteFunc(rows, func(name, _ string) bool { return strings.HasPrefix(name, folder) && h.files[name].inode == 0 })
	}
}

func (h *history) step() {
	names := slices.Sorted(maps.Keys(h.meant))
	if len(names) == 0 || h.IntN(4) == 0 {
		h.add(folders[h.IntN(len(folders))])
		return
	}
	name := names[h.IntN(len(names))]
	has := h.files[name].rows
	switch h.IntN(8) {
	case 0:
		h.play("-" + name)
	case 1:
		if has != "" {
			h.play(name + "=" + has[:3*h.IntN(len(has)/3)])
		}
	case 2:
		if has == h.meant[name] {
			h.meant[name] += h.rows()
			h.play(name + "=" + h.meant[name])
		}
	case 3:
		h.overwrite(folders[h.IntN(2)], func() {
			if h.IntN(2) == 0 {
				h.play("list")
				h.note()
			}
		})
	default:
		h.play(name + "=" + h.meant[name])
	}
}

func (h *history) note() {
	for name, rows := range h.read {
		if len(rows) > len(h.owed[name]) {
			h.owed[name] = rows
		}
	}
}

func (h *history) check(t *testing.T, seed uint64) {
	h.play("list")
	h.note()
	for name, rows := range h.owed {
		if !strings.HasPrefix(h.read[name], rows) && !slices.Contains(h.waiting, name[:1]) {
			t.Fatalf("seed %d: %s had %q, and jobs read %q, after %s", seed, name, rows, h.read[name], h.steps)
		}
	}
}

func TestWhatARecordHasNoRoomForStillHoldsJobs(t *testing.T) {
	days, folder := []string{"day=2024-03-01", "day=2024-03-02", "day=2024-03-03"}, Key("/t/")
	var files []File
	for n := range uint64(3 * mostFiles / 2) {
		files = append(files, File{Partition: days[n%3], Version: n + 1, Content: n + 1, Place: n + 1, MarkedIn: folder, Path: "/t/x"})
	}
	record, waiting := Record{}.Judge(Listing{Before: files})
	if !slices.Equal(waiting, days) || len(record.Gaps) != 2 || !slices.Equal(record.Awaited, []uint64{folder}) {
		t.Fatalf("jobs wait for %v, with %d gaps and the folders %v", waiting, len(record.Gaps), record.Awaited)
	}
	if record, waiting = record.Judge(Listing{Files: files, Markers: Markers{folder: 1}}); !slices.Equal(waiting, days[:1]) || len(record.Gaps)+len(record.Awaited) > 0 {
		t.Errorf("with all files back, jobs wait for %v, want only the oldest day", waiting)
	}

	files = nil
	for n := range uint64(2*mostFiles + 1) {
		files = append(files, File{Partition: fmt.Sprint("n=", n), Version: n + 1})
	}
	if record, waiting = (Record{}).Judge(Listing{Before: files}); !slices.Equal(waiting, []string{""}) || len(record.Gaps) > 0 {
		t.Errorf("with too many names, jobs wait for %d partitions, want all", len(waiting))
	}
}

func TestAFileOfWhichLittleIsKnownIsNotTakenForReplaced(t *testing.T) {
	old, smaller := File{Version: 1, Place: 7, Size: 10}, File{Version: 2, Place: 7, Size: 5}
	if _, waiting := (Record{}).Judge(Listing{Before: []File{old}, Files: []File{smaller}}); len(waiting) == 0 {
		t.Error("unknown bytes accounted for a file")
	}
}
