package service

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/auth"
	"braid/internal/ledger"
	"braid/internal/piece"
)

// unaimed are the changes that apply to whatever they find. The rest name the attempt, load or version that they are for.
var unaimed = []string{
	api.BraidSetUserProcedure, api.BraidRevokeUserProcedure, api.BraidCapPriorityProcedure, api.BraidGiveNameProcedure,
	api.BraidDeclareProcedure, api.BraidRetainProcedure, api.BraidSealProcedure, api.BraidForgoProcedure, api.BraidRevertProcedure,
	api.BraidAttachProcedure, api.BraidDetachProcedure, api.BraidKeepProcedure, api.BraidDeclareLostProcedure, api.BraidDrainProcedure,
}

// fenceLateCopies makes sure that no copy of such a request changes anything once it, or a later one about the same subject, has been answered.
func (s *Service) fenceLateCopies() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
			call := callOf(ctx, req)
			drop, _ := req.Any().(*api.DropRequest)
			switch {
			case call.ID == "" || onlyAsks(req):
				return next(ctx, req)
			case drop.GetTable() != "": // it is aimed itself, but it takes back seals and settings
				res, err = next(ctx, req)
			case slices.Contains(unaimed, req.Spec().Procedure):
				if err = s.admit(ctx, call); err == nil {
					res, err = next(call.Within(ctx), req)
				}
			default:
				return next(ctx, req)
			}
			if overtaken, is := errors.AsType[ledger.OvertakenError](err); is {
				again := connect.NewError(connect.CodeUnavailable, overtaken)
				again.Meta().Set(api.SinceHeader, strconv.FormatInt(overtaken.Revision, 10))
				return nil, again
			}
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

func (s *Service) admit(ctx context.Context, call ledger.Call) error {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return s.Ledger.Admit(ctx, call)
}

// onlyAsks is for the procedures that can also be used to read, as that of the policy is with an empty request.
func onlyAsks(req connect.AnyRequest) bool {
	drain, _ := req.Any().(*api.DrainRequest)
	return drain.GetWatch() || proto.Size(req.Any().(proto.Message)) == 0
}

func callOf(ctx context.Context, req connect.AnyRequest) ledger.Call {
	call := ledger.Call{User: auth.From(ctx).Name, ID: req.Header().Get(api.CallHeader)}
	call.Since, _ = strconv.ParseInt(req.Header().Get(api.SinceHeader), 10, 64) // 0 knows of nothing
	if about, ok := req.Any().(interface{ GetTable() string }); ok {
		call.Table = about.GetTable()
	}
	if about, ok := req.Any().(interface{ GetSite() string }); ok && call.Table != "" {
		call.Site = piece.Site(about.GetSite())
	}
	return call
}
