package kernel

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
)

func TestSampleHasTheKeysOfGreatestPriority(t *testing.T) {
	s, counts := newSampler(3, form{}), map[string]int64{}
	b := form{}.newKeyedBlock()
	for i := range uint32(3 * blockRows) {
		counts[string(binary.BigEndian.AppendUint32(nil, i%(1+i%7*9000)))]++
	}
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		for range counts[key] {
			keysOf(b).Add([]byte(key))
			if b.Rows++; b.Rows == sortedRows {
				s.add(b)
				b.Reset()
			}
		}
	}
	s.count(s.last, s.lastRows)
	s.trim(maxMarks)
	var want []piece.Mark
	for key, rows := range counts {
		want = append(want, piece.Mark{Key: piece.Key(key), Side: 3, Lot: lotOf(lane.Hash([]byte(key))), Rows: rows})
	}
	slices.SortFunc(want, func(a, b piece.Mark) int { return cmp.Compare(priority(b), priority(a)) })
	equal(t, s.kept, want[:maxMarks])
}

// Each of the commonest keys has too few rows for its lot to be sure to put it in the sample.
func TestSampleAlsoHasTheCommonestKeys(t *testing.T) {
	r := newRig(t, Config{})
	rows := "SELECT range AS k FROM range(100, 100000) UNION ALL SELECT k FROM range(40) t(k), range(k + 2)"
	var counts []int64
	heavy := 0
	for _, m := range r.run(Task{Op: Map, Stage: r.literal(rows, piece.KeyTerm{Expr: "k"})}).Sample {
		if counts = append(counts, m.Rows); m.Heavy {
			heavy++
		}
	}
	slices.Sort(counts)
	for i, rows := range counts[len(counts)-piece.MostHeavy:] {
		equal(t, rows, int64(42-piece.MostHeavy+i))
	}
	if heavy == 0 {
		t.Error("all were in the sample by their lots")
	}
}

func TestFingerprintsAddUpAndSeeEveryChange(t *testing.T) {
	r := newRig(t, Config{})
	sum := func(rows string) piece.Fingerprint {
		stage := r.literal("SELECT a::INT AS a, b::VARCHAR AS b, c::INT[] AS c, loose::DOUBLE AS loose FROM (VALUES " + rows + ") v(a, b, c, loose)")
		stage.Columns[3].Loose = true
		mapped := r.run(Task{Op: Map, Stage: stage})
		equal(t, r.run(Task{Op: Reduce, Stage: stage, Inputs: paths(mapped), Publish: true}).Outputs[0].Sum, mapped.Outputs[0].Sum)
		return mapped.Outputs[0].Sum
	}
	const x, y = "(0, '', [], 1)", "(NULL, 'b', [NULL], 2)"
	equal(t, sum(x+","+y), sum(y)+sum(x))
	equal(t, sum("(0, '', [], 9)"), sum(x))
	seen := map[piece.Fingerprint]string{}
	for _, rows := range []string{x, y, x + "," + x, x + "," + y, "(0, 'b', [], 1), (NULL, '', [NULL], 2)",
		"(NULL, '', [], 1)", "(0, NULL, [], 1)", "(0, '', NULL, 1)", "(0, '', [0], 1)", "(0, '', [NULL], 1)"} {
		s := sum(rows)
		if other, ok := seen[s]; ok {
			t.Errorf("%s and %s have one fingerprint", rows, other)
		}
		seen[s] = rows
	}
}

func TestNoRowsIsStillAnAnswer(t *testing.T) {
	r := newRig(t, Config{})
	stage := r.literal("SELECT 1 AS x")
	stage.Sides[0].Scan = nil
	stage.Reduce = "SELECT count(*) FROM side0"
	pieces := r.run(Task{Op: Combine, Stage: stage, Bounds: piece.Bounds{{1}}})
	equal(t, len(r.read(paths(pieces)[1])), 5)
	equal(t, r.rows("FROM '%s'", paths(r.through(stage, true))[0]), [][]string{{"0"}})
}

func TestMapReadsWholesAndKnowsItsPlace(t *testing.T) {
	r := newRig(t, Config{})
	id := piece.Name("small")
	wholes := map[piece.ID][]string{id: paths(r.through(r.literal("SELECT 'a' AS w"), false), r.through(r.literal("SELECT 'b' AS w"), false))}
	stage := r.withMap("SELECT w || braid_share() || braid_batch() FROM " + piece.WholeView(id) + " WHERE w = 'b'")
	stage.Sides[0].Wholes, stage.Wholes = []piece.ID{id}, []piece.ID{id}
	stage.Reduce = "SELECT x || (SELECT count(*) FROM " + piece.WholeView(id) + ") FROM side0"
	mapped := r.run(Task{Op: Map, Stage: stage, Wholes: wholes, Share: 3, Batch: 4})
	part := r.run(Task{Op: Reduce, Stage: stage, Wholes: wholes, Inputs: paths(mapped), Publish: true})
	equal(t, r.rows("FROM '%s'", paths(part)[0]), [][]string{{"b342"}})
}
