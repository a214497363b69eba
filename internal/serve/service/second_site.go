package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
)

// secondSitePatience outlasts a few round trips over a slow link.
const secondSitePatience = 3 * time.Second

// atTwoSites holds back the answer to a change until no one site's loss could take the record of it. That matters
// in a cluster of two sites. The change itself has taken effect by then, so a cancelled job stops and a revoked
// token is refused even while the second site is dark.
//
// A submission is answered all the same, but marked as unconfirmed. Its job must be able to wait for the second site, and a
// caller that goes on to wait for the job reports nothing until that site has the outcome.
func (s *Service) atTwoSites() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			res, err := next(ctx, req)
			switch {
			case s.Mesh.Standing(s.Mesh.Self()) == mesh.Removed && !isOwnRemoval(s, req): // its ledger may be one that a restore has replaced
				return nil, fmt.Errorf("%s: %w", s.Mesh.Self(), mesh.ErrRemoved)
			case errors.Is(err, core.ErrNotFound) && isPartOfDrop(req): // as the repeat of an unconfirmed drop does
				ctx, cancel := patiently(ctx)
				defer cancel()
				if unconfirmed := s.Ledger.AwaitSecondSite(ctx); unconfirmed != nil {
					err = fmt.Errorf("there is nothing to drop; if an earlier try dropped it, %w", unconfirmed)
				}
			case err != nil:
			case confirmsChange(s, req, res.Any()):
				ctx, cancel := patiently(ctx)
				defer cancel()
				err = s.Ledger.AwaitSecondSite(ctx)
			case req.Spec().Procedure == api.BraidSubmitProcedure:
				var patience time.Duration // none for a site that is known to be dark
				if s.reachesAnotherSite() {
					patience = secondSitePatience
				}
				ctx, cancel := context.WithTimeout(ctx, patience)
				defer cancel()
				job := res.Any().(*api.Job)
				job.Unconfirmed = job.State != api.State_FINISHED && s.Ledger.AwaitSecondSite(ctx) != nil // Reported sees to a finished one
			}
			return res, err
		}
	}
}

// isPartOfDrop includes the request by which a client finds the output to drop.
func isPartOfDrop(req connect.AnyRequest) bool {
	find, isFind := req.Any().(*api.OutputRequest)
	return req.Spec().Procedure == api.BraidDropProcedure || isFind && find.JobOnly && !find.Unconfirmed
}

func isOwnRemoval(s *Service, req connect.AnyRequest) bool {
	removal, is := req.Any().(*api.RemoveRequest)
	return is && (removal.Name == string(s.Mesh.Self()) || removal.Name == string(s.site))
}

func confirmsChange(s *Service, req connect.AnyRequest, answer any) bool {
	switch req.Spec().Procedure {
	case api.BraidAttachProcedure: // without a location, it only says how far it has come
		return answer.(*api.AttachResponse).GetLocation() != ""
	case api.BraidRemoveProcedure: // a node that has removed itself can ask no other
		return !isOwnRemoval(s, req)
	case api.BraidAddEnvironmentProcedure, api.BraidRemoveEnvironmentProcedure:
		return true
	case api.BraidDetachProcedure, api.BraidRevertProcedure, api.BraidDropProcedure,
		api.BraidDeclareProcedure, api.BraidRetainProcedure,
		api.BraidCancelProcedure, api.BraidRetryProcedure, api.BraidKeepProcedure, api.BraidRestrictProcedure, api.BraidReleaseProcedure, api.BraidCopyByProcedure,
		api.BraidSetUserProcedure, api.BraidRevokeUserProcedure, api.BraidCapPriorityProcedure, api.BraidGiveNameProcedure:
		return !onlyAsks(req)
	}
	return false
}

func (s *Service) reachesAnotherSite() bool {
	return slices.ContainsFunc(s.Mesh.Sites(), func(site piece.Site) bool { return site != s.site && s.Mesh.Reachable(site) })
}
