package service

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/plan"
	"braid/internal/run/driver"
)

// Explain gives the plan of a query or of a job that has not begun, and
// otherwise the job's run.
func (s *Service) Explain(ctx context.Context, req *api.ExplainRequest) (*api.Explanation, error) {
	if err := s.checkClock(ctx); err != nil {
		return nil, err
	}
	explanation, spec := new(api.Explanation), ledger.Spec{SQL: req.GetSql(), Now: s.Ledger.Now(), SearchPath: req.SearchPath, TimeZone: req.TimeZone}
	var err error
	if spec.Conditions.Model, err = modelOf(req.Model); err != nil {
		return nil, err
	}
	if req.GetJob() != "" {
		j, err := s.find(ctx, req.GetJob())
		if err != nil {
			return nil, err
		}
		if explanation.Run, err = s.status(ctx, j, true); err != nil || len(explanation.Run.Stages) > 0 || explanation.Run.Job.IsProgram || j.IsUnbound() || j.Statement != "" && j.Expanded == "" {
			return explanation, err
		}
		spec = j.Spec
	}
	query, err := s.prepare(ctx, &spec, req.GetJob() == "")
	switch {
	case isRefusal(err) && explanation.Run != nil:
		explanation.Warnings = []string{"its SQL would now be refused: " + err.Error()}
	case err != nil:
		return nil, err
	case query.plan == nil:
		explanation.Warnings = []string{"there is no plan until the columns of all its tables are known"}
	default:
		finder := driver.FindSlices(ctx, s.Ledger, s.Pool, query.tables)
		tables, err := driver.Narrow(ctx, s.Pool, query.plan.Stages, query.tables)
		if err != nil {
			return nil, err
		}
		q := driver.Query(spec, tables)
		q.Tables = finder.WithCopies(ctx, q.Tables, query.plan.Stages)
		if q.Regions, err = ledger.ResidencyOf(s.Ledger).OfInputs(ctx, query.tables); err != nil {
			return nil, err
		}
		return explanation, s.foresee(ctx, q, finder, explanation)
	}
	return explanation, nil
}

// foresee adds the plan for the links as they are, and its expected bytes on each.
func (s *Service) foresee(ctx context.Context, query plan.Query, finder *driver.SliceFinder, to *api.Explanation) error {
	atlas, bulletins := job.NewAtlas(), s.Survey.Bulletins(ctx)
	for site, bulletin := range bulletins {
		atlas.Add(site, 0)
		atlas.Connected(site)
		atlas.Heard(site, bulletin, 0)
	}
	query.Rate = atlas.UsualRate()
	p, _, err := finder.Plan(ctx, query)
	if err != nil {
		return err
	}
	to.Stages, to.Columns, to.Warnings = each(p.Stages, stageOf), each(p.Columns, columnOf), p.Warnings
	to.Rules = p.Rules
	for i := range p.Stages {
		foreseeReuse(&p.Stages[i], finder.Offers(ctx, &p.Stages[i], job.LooksSmall(atlas, p.Stages)), to.Stages[i])
	}
	f := job.Foresee(atlas, s.site, p.Stages, p.Demands)
	to.ExpectedTime = durationpb.New(f.Time)
	for i, sender := range f.Sites {
		for j, receiver := range f.Sites {
			if f.Bytes[i][j] == 0 {
				continue
			}
			to.Expected = append(to.Expected, &api.ExpectedTraffic{From: string(sender), To: string(receiver), Bytes: f.Bytes[i][j]})
			if bulletins[sender].Links[receiver].Rate == 0 {
				to.ExpectedTime = nil
			}
		}
	}
	return nil
}

func foreseeReuse(stage *piece.Stage, offers []job.Offer, to *api.Stage) {
	for side, offer := range offers {
		if scan := stage.Sides[side].Scan; scan != nil {
			to.Reuse = append(to.Reuse, reuseOf(offer.Reuse(scan.Table, offer.Fitting(), "")))
		}
	}
}

func stageOf(stage piece.Stage) *api.Stage {
	return &api.Stage{Id: stage.ID.String(), Title: stage.Title, Reduce: piece.WithPythonNames(stage.Reduce), Single: stage.Single, Bytes: stage.Bytes,
		Sides: each(stage.Sides, sideOf), Residency: job.Residency(&stage)}
}

func sideOf(side piece.Side) *api.Side {
	out := &api.Side{Map: piece.WithPythonNames(side.Map), Combine: side.Combine, Input: &api.Side_Stage{Stage: side.From.String()}}
	if side.Scan != nil {
		out.Input = &api.Side_Table{Table: side.Scan.Table}
	}
	for _, term := range side.Key {
		if term.Descending {
			term.Expr += " DESC"
		}
		out.Key = append(out.Key, term.Expr)
	}
	return out
}
