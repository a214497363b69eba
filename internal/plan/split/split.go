// Package split cuts a query's tree into stages, choosing by the bytes that
// would cross the links.
//
// It walks the tree from the leaves up. At each node it holds a flow: rows that
// lie somewhere, with SQL still to be run on them. An operator that can work on
// rows where they lie only adds to that SQL. One that needs equal keys together
// begins a stage, or joins the stage that is still open if its key will do.
//
// The ways in which it sends less than a plain shuffle would are listed in Rules.
//
// Sizes steer every choice and never the answer. A stage's SQL depends only on
// what is known before it starts, or on its own map, so planning again never
// undoes an exchange that is under way.
package split

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

// A Job is what stages are made from.
type Job struct {
	Query    *rel.Query
	Columns  []piece.Column                    // the output's names and types
	Rows     map[string]map[piece.Site]float64 // by table
	Observed map[piece.ID]piece.Observed
	Forgo    []piece.Saving
	Rate     int64 // of a usual link, in bytes a second; 0 if unknown
	TimeZone string
	// PartitionBy names the columns by which the output's table is partitioned.
	PartitionBy []string
	// KeySQL gives the SQL for a row's piece.Key.
	KeySQL func(piece.Side) string
	// Folds reports whether tasks combine a side by its Folds, which depends on its types.
	Folds func(piece.Side) bool
	// Typist knows which expressions may fail.
	Typist *rel.Typist
	Residency
}

type splitter struct {
	Job
	sites int // that hold input, but at least two
	// What the maps so far have shown. A side keeps its name from one plan to
	// the next even where its stage does not.
	seen map[piece.ID]piece.ObservedSide // by side.name
	hot  map[piece.ID][]piece.Mark       // by the name of the whole piece.Side

	closed  []closed // all that this pass considered, used or not
	shared  map[*rel.Shared]flow
	dynamic *narrower
	applied rule.Trace
	copies  copyCosts
	// keepsCalls is set once a plan has repeated a call of Python.
	keepsCalls bool
}

type closed struct {
	piece.Stage
	sides   []side
	output  float64 // likely bytes
	warning string
}

// A Plan is a job's stages, each after those that it reads.
type Plan struct {
	Stages   []piece.Stage
	Warnings []string
	Demands  []piece.Demand
	Applied  rule.Trace
}

// Stages plans a job.
func Stages(job Job) Plan {
	s := &splitter{Job: job, seen: map[piece.ID]piece.ObservedSide{}, hot: map[piece.ID][]piece.Mark{}}
	holders := spread{}
	for _, rows := range job.Rows {
		maps.Copy(holders, rows)
	}
	s.sites = max(2, len(holders))
	s.Residency.begin(job)
	s.copies = copyCosts{s}
	for {
		// Retrace the job's earlier plans, until one has nothing more to teach.
		s.closed, s.shared, s.dynamic, s.applied = nil, map[*rel.Shared]flow{}, newNarrower(s), nil
		last := s.output(s.flow(job.Query.Root))
		if s.learn() {
			continue
		}
		plan := s.reachable(last)
		if s.keepsCalls || !repeatsCalls(job.Query, plan.Stages) {
			return plan
		}
		s.keepsCalls = true
	}
}

func (s *splitter) learn() (news bool) {
	for _, stage := range s.closed {
		for i, side := range s.Observed[stage.ID].Sides {
			name := piece.Name(stage.Sides[i])
			if _, known := s.hot[name]; !known {
				s.seen[stage.sides[i].name()], s.hot[name], news = side, side.Hot, true
			}
		}
	}
	return news
}

func findStage(all []closed, id piece.ID) closed {
	return all[slices.IndexFunc(all, func(c closed) bool { return c.ID == id })]
}

// reachable makes a plan of the stages that the last one needs.
func (s *splitter) reachable(last piece.ID) (plan Plan) {
	var stages []closed
	var visit func(id piece.ID)
	visit = func(id piece.ID) {
		if id == (piece.ID{}) || slices.ContainsFunc(stages, func(c closed) bool { return c.ID == id }) {
			return
		}
		stage := findStage(s.closed, id)
		for _, side := range stage.Sides {
			for _, before := range append(slices.Clone(side.Wholes), side.From) {
				visit(before)
			}
		}
		for _, before := range stage.Wholes {
			visit(before)
		}
		if len(stage.Extremes) > 0 && !s.Folds(stage.Sides[0]) {
			stage.Extremes = nil
		}
		if columns := s.dynamic.summarized[id]; len(columns) > 0 {
			stage.Summary = summarySQL(columns)
		}
		if stage.Colocated {
			s.applied.Add(colocatedShuffle)
		}
		stages, plan.Stages = append(stages, stage), append(plan.Stages, stage.Stage)
		if stage.warning != "" {
			plan.Warnings = append(plan.Warnings, fmt.Sprintf("stage %d sends its rows to one reducer, because of %s", len(stages), stage.warning))
		}
	}
	for _, id := range s.dynamic.stages { // which stay in the plan once their values have been written into it
		visit(id)
	}
	visit(last)
	plan.Demands, plan.Applied = s.demands(stages), s.applied
	return plan
}

// flow gives a node's rows, with exactly its Out for columns.
func (s *splitter) flow(n *rel.Node) flow {
	if f, ok := s.dynamic.rowsOf(n); ok {
		return f
	}
	switch n.Op {
	case rel.Inline:
		return calls{s}.kept(n, inline(n))
	case rel.Reuse:
		return s.reuse(n)
	case rel.Join:
		return calls{s}.kept(n, s.join(n, nil))
	}
	inputs := rel.Each(n.Inputs, func(input *rel.Node) flow {
		if above, join := aggregating(n, input, s.Typist); above != nil {
			return above.rowsOf(s, join)
		}
		return s.flow(input)
	})
	size := n.SizeFrom(rel.Each(inputs, func(f flow) rel.Size { return f.size })...)
	var f flow
	switch n.Op {
	case rel.Filter:
		f = filtered(inputs[0], n.Out, n.Conds)
	case rel.Project:
		f = s.project(n, inFullBatches(n, inputs[0]))
	case rel.Group:
		f = s.group(n, inputs[0])
	case rel.Window:
		f = s.window(n, inputs[0])
	case rel.Sort:
		f = s.sort(n, inputs[0])
	case rel.Union:
		f = s.union(n, inputs)
	case rel.Opaque:
		f = s.opaque(n, inputs)
	}
	f.size = size
	return calls{s}.kept(n, f)
}

func filtered(f flow, out []*rel.Column, conds []*rel.Expr) flow {
	if slices.ContainsFunc(conds, (*rel.Expr).IsLate) { // DuckDB moves no filter below an OFFSET
		f = f.query(f.columns, list(f.columns), " OFFSET 0")
	}
	return f.query(out, list(out), " WHERE "+rel.And(conds...).String())
}

func inline(n *rel.Node) flow {
	rows := "(SELECT " + list(nil) + ")"
	if n.SQL != "" {
		rows = fmt.Sprintf("(SELECT %s FROM (%s) q(%s))", list(n.Out), n.SQL, rel.List(n.Columns))
	}
	return flow{branches: []branch{{rows: rows}}, columns: n.Out, size: n.Size}
}

func (s *splitter) reuse(n *rel.Node) flow {
	f, known := s.shared[n.Shared]
	if !known {
		if f = s.close(s.flow(n.Shared.Node)); len(f.branches) > maxBranches {
			f = s.close(s.atHome(f).pick(f.columns))
		}
		s.shared[n.Shared] = f
	}
	return f.renamed(n.From[0], n.Out)
}

func (s *splitter) union(n *rel.Node, inputs []flow) flow {
	for i, input := range inputs {
		inputs[i] = input.renamed(n.From[i], n.Out)
	}
	if f, rows := s.together("put rows together", inputs...); s.fits(f) {
		s.applied.Add(singleReducer)
		return f.reading(n.Out, unionOf(rows))
	}
	if f, ok := (changes{s}).inOneStage(n, inputs); ok {
		return f
	}
	f := flow{columns: n.Out}
	for _, input := range inputs {
		f.branches = append(f.branches, s.stored(input).branches...)
	}
	return f
}

func (s *splitter) opaque(n *rel.Node, inputs []flow) flow {
	over := func(rows ...string) string {
		var views []string
		for i, view := range n.Views {
			views = append(views, view.Over("FROM "+rows[i]))
		}
		with := ""
		if len(views) > 0 {
			with = "WITH " + strings.Join(views, ", ") + " "
		}
		return fmt.Sprintf("%sSELECT %s FROM (%s) q(%s)", with, list(n.Out), n.SQL, rel.List(n.Columns))
	}
	if n.RowByRow {
		return inputs[0].then(n.Out, func(rows string) string { return over(rows) })
	}
	f, rows := s.together("run SQL that cannot be split", inputs...)
	return f.reading(n.Out, "("+over(rows...)+")").opened().warn(n.Reason) // a sample must be drawn only once
}
