package service

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/ledger"
)

// unaimed are the changes that apply to whatever they find. The rest name the attempt, load or version that they are for.
var unaimed = []string{
	api.BraidSetUserProcedure, api.BraidRevokeUserProcedure, api.BraidCapPriorityProcedure, api.BraidGiveNameProcedure,
	api.BraidDeclareProcedure, api.BraidRetainProcedure, api.BraidSealProcedure, api.BraidForgoProcedure, api.BraidRevertProcedure,
	api.BraidAttachProcedure, api.BraidDetachProcedure, api.BraidKeepProcedure, api.BraidDeclareLostProcedure, api.BraidDrainProcedure,
}

// fenceLateCopies makes sure that, once such a request has been answered, no other copy of it changes anything.
func (s *Service) fenceLateCopies() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			id := req.Header().Get(api.CallHeader)
			drain, _ := req.Any().(*api.DrainRequest)
			onlyAsks := drain.GetWatch() || proto.Size(req.Any().(proto.Message)) == 0 // as for the policy
			if id == "" || onlyAsks || !slices.Contains(unaimed, req.Spec().Procedure) {
				return next(ctx, req)
			}
			call := ledger.CallOf(auth.From(ctx).Name, id)
			res, err := next(call.Within(ctx), req)
			// A passing error is not the answer, and a user who may not make a change could not with another copy.
			if err != nil && (!isFinal(err) || connect.CodeOf(coded(err)) == connect.CodePermissionDenied) {
				return res, err
			}
			ctx, cancel := patiently(ctx)
			defer cancel()
			if err := s.Ledger.Answer(ctx, call, err != nil); err != nil {
				return nil, err
			}
			return res, err
		}
	}
}
