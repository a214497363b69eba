package lead

import (
	"fmt"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// A site is share 0 of two. It has two batches, with the runs 3 and 5, and
// two bands of two groups each. The other share's run is 100.
func verifiedStage() *Stage {
	feed := &order.Feed{ID: piece.ID{1}, Stage: &piece.Stage{Sides: []piece.Side{{Scan: &piece.Scan{}}}}}
	st := &Stage{feed: feed, mapping: mapping{batches: []*batch{{splits: []piece.File{{Size: 1}}}, {splits: []piece.File{{Size: 2}}}}}}
	st.lay(&order.Layout{
		ID: piece.ID{2}, Feed: feed.ID, Runs: []piece.Fingerprint{8, 100},
		Bounds: piece.Bounds{piece.Key("b"), piece.Key("c"), piece.Key("d")}, Bands: [][]int{{2}, {2}},
	})
	return st
}

type job struct {
	Task
	reads []*Product
}

// A mistake spoils a sound job.
type mistake struct {
	name string
	job
	make func(*job)
}

func refuses(t *testing.T, st *Stage, mistakes []mistake) {
	t.Helper()
	verify := func(j job) error {
		for _, f := range filesOf(j.reads) {
			j.Inputs = append(j.Inputs, Input{File: f})
		}
		return need{key: workKey{op: j.Op}, stage: st, reads: j.reads}.verify(&j.Task)
	}
	for _, c := range mistakes {
		if err := verify(c.job); err != nil {
			t.Fatalf("a sound %v is refused: %v", c.Op, err)
		}
		c.Outputs, c.reads = slices.Clone(c.Outputs), slices.Clone(c.reads)
		if c.make(&c.job); verify(c.job) == nil {
			t.Errorf("%s is let through", c.name)
		}
	}
}

func TestATaskThatWouldWriteAFalseLabelIsRefused(t *testing.T) {
	st := verifiedStage()
	bounds, files := st.layout.Bounds, int64(10)
	product := func(l Label, sum piece.Fingerprint) *Product {
		files++
		return &Product{Label: l, File: piece.File{Size: files}, Sum: sum}
	}
	mapped := Label{Kind: Mapped, Of: st.feed.ID}
	pieceOf := func(group int, cover piece.Cover, run piece.Fingerprint) Label {
		return Label{Kind: Piece, Of: st.layout.ID, Group: group, Cover: cover, Run: run}
	}
	part := Label{Kind: Part, Of: st.layout.ID, Run: 108}
	own, other := product(pieceOf(0, 1, 8), 0), product(pieceOf(0, 2, 100), 0)
	first, second := product(mapped, 3), product(mapped, 5)

	combine := job{Task{Op: Combine, Excerpt: &Excerpt{Keys: piece.Range{Before: bounds[1]}}, Bounds: bounds[:1], Outputs: []Label{pieceOf(0, 1, 8), pieceOf(1, 1, 8)}}, []*Product{first, second}}
	merge := job{Task{Op: Combine, Outputs: []Label{pieceOf(0, 3, 108)}}, []*Product{own, other}}
	reduce := job{Task{Op: Reduce, Outputs: []Label{part}}, []*Product{own, other}}
	send := job{Task{Op: Send, Product: own}, []*Product{own}}
	mapping := job{Task{Op: Map, Inputs: []Input{{File: piece.File{Size: 1}}}, Outputs: []Label{mapped}}, nil}
	refuses(t, st, []mistake{
		{"a map of another batch", mapping, func(j *job) { j.Outputs[0].Batch = 1 }},
		{"a map of another feed", mapping, func(j *job) { j.Outputs[0].Of = piece.ID{9} }},
		{"pieces divided at the wrong key", combine, func(j *job) { j.Bounds = bounds[1:2] }},
		{"two groups in one's piece", combine, func(j *job) { j.Bounds, j.Outputs = nil, j.Outputs[:1] }},
		{"a piece with another's run", combine, func(j *job) { j.Outputs[1].Run = 5 }},
		{"all keys read for one band", combine, func(j *job) { j.Excerpt = nil }},
		{"a range that begins late", combine, func(j *job) { j.Excerpt = &Excerpt{Keys: bounds.Range(1)} }},
		{"a range that ends early", combine, func(j *job) { j.Excerpt = &Excerpt{Keys: bounds.Range(0)} }},
		{"a range of pieces", merge, func(j *job) { j.Excerpt = &Excerpt{Keys: bounds.Range(0)} }},
		{"a batch left out", combine, func(j *job) { j.reads = j.reads[:1] }},
		{"a batch left out, and labelled so", combine, func(j *job) { j.reads, j.Outputs[0].Run, j.Outputs[1].Run = j.reads[:1], 3, 3 }},
		{"a batch read twice", combine, func(j *job) { j.reads = append(j.reads, first) }},
		{"a batch of another run", combine, func(j *job) { j.reads[1] = product(mapped, 6) }},
		{"a batch of another feed", combine, func(j *job) { j.reads[1] = product(Label{Kind: Mapped, Of: piece.ID{9}}, 5) }},
		{"a file without a label", combine, func(j *job) { j.Inputs = []Input{{File: own.File}} }},
		{"a group passed over", combine, func(j *job) { j.Outputs[1].Group = 2 }},
		{"a cover that claims too much", merge, func(j *job) { j.reads = j.reads[:1] }},
		{"a piece of another group", merge, func(j *job) { j.reads[1] = product(pieceOf(1, 2, 100), 0) }},
		{"an empty piece merged twice", merge, func(j *job) { j.reads = append(j.reads, product(pieceOf(0, 1, 0), 0)) }},
		{"a piece of another layout", reduce, func(j *job) { j.reads[1] = product(Label{Kind: Piece, Of: piece.ID{9}, Cover: 2, Run: 100}, 0) }},
		{"a part without a share", reduce, func(j *job) { j.reads, j.Outputs[0].Run = j.reads[:1], 8 }},
		{"a stray run sent on", send, func(j *job) { j.Product = product(pieceOf(0, 1, 9), 0); j.reads[0] = j.Product }},
		{"a file sent under another's label", send, func(j *job) { j.Product = other }},
	})
}

func TestATaskThatWouldDropAWinnerIsRefused(t *testing.T) {
	st, files := verifiedStage(), int64(10)
	product := func(kind Kind, cover piece.Cover, run piece.Fingerprint) *Product {
		files++
		return &Product{Label: Label{Kind: kind, Of: st.layout.ID, Cover: cover, Run: run}, File: piece.File{Size: files}}
	}
	own, other, part := product(Piece, 1, 8), product(Piece, 2, 100), product(Part, 0, 108)
	judged := func(kind Kind, cover piece.Cover, answers ...*Product) *Product {
		p := product(kind, cover, 108)
		p.Recipe = filesOf(answers)
		return p
	}
	stale := func(p *Product) *Product {
		old := *p
		old.Label.Run = 107
		return &old
	}
	outline, pruned, both := judged(Outline, 2), judged(Pruned, 2), judged(Pruned, 3)
	verdict := judged(Verdict, 2, outline)
	delivery := judged(Delivery, 2, outline, verdict)
	asking := job{Task{Op: MakeOutline, Outputs: []Label{judged(Outline, 3).Label}}, []*Product{own, outline}}
	judge := job{Task{Op: Judge, Outputs: []Label{verdict.Label}}, []*Product{outline, own}}
	deliver := job{Task{Op: Deliver, Outputs: []Label{delivery.Label}}, []*Product{outline, verdict, other}}
	rebuild := job{Task{Op: Rebuild, Outputs: []Label{pruned.Label}}, []*Product{delivery, outline, verdict}}
	mergePruned := job{Task{Op: Combine, Outputs: []Label{both.Label}}, []*Product{own, pruned}}
	reducePruned := job{Task{Op: Reduce, Outputs: []Label{part.Label}}, mergePruned.reads}
	refuses(t, st, []mistake{
		{"an outline that counts a share twice", asking, func(j *job) { j.reads = append(j.reads, other) }},
		{"an outline without a share", asking, func(j *job) { j.reads = j.reads[:1] }},
		{"an outline judged against another run", judge, func(j *job) { j.reads[1] = product(Piece, 1, 7) }},
		{"a delivery for another outline's verdict", deliver, func(j *job) { j.reads[0] = judged(Outline, 2) }},
		{"a delivery of another share", deliver, func(j *job) { j.reads[2] = own }},
		{"a delivery for a verdict of another run", deliver, func(j *job) { j.reads[1] = stale(verdict) }},
		{"a piece rebuilt by another verdict", rebuild, func(j *job) { j.reads[2] = judged(Verdict, 2, outline) }},
		{"a rebuilt piece taken for a whole one", rebuild, func(j *job) { j.Outputs[0] = other.Label }},
		{"a pruned piece merged into a whole one", mergePruned, func(j *job) { j.Outputs[0] = product(Piece, 3, 108).Label }},
		{"a pruned piece beside its whole one", mergePruned, func(j *job) { j.reads = append(j.reads, other) }},
		{"a piece pruned by another run", reducePruned, func(j *job) { j.reads[1] = stale(pruned) }},
		{"an outline reduced", reducePruned, func(j *job) { j.reads[1] = outline }},
		{"an outline judged against a part", judge, func(j *job) { j.reads[1] = part }},
	})
}

// A map's file that is found after a restart is known only by the number of its batch. So if this test
// fails, raise mesh.WireVersion, which has nodes pass over older files, and then accept the new batches.
func TestSplitsFormTheSameBatchesAsInEarlierReleases(t *testing.T) {
	var splits []piece.Split
	for i := range int64(14) {
		splits = append(splits, piece.Split{File: piece.File{Size: 1 + i}, Rows: 20_000 * (1 + i*i%11), Home: uint32(i % 4)})
	}
	splits[5].Size, splits[9].Home, splits[9].Rows = 40e6, 9, 10 // wide rows, and a home with too few of them
	st := &Stage{feed: verifiedStage().feed}
	st.batchSplits(0, splits)
	var sizes [][]int64
	for _, b := range st.batches {
		sizes = append(sizes, nil)
		for _, f := range b.splits {
			sizes[len(sizes)-1] = append(sizes[len(sizes)-1], f.Size)
		}
	}
	if got, want := fmt.Sprint(sizes), "[[1 5 9] [2 40000000] [3 7 11] [4 8] [10 13] [12] [14]]"; got != want {
		t.Errorf("the batches hold the splits of sizes %s, and held %s", got, want)
	}
}

func TestBatchesGrowWithTheBroadcastsThatEachMustHash(t *testing.T) {
	whole := piece.ID{7}
	for _, c := range []struct {
		sql     string
		copied  int64
		batches int
	}{
		{"FROM input JOIN " + piece.WholeView(whole), 1000, 64},
		{"FROM input JOIN " + piece.WholeView(whole), 500_000, 8},
		{"FROM input JOIN " + piece.WholeView(whole), 8_000_000, 2},
		{"FROM input WHERE " + piece.InFilter + "('" + piece.WholeView(whole) + "', k)", 8_000_000, 64},
	} {
		st := &Stage{feed: verifiedStage().feed}
		st.feed.Stage.Sides[0].Map, st.feed.Stage.Sides[0].Wholes = c.sql, []piece.ID{whole}
		st.feed.Sources = []order.Source{{Stage: whole, Rows: c.copied}}
		if st.batchSplits(0, slices.Repeat([]piece.Split{{Rows: 500_000}}, 64)); len(st.batches) != c.batches {
			t.Errorf("%s, with %d rows: %d batches, want %d", c.sql, c.copied, len(st.batches), c.batches)
		}
	}
}

func TestBatchesMustHoldEachSplitOnce(t *testing.T) {
	split := func(size int64) piece.Split { return piece.Split{File: piece.File{Size: size}} }
	for _, c := range []struct {
		share []piece.Split
		sound bool
	}{
		{[]piece.Split{split(1), split(2)}, true},
		{[]piece.Split{split(1)}, false},
		{[]piece.Split{split(1), split(2), split(2)}, false},
	} {
		if err := verifiedStage().verifyBatches([][]piece.Split{c.share}); (err == nil) != c.sound {
			t.Errorf("for the share %v: %v", c.share, err)
		}
	}
}
