package kernel

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
	"braid/internal/lab/tier"
)

// A warmGroup is one group of a job that reads copies of its tables at their home, and the last hour's rows from three sites.
type warmGroup struct {
	stage  *piece.Stage
	keys   piece.Range
	copies [][]string // by side, each hour's part
	runs   [][]piece.StoredRun
	// fresh has the last hour's Mapped files, by site. The first site is the home.
	fresh [3][]string
}

// warm copies each side's rows by their first column, k.
func (j slicedJob) warm(r *rig, rows, hours int) *warmGroup {
	check(r, r.db.Exec(fmt.Sprintf("CREATE OR REPLACE MACRO total() AS %d", rows)))
	w := &warmGroup{stage: j.stage(r)}
	for i, s := range j.sides {
		hour := func(h int, where string) string {
			return fmt.Sprintf("SELECT %s FROM range(%d, %d) r(i) WHERE %s", s.table, rows*h/hours, rows*(h+1)/hours, where)
		}
		var parts []string
		for h := range hours - 1 {
			path := filepath.Join(r.folder(), "part")
			check(r, r.db.Exec(fmt.Sprintf("COPY (%s ORDER BY k) TO '%s' (%s)", hour(h, "true"), path, partOptions)))
			parts = append(parts, path)
		}
		var stored piece.Stored
		for _, c := range w.stage.Sides[i].Scan.Columns {
			stored = append(stored, c.Name)
		}
		w.copies, w.runs = append(w.copies, parts), append(w.runs, []piece.StoredRun{{Stored: stored, Parts: len(parts)}})
		w.stage.KeyColumns = append(w.stage.KeyColumns, []string{"k"})
		for site := range w.fresh {
			split := r.split(hour(hours-1, fmt.Sprint("pick(i, 99, 3) = ", site)))
			w.fresh[site] = append(w.fresh[site], paths(r.run(Task{Op: Map, Stage: w.stage, Side: i, Inputs: []string{split}}))...)
		}
	}
	return w
}

// mapCopies maps so many parts at a time.
func (w *warmGroup) mapCopies(r *rig, batch int) (mapped []Result) {
	for i, parts := range w.copies {
		for some := range slices.Chunk(parts, batch) {
			mapped = append(mapped, r.run(Task{Op: Map, Stage: w.stage, Side: i, Inputs: some, Stored: w.runs[i][0].Stored}))
		}
	}
	return mapped
}

// combine is for the home's own piece. It is given excerpts, as on a node.
func (w *warmGroup) combine(r *rig, mapped []Result, apart bool) Result {
	var joined bytes.Buffer
	label := func(place int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(place)) }
	for place, path := range slices.Concat(w.fresh[0], paths(mapped...)) {
		data := r.read(path)
		index, err := lane.ReadIndex(bytes.NewReader(data), int64(len(data)))
		check(r, err)
		check(r, index.Excerpt(w.keys.From, w.keys.Before, label(place)).Copy(&joined, bytes.NewReader(data)))
	}
	task := Task{Op: Combine, Stage: w.stage, Inputs: []string{filepath.Join(r.folder(), "excerpts")}, Keys: w.keys}
	check(r, os.WriteFile(task.Inputs[0], joined.Bytes(), 0o600))
	if apart {
		task.SlicesFrom = label(len(w.fresh[0]))
	}
	return r.run(task)
}

func (w *warmGroup) otherPieces(r *rig) (pieces []string) {
	for _, files := range w.fresh[1:] {
		pieces = append(pieces, paths(r.run(Task{Op: Combine, Stage: w.stage, Inputs: files, Keys: w.keys}))...)
	}
	return pieces
}

// secondCopy packs against the home's piece if that can be done, as a lead would have it. The twin reads its copies.
func (w *warmGroup) secondCopy(home, twin *rig, own, part Result, bases ...string) (packed, unpacked Result) {
	home.Helper()
	task := Task{Op: Pack, Stage: w.stage, Inputs: append(paths(part), bases...), Keys: w.keys, Slices: w.copies, Runs: w.runs}
	pack := task
	if own.Outputs[0].IsBase {
		pack.Slices, pack.Runs, pack.SlicesIn, pack.BeginsWithSlices = nil, nil, own.Outputs[0].Path, part.Outputs[0].IsBase
	}
	packed = home.run(pack)
	task.Op, task.Inputs = Unpack, append(paths(packed), bases...)
	if unpacked = twin.run(task); !bytes.Equal(twin.read(paths(unpacked)[0]), home.read(paths(part)[0])) {
		home.Fatal("the rebuilt part has other bytes")
	}
	return packed, unpacked
}

var (
	labels = shape{table: "shipment((i + pick(i, 1, total() // 8)) // 8 * 8) AS k, 'hamburg-' || zipf(i, 2, 40) AS depot, " + sometime +
		", ['in', 'out', 'delivered'][pick(i, 4, 3) + 1] AS status, unhex(md5(i::VARCHAR)) AS label", mapSQL: "*", key: "k"}
	staging = slicedJob{"staging", "FROM side0", 8, []shape{labels}}
)

// rowsOf sums up a part's rows, in any order. Floats are left out, since their sums depend on that.
func (r *rig) rowsOf(part Result) [][]string {
	return r.rows(`SELECT count(*), sum(hash(*COLUMNS(*))) FROM (SELECT left(COLUMNS(*)::VARCHAR, if(typeof(COLUMNS(*)) = 'DOUBLE', 0, 1000)) FROM '%s')`, paths(part)[0])
}

// middleKeys is a group whose bounds are keys of the first side's rows.
func (w *warmGroup) middleKeys(r *rig) piece.Range {
	sample := w.mapCopies(r, 100)[0].Sample
	slices.SortFunc(sample, func(a, b piece.Mark) int { return bytes.Compare(a.Key, b.Key) })
	return piece.Range{From: sample[len(sample)/5].Key, Before: sample[len(sample)*4/5].Key}
}

func TestAPieceStandsForItsSlicesInAPack(t *testing.T) {
	tier.Slow(t)
	// These have a sum of floats, a key that only DuckDB can make, and too few keys.
	unfit := []string{"mean", "by-sql", "few-keys"}
	for _, j := range append([]slicedJob{staging}, slicedJobs...) {
		t.Run(j.name, func(t *testing.T) {
			r := newBench(t)
			w := j.warm(r, 20000, 6)
			w.keys = w.middleKeys(r)
			mapped, others := w.mapCopies(r, 2), w.otherPieces(r)
			reduce := func(own Result) Result {
				return r.run(Task{Op: Reduce, Stage: w.stage, Inputs: append(paths(own), others...), Publish: true})
			}
			own, usual := w.combine(r, mapped, true), w.combine(r, mapped, false)
			equal(t, own.Outputs[0].IsBase, !slices.Contains(unfit, j.name))
			part, usualPart := reduce(own), reduce(usual)
			equal(t, r.rowsOf(part), r.rowsOf(usualPart))
			for _, bases := range [][]string{nil, others[:1]} {
				packed, _ := w.secondCopy(r, r, own, part, bases...)
				fromSlices, _ := w.secondCopy(r, r, usual, usualPart, bases...)
				_, got := totals(packed)
				if _, want := totals(fromSlices); got > 1.25*want+300 {
					t.Errorf("the copy takes %v bytes, and %v if the slices are read again", got, want)
				}
			}
		})
	}
}

// The home and its twin meet these rows in different orders, and a merge's windows end inside their keys.
func TestTiesAndZerosGiveTheSameBaseAtBothHomes(t *testing.T) {
	tier.Slow(t)
	const zeros = "['0.0', '-0.0', 'nan', '-nan', NULL][pick(i, %d, 5) + 1]::DOUBLE"
	table := "nullif(pick(i, 1, 8), 7) AS k, " + fmt.Sprintf(zeros, 2) + " AS x, " + fmt.Sprintf(zeros, 3) + " AS y, pick(i, 4, 2) AS a, nullif(pick(i, 5, 3), 0) AS b, " +
		"pick(i, 6, 2) AS c, 'a long common start ' || pick(i, 7, 50) AS text, [pick(i, 8, 3), NULL] AS list, pick(i, 9, 900) AS fine"
	for _, j := range []slicedJob{
		{name: "rows", reduce: "FROM side0", sides: []shape{{table: table, mapSQL: "*", key: "k"}}},
		{name: "window", reduce: "SELECT *, count(*) OVER (PARTITION BY k) FROM side0", sides: []shape{{table: table, mapSQL: "*", key: "k"}}},
		{name: "folded", reduce: "SELECT k, fine, min(x), max(y) FROM side0 GROUP BY ALL",
			sides: []shape{{table: table, mapSQL: "k, fine, min(x) AS x, max(y) AS y", combine: "k, fine, min(x), max(y)", key: "k,fine"}}},
	} {
		t.Run(j.name, func(t *testing.T) {
			home, twin := newBench(t), newRig(t, Config{Memory: 128 << 20})
			w := j.warm(home, 50000, 4)
			own := w.combine(home, w.mapCopies(home, 1), true)
			part := home.run(Task{Op: Reduce, Stage: w.stage, Inputs: append(paths(own), w.otherPieces(home)...), Publish: true})
			slices.Reverse(w.copies[0])
			packed, _ := w.secondCopy(home, twin, own, part)
			file, err := lane.Open(paths(packed)[0])
			check(t, err)
			if !own.Outputs[0].IsBase || len(file.Label) == 0 {
				t.Error("the piece was not used as a base")
			}
		})
	}
}

func TestABaseHasOneZeroAndOneNaN(t *testing.T) {
	r := newRig(t, Config{})
	j := slicedJob{reduce: "FROM side0", sides: []shape{{table: "i AS k, 0::DOUBLE AS x", mapSQL: "k, min(x) AS x", combine: "k, min(x)", key: "k"}}}
	stage := j.stage(r)
	var bases [][]int64
	for _, values := range []string{"['0.0', 'nan', '1']", "['-0.0', '-nan', '1']"} {
		stage.Sides[0].Map = "SELECT range AS k, " + values + "[range + 1]::DOUBLE AS x FROM range(3)"
		pieces := paths(r.run(Task{Op: Map, Stage: stage}))
		e, err := (&worker{dir: r.folder(), memory: 128 << 20}).openEngine()
		check(t, err)
		m, err := e.newBaseMaker(&Task{Stage: stage, Dir: r.folder(), Inputs: append([]string{""}, pieces...)}, true)
		check(t, err)
		base, err := m.base(0)
		check(t, err)
		bases = append(bases, slices.Clone(base[1].Lanes[1].Ints))
		m.close()
		e.db.Close()
	}
	equal(t, len(bases[0]), 3)
	equal(t, bases[1], bases[0])
}

// A copy's parts are cut at keys of one term. The rows of such a key belong to the group before, if the stage's key has more.
func TestABaseNeedsNoPartThatLiesOutsideItsGroup(t *testing.T) {
	r := newBench(t)
	j := slicedJob{reduce: "FROM side0", sides: []shape{{table: "pick(i, 1, 1000) AS k, h(i, 2) AS v", mapSQL: "*", key: "k,v"}}}
	w := j.warm(r, 9000, 3)
	w.keys.Before = append(binary.BigEndian.AppendUint64([]byte{1}, 1<<63+500), 2)
	own := w.combine(r, w.mapCopies(r, 9), true)
	part := r.run(Task{Op: Reduce, Stage: w.stage, Inputs: append(paths(own), w.otherPieces(r)...), Publish: true})
	equal(t, r.rows("SELECT max(k) FROM '%s'", paths(part)[0]), [][]string{{"500"}})
	for i, path := range w.copies[0] {
		w.copies[0][i] = r.split(fmt.Sprintf("FROM read_parquet('%s') WHERE k < 500", path))
	}
	equal(t, own.Outputs[0].IsBase, true)
	w.secondCopy(r, r, own, part)
}

func TestALargePieceOfSlicesIsCodedToStayAndCanBeCodedAgain(t *testing.T) {
	r := newBench(t)
	w := staging.warm(r, 20000, 8)
	own := w.combine(r, w.mapCopies(r, 3), true)
	again := r.run(Task{Op: Combine, Stage: w.stage, Inputs: paths(own)})
	_, size := totals(again)
	if guess := float64(own.Outputs[0].Tight); guess < 0.8*size || guess > 1.25*size || again.Outputs[0].Tight != 0 {
		t.Errorf("it takes %v bytes for a link, and was guessed at %v", size, guess)
	}
	equal(t, again.Outputs[0].Rows, own.Outputs[0].Rows)
}

// BenchmarkWarmGroup takes one group of a million rows a side from its copies to its second site. It reports the CPU time
// of each step in ns for each row of those, and the second copy's bytes as a percentage of the part's.
func BenchmarkWarmGroup(b *testing.B) {
	const rows = 1_000_000
	for _, j := range append([]slicedJob{staging}, slicedJobs...) {
		b.Run(j.name, func(b *testing.B) {
			r := newBench(b)
			w := j.warm(r, rows, 24)
			others := w.otherPieces(r)
			for _, way := range []string{"together", "apart"} {
				b.Run(way, func(b *testing.B) {
					spent := map[string]float64{}
					for b.Loop() {
						mapped := w.mapCopies(r, 24)
						own := w.combine(r, mapped, way == "apart")
						part := r.run(Task{Op: Reduce, Stage: w.stage, Inputs: append(paths(own), others...), Publish: true})
						packed, unpacked := w.secondCopy(r, r, own, part)
						for step, results := range map[string][]Result{"map": mapped, "combine": {own}, "reduce": {part}, "pack": {packed}, "unpack": {unpacked}} {
							for _, result := range results {
								spent[step] += float64(result.CPU)
								spent["all"] += float64(result.CPU)
							}
						}
						_, size := totals(packed)
						_, whole := totals(part)
						b.ReportMetric(100*size/whole, "%")
						b.ReportMetric(whole/1e6, "MB")
					}
					for step, ns := range spent {
						b.ReportMetric(ns/float64(b.N*rows*len(j.sides)), step)
					}
					b.ReportMetric(0, "ns/op")
				})
			}
		})
	}
}
