package service

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/piece"
)

// secondSitePatience outlasts a few round trips over a slow link.
const secondSitePatience = 3 * time.Second

// atTwoSites holds back the answers that tell a user which rows a table has, or will keep, until no one site's loss
// could take the record of that. It matters in a cluster of two sites. Other changes wait only while the second
// site answers, since an operator needs them most when a site is dark.
func (s *Service) atTwoSites() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			res, err := next(ctx, req)
			switch {
			case err != nil:
			case confirmsRows(req, res.Any()):
				ctx, cancel := patiently(ctx)
				defer cancel()
				err = s.Ledger.AwaitSecondSite(ctx)
			case confirmsSetting(req) && s.reachesAnotherSite():
				ctx, cancel := context.WithTimeout(ctx, secondSitePatience)
				defer cancel()
				_ = s.Ledger.AwaitSecondSite(ctx) // the change stands either way
			}
			return res, err
		}
	}
}

func confirmsRows(req connect.AnyRequest, answer any) bool {
	switch req.Spec().Procedure {
	case api.BraidBeginLoadProcedure: // without a load, it says that an earlier one has all the files
		return answer.(*api.BeginLoadResponse).GetLoad() == nil
	case api.BraidAttachProcedure: // without a location, it only says how far it has come
		return answer.(*api.AttachResponse).GetLocation() != ""
	case api.BraidDropProcedure:
		return req.Any().(*api.DropRequest).GetTable() != ""
	case api.BraidCommitLoadProcedure, api.BraidDetachProcedure, api.BraidRevertProcedure,
		api.BraidSealProcedure, api.BraidDeclareProcedure, api.BraidRetainProcedure:
		return true
	}
	return false
}

func confirmsSetting(req connect.AnyRequest) bool {
	switch req.Spec().Procedure {
	case api.BraidCancelProcedure, api.BraidRetryProcedure, api.BraidDropProcedure, api.BraidForgoProcedure, api.BraidKeepProcedure,
		api.BraidSetUserProcedure, api.BraidRevokeUserProcedure, api.BraidCapPriorityProcedure, api.BraidGiveNameProcedure:
		return !onlyAsks(req)
	}
	return false
}

func (s *Service) reachesAnotherSite() bool {
	return slices.ContainsFunc(s.Mesh.Sites(), func(site piece.Site) bool { return site != s.site && s.Mesh.Reachable(site) })
}
