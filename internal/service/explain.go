package service

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/driver"
	"braid/internal/job"
	"braid/internal/ledger"
	"braid/internal/piece"
	"braid/internal/plan"
)

// Explain gives the plan of a query or of a job that has not begun, and
// otherwise the job's run.
func (s *Service) Explain(ctx context.Context, req *api.ExplainRequest) (*api.Explanation, error) {
	if err := s.checkClock(ctx); err != nil {
		return nil, err
	}
	explanation, spec := new(api.Explanation), ledger.Spec{SQL: req.GetSql(), Now: s.Ledger.Now(), SearchPath: req.SearchPath, TimeZone: req.TimeZone}
	if req.GetJob() != "" {
		j, err := s.find(ctx, req.GetJob())
		if err != nil {
			return nil, err
		}
		if explanation.Run, err = s.status(ctx, j, true); err != nil || len(explanation.Run.Stages) > 0 || explanation.Run.Job.IsProgram || j.Statement != "" && j.Creates == nil {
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
		tables, err := driver.Narrow(ctx, s.Pool, query.plan.Stages, query.tables)
		if err != nil {
			return nil, err
		}
		return explanation, s.foresee(ctx, driver.Query(spec, tables), explanation)
	}
	return explanation, nil
}

// foresee adds the plan for the links as they are, and its expected bytes on each.
func (s *Service) foresee(ctx context.Context, query plan.Query, to *api.Explanation) error {
	atlas, bulletins := job.NewAtlas(), s.Survey.Bulletins(ctx)
	for site, bulletin := range bulletins {
		atlas.Add(site, 0)
		atlas.Connected(site)
		atlas.Heard(site, bulletin, 0)
	}
	query.Rate = atlas.UsualRate()
	p, err := plan.Make(ctx, s.Pool, query)
	if err != nil {
		return err
	}
	to.Stages, to.Columns, to.Warnings = each(p.Stages, stageOf), each(p.Columns, columnOf), p.Warnings
	to.Rules = p.Rules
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

func stageOf(stage piece.Stage) *api.Stage {
	return &api.Stage{Id: stage.ID.String(), Title: stage.Title, Reduce: stage.Reduce, Single: stage.Single, Bytes: stage.Bytes, Sides: each(stage.Sides, sideOf)}
}

func sideOf(side piece.Side) *api.Side {
	out := &api.Side{Map: side.Map, Combine: side.Combine, Input: &api.Side_Stage{Stage: side.From.String()}}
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
