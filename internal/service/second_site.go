package service

import (
	"context"

	"connectrpc.com/connect"

	"braid/api"
)

// atTwoSites holds back the answers that tell a user that rows are in a table, or will stay there,
// until no one site's loss could take the record of that. It matters in a cluster of two sites.
// Other changes are answered at once, since an operator needs them most when a site is dark.
func (s *Service) atTwoSites() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			res, err := next(ctx, req)
			if err != nil || !confirmsRows(req.Spec().Procedure, res.Any()) {
				return res, err
			}
			ctx, cancel := patiently(ctx)
			defer cancel()
			return res, s.Ledger.AwaitSecondSite(ctx)
		}
	}
}

func confirmsRows(procedure string, answer any) bool {
	switch procedure {
	case api.BraidBeginLoadProcedure: // without a load, it says that an earlier one has all the files
		return answer.(*api.BeginLoadResponse).GetLoad() == nil
	case api.BraidCommitLoadProcedure, api.BraidAttachProcedure, api.BraidRevertProcedure,
		api.BraidSealProcedure, api.BraidDeclareProcedure, api.BraidRetainProcedure:
		return true
	}
	return false
}
