package kernel

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/lab/tier"
)

// An asker is a site on a route, with the sites that send to it.
type asker struct {
	share    int
	children []*asker

	own, outline, verdict string
}

// route has the reducer hear one site straight, and three through two relays in a row.
func route() *asker {
	return &asker{share: 0, children: []*asker{{share: 1}, {share: 2, children: []*asker{{share: 3, children: []*asker{{share: 4}}}}}}}
}

// A dialogue sends a stage's rows along a route, and counts what crosses links.
type dialogue struct {
	*rig
	stage *piece.Stage
	// bytes is those of outlines, verdicts and deliveries, and plain those of the pieces that they stand for.
	bytes, plain int
}

// contested is a folding stage with an extreme for each minimum and maximum, the last first. Its rows have a share as their last column.
func (r *rig) contested(rows string, folds ...piece.Fold) *piece.Stage {
	stage := r.folding("SELECT * EXCLUDE (share) FROM ("+rows+")", folds...)
	stage.Sides[0].Map += " WHERE share = braid_share()"
	stage.Reduce = strings.Replace(stage.Sides[0].Combine, "FROM input", "FROM side0", 1)
	for i, fold := range slices.Backward(folds) {
		if fold.IsExtreme() {
			stage.Extremes = append(stage.Extremes, piece.Extreme{Column: i})
		}
	}
	return stage
}

func (a *dialogue) do(op Op, inputs ...string) string {
	a.Helper()
	return paths(a.run(Task{Op: op, Stage: a.stage, Inputs: inputs}))[0]
}

// gather makes the outlines below a site, and its own. It returns the site's piece as it would go without outlines.
func (a *dialogue) gather(b *asker) (whole string) {
	b.own = a.do(Combine, paths(a.run(Task{Op: Map, Stage: a.stage, Share: b.share}))...)
	outlines, pieces := []string{b.own}, []string{b.own}
	for _, child := range b.children {
		pieces = append(pieces, a.gather(child))
		outlines, a.plain = append(outlines, child.outline), a.plain+len(a.read(pieces[len(pieces)-1]))
	}
	b.outline = a.do(Outline, outlines...)
	return a.do(Combine, pieces...)
}

// settle judges a site's children, and returns its own piece and their pruned ones.
func (a *dialogue) settle(b *asker) (pieces []string) {
	var outlines []string
	for _, child := range b.children {
		outlines = append(outlines, child.outline)
	}
	if pieces = []string{b.own}; outlines == nil {
		return pieces
	}
	rivals := []string{b.outline, b.verdict}
	if b.verdict == "" {
		rivals = pieces
	}
	for i, verdict := range paths(a.run(Task{Op: Judge, Stage: a.stage, Inputs: slices.Concat(outlines, rivals), Verdicts: len(outlines)})) {
		child := b.children[i]
		child.verdict = verdict
		delivery := a.do(Deliver, append([]string{child.outline, verdict}, a.settle(child)...)...)
		pieces = append(pieces, a.do(Rebuild, delivery, child.outline, verdict))
		a.bytes += len(a.read(child.outline)) + len(a.read(verdict)) + len(a.read(delivery))
	}
	return pieces
}

// hold compares the reducer's rows with DuckDB's over all of the input, in one query.
func (r *rig) hold(rows string, folds ...piece.Fold) *dialogue {
	r.Helper()
	a, reducer := &dialogue{rig: r, stage: r.contested(rows, folds...)}, route()
	a.gather(reducer)
	const text = `SELECT regexp_replace(q::VARCHAR, '-(0\.0|nan)\b', '\1', 'g') FROM (%s) q(%s)` // either of two equal values is the least
	names := join(a.stage.Columns, func(i int, _ piece.Column) string { return fmt.Sprint("c", i) })
	last := *a.stage
	last.Reduce, last.Columns = fmt.Sprintf(text, last.Reduce, names), []piece.Column{{Name: "x", Type: "VARCHAR"}}
	part := paths(r.run(Task{Op: Reduce, Stage: &last, Inputs: a.settle(reducer), Publish: true}))[0]
	got, want := r.rows("FROM '%s' ORDER BY ALL", part), r.rows("WITH side0 AS (%s) %s ORDER BY ALL", rows, last.Reduce)
	if !slices.EqualFunc(got, want, slices.Equal) {
		r.Errorf("%s: %d rows differ from DuckDB's %d", a.stage.Reduce, len(got), len(want))
	}
	return a
}

func TestOutlinesSendLessAndGiveWhatDuckDBDoes(t *testing.T) {
	tier.Slow(t)
	const rows = `SELECT hash(hash(range) % 90000) >> 24 AS k, 1::BIGINT AS n, make_timestamp((hash(range, 1) % 86400000000)::BIGINT) AS first,
		hex(hash(range, 2)) AS frame, {v: md5(range::VARCHAR), k: hash(hash(range), 3)} AS latest, hash(hash(range), 4) % 9 % 5 AS share FROM range(400000)`
	a := newBench(t).hold(rows, piece.GroupBy, piece.Sum, piece.Min, piece.Max, piece.ArgMax)
	if t.Logf("%d bytes by outlines, %d without", a.bytes, a.plain); 10*a.bytes > 7*a.plain {
		t.Error("outlines save less than three tenths")
	}
}

func TestOutlinesKeepEveryWinnerOfEveryType(t *testing.T) {
	tier.Slow(t)
	r := newRig(t, Config{})
	// Each value meets others, itself and NULL, at every site. The rows are enough for each value to have a range of its own.
	const meetings = `(WITH a AS (SELECT row_number() OVER () AS n, * EXCLUDE (empty_struct) FROM (` + awkward + `))
		SELECT range // 3 AS k, hash(hash(range), 1) % 5 AS share, a.* FROM range(12000), a WHERE n = 1 + hash(range) % 13)`
	var columns []string
	for _, c := range r.columns("SELECT * EXCLUDE (k, share, n) FROM " + meetings) {
		types, err := typesOf(r.db, []piece.Column{c})
		if check(t, err); duck.Fields(types...)[0].Form != lane.Unordered && !strings.Contains(c.Name, "enum") {
			columns = append(columns, fmt.Sprintf(`"%s" AS least_%[1]s, "%[1]s" AS greatest_%[1]s`, c.Name))
		}
	}
	for some := range slices.Chunk(columns, piece.MaxExtremes/2) {
		folds := append([]piece.Fold{piece.GroupBy}, slices.Repeat([]piece.Fold{piece.Min, piece.Max}, len(some))...)
		r.hold("SELECT k, "+strings.Join(some, ", ")+", share FROM "+meetings, folds...)
	}
	r.hold("SELECT k % 50 AS k, k AS finer, if(int IS NULL, NULL, {v: [int], k: int}) AS a, if(varchar IS NULL, NULL, {v: NULL::INT, k: varchar}) AS b, share FROM "+meetings,
		piece.GroupBy, piece.GroupBy, piece.ArgMin, piece.ArgMax)
	r.hold("SELECT k, varchar, share FROM "+meetings+" WHERE share = 3 AND k < 9", piece.GroupBy, piece.Max)
}

func TestFilesOfOtherOutlinesAreRefused(t *testing.T) {
	r := newRig(t, Config{})
	a, reducer := &dialogue{rig: r, stage: r.contested("SELECT range // 2 AS k, hash(range) AS v, range % 5 AS share FROM range(900)", piece.GroupBy, piece.Max)}, route()
	a.gather(reducer)
	a.settle(reducer)
	one, other := reducer.children[0], reducer.children[1]
	delivery := a.do(Deliver, one.outline, one.verdict, one.own)
	for what, task := range map[string]Task{
		"another outline's verdict":  {Op: Deliver, Inputs: []string{one.outline, other.verdict, one.own}},
		"pieces with other keys":     {Op: Deliver, Inputs: []string{one.outline, one.verdict, reducer.own}},
		"too few pieces":             {Op: Deliver, Inputs: []string{other.outline, other.verdict, other.own}},
		"another verdict's delivery": {Op: Rebuild, Inputs: []string{delivery, other.outline, other.verdict}},
		"a piece to judge":           {Op: Judge, Inputs: []string{one.own}, Verdicts: 1},
	} {
		task.Stage = a.stage
		if _, err := r.try(task); ClassOf(err) != Input {
			t.Errorf("%s: %v", what, err)
		}
	}
}

// A sum that overflows leaves a key in two rows, and a verdict cannot tell one from the other.
func TestNoValueIsDroppedFromUnfoldedRows(t *testing.T) {
	r := newRig(t, Config{})
	a := &dialogue{rig: r, stage: r.contested("SELECT 1 AS k, 9e18::BIGINT AS n, hash(range) AS v, range AS share FROM range(2)", piece.GroupBy, piece.Sum, piece.Max)}
	one, other := &asker{share: 0}, &asker{share: 1}
	a.gather(one)
	a.gather(other)
	outline := a.do(Outline, one.own, other.own)
	verdict := paths(r.run(Task{Op: Judge, Stage: a.stage, Inputs: []string{outline}, Verdicts: 1}))[0]
	if _, err := r.try(Task{Op: Deliver, Stage: a.stage, Inputs: []string{outline, verdict, other.own, one.own}}); ClassOf(err) != Input {
		t.Errorf("the delivery gave %v", err)
	}
}

// An outline's blocks are cut by its own small size. At 4 GiB of values to a block, winners once came out as other keys' values.
func TestValuesTooLongForTheirOutlinesBlockAreNotDelivered(t *testing.T) {
	r := newRig(t, Config{})
	a := &dialogue{rig: r, stage: r.contested("SELECT range AS k, repeat('x', 4200) || range AS v, 0 AS share FROM range(16384)", piece.GroupBy, piece.Max)}
	own := a.do(Combine, paths(a.run(Task{Op: Map, Stage: a.stage}))...)
	outline := a.do(Outline, own)
	verdict := paths(r.run(Task{Op: Judge, Stage: a.stage, Inputs: []string{outline}, Verdicts: 1}))[0]
	if _, err := r.try(Task{Op: Deliver, Stage: a.stage, Inputs: []string{outline, verdict, own}}); ClassOf(err) != Memory {
		t.Errorf("the delivery gave %v", err)
	}
}
