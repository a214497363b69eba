package driver

// This file has what a verdict is made from, and keeps a waiting job from making the same one twice.
//
// A verdict depends only on the job, its tables' outlines, the states of some sites, and the planner's answers. It is
// made from copies of just those, and is used again only while they are equal. So a kept verdict is always the one that would be made afresh.

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
	"braid/internal/plan"
)

// Members is what an inspection needs of a node's mesh.
type Members interface {
	SiteStanding(piece.Site) mesh.Standing
	Reachable(piece.Site) bool
}

// An Inspection judges a job's input.
type Inspection struct {
	Pool *kernel.Pool
	Mesh Members
	Spec ledger.Spec
	// Now tells which partitions are in the future.
	Now time.Time
	// IsProgram says that the job reads whole files, so that no watermark can cut them off.
	IsProgram bool

	sites siteView
}

// Judge finds the sites that are behind, as far as the ledger shows. All the tables must have columns.
func (in Inspection) Judge(ctx context.Context, tables []tabledb.Table) (MissingInput, error) {
	return new(judgement).renew(ctx, in, tables)
}

// A siteView reads each site's state once, and remembers which it has read.
type siteView struct {
	mesh Members
	seen map[piece.Site]siteState
}

type siteState struct {
	standing  mesh.Standing
	reachable bool
}

func viewOf(m Members) siteView { return siteView{m, map[piece.Site]siteState{}} }

func (v siteView) state(site piece.Site) siteState {
	if _, read := v.seen[site]; !read {
		v.seen[site] = siteState{v.mesh.SiteStanding(site), v.mesh.Reachable(site)}
	}
	return v.seen[site]
}

func (v siteView) standing(site piece.Site) mesh.Standing { return v.state(site).standing }

// holdsIn reports whether a later view has all that this one has read.
func (v siteView) holdsIn(later siteView) bool {
	for site, state := range v.seen {
		if later.state(site) != state {
			return false
		}
	}
	return true
}

// A judgement is one job's last verdict, and what that was made from.
type judgement struct {
	verdict MissingInput
	// rejects are further warnings. They change with loads that leave the outlines as they are, and so are made anew each time.
	rejects  []string
	outlines []*tabledb.Outline
	sites    siteView
	// answers are the planner's, by a hash of the question and of the tables' columns.
	answers map[piece.Hash]plan.PartitionAnswer
	// made and planned count the verdicts and the calls of the planner.
	made, planned int
}

// mostAnswers is several times what one verdict on a few tables asks.
const mostAnswers = 64

// renew gives the verdict on the tables as they are. The inspection must always be the same.
func (j *judgement) renew(ctx context.Context, in Inspection, tables []tabledb.Table) (MissingInput, error) {
	var outlines []*tabledb.Outline
	for _, table := range tables {
		outlines = append(outlines, tabledb.OutlineOf(table))
	}
	var q questionnaire
	v := j.verdict
	if in.sites = j.sites; j.made == 0 || !slices.EqualFunc(outlines, j.outlines, (*tabledb.Outline).Equal) || !j.sites.holdsIn(viewOf(in.Mesh)) {
		v, in.sites = noMissingInput(), viewOf(in.Mesh)
		for _, outline := range outlines {
			in.askAbout(&q, &v, outline)
		}
		j.made, j.outlines = j.made+1, nil
	}
	j.rejects = nil
	for _, table := range tables {
		askAboutRejects(&q, table, table.Loads, "", &j.rejects)
	}
	if err := j.settle(ctx, in, tables, &q); err != nil {
		return MissingInput{}, err
	}
	j.verdict, j.outlines, j.sites = v, outlines, in.sites
	v.Warnings = append(slices.Clip(v.Warnings), j.rejects...)
	return v, nil
}

// settle has a questionnaire answered. An answer may add a further question to it.
func (j *judgement) settle(ctx context.Context, in Inspection, tables []tabledb.Table, q *questionnaire) error {
	// Statistics choose between plans, but cannot change which rows matter. With them every load would need new answers.
	query := Query(in.Spec, nil)
	for _, table := range tables {
		query.Tables = append(query.Tables, plan.Table{Name: table.Name, Columns: table.Columns})
	}
	for len(q.asked) > 0 {
		round := *q
		*q = questionnaire{}
		answers, err := j.answer(ctx, in.Pool, query, round.asked)
		if err != nil {
			return err
		}
		for i, answer := range answers {
			round.judges[i](answer)
		}
	}
	return nil
}

func noMissingInput() MissingInput {
	return MissingInput{advice: map[tabledb.Shortfall]string{}, retirement: map[tabledb.Shortfall]string{}, cutoffs: map[string]time.Time{}}
}

// answer asks the planner only what it has not answered before. The caller may change the answers.
func (j *judgement) answer(ctx context.Context, pool *kernel.Pool, query plan.Query, asked []plan.PartitionQuestion) (answers []plan.PartitionAnswer, _ error) {
	if j.answers == nil || len(j.answers) > mostAnswers {
		j.answers = map[piece.Hash]plan.PartitionAnswer{}
	}
	var names, newNames []piece.Hash
	var unknown []plan.PartitionQuestion
	for i, question := range asked {
		sent, err := codec.Canonical.Marshal([]any{query.Tables, question})
		if err != nil {
			return nil, err
		}
		names = append(names, sha256.Sum256(sent))
		if _, known := j.answers[names[i]]; !known {
			unknown, newNames = append(unknown, question), append(newNames, names[i])
		}
	}
	if len(unknown) > 0 {
		j.planned++
		given, err := plan.Partitions(ctx, pool, query, unknown)
		if err != nil {
			return nil, err
		}
		for i, answer := range given {
			j.answers[newNames[i]] = answer
		}
	}
	answers = make([]plan.PartitionAnswer, len(names))
	for i, name := range names {
		for _, passed := range j.answers[name] {
			answers[i] = append(answers[i], slices.Clone(passed))
		}
	}
	return answers, nil
}

// A questionnaire gathers what the planner is asked about a job's filters, so that the job is planned once for all of it.
type questionnaire struct {
	asked  []plan.PartitionQuestion
	judges []func(plan.PartitionAnswer)
}

func (q *questionnaire) ask(question plan.PartitionQuestion, judge func(plan.PartitionAnswer)) {
	q.asked, q.judges = append(q.asked, question), append(q.judges, judge)
}
