package service

// This file refuses braid's own clients if they are of another version than the node.
//
// Much of the work is theirs: a loader converts files and reports its failures, and a reader puts an output together. Protocol
// Buffers drop the fields that one side does not know, so two versions would seem to agree, and give wrong answers.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/serve/auth"
)

// versionCheck applies to every procedure but those with which an operator looks at a cluster, and backs it up, during an upgrade.
type versionCheck struct{ service *Service }

// mismatch gives nil for a caller that is no client of braid's, such as curl. Those name no version, and take the protocol as it is.
// Braid's clients from before there was a header are known by their library.
func (v versionCheck) mismatch(procedure string, header http.Header) error {
	theirs := header.Get(api.VersionHeader)
	switch {
	case theirs == api.Version, procedures[procedure].role == auth.Monitor, procedure == api.BraidBackupProcedure:
		return nil
	case theirs != "":
		theirs = fmt.Sprintf("wire version %.16q", theirs)
	case strings.Contains(header.Get("User-Agent"), "connect-go/"):
		theirs = "a version that it did not name (none before wire version 14 does)"
	default:
		return nil
	}
	return fmt.Errorf("version mismatch: this client runs %s, and %s runs wire version %s: install the nodes' release of braid here (see docs/upgrading.md)",
		theirs, v.service.Mesh.Self(), api.Version)
}

func (v versionCheck) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		err := v.mismatch(req.Spec().Procedure, req.Header())
		if err == nil || onlyHoldsJobs(req.Any()) {
			return next(ctx, req)
		}
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.Join(err, v.holdJobs(ctx, req.Any())))
	}
}

// onlyHoldsJobs lets a loader of any version say which partitions it has files for, so that its refusal holds just the jobs that read those.
// It cannot report success. Without a command it may only ask for an id, and a request with other fields than that is not understood.
func onlyHoldsJobs(request any) bool {
	notice, is := request.(*api.AnnounceLoadRequest)
	return is && notice.Stage != api.LoadStage_LOADED && (notice.Command.GetId() != "" || len(notice.ProtoReflect().GetUnknown()) == 0)
}

// holdJobs records a failure for a loader whose announcement is not understood, and which may so have files for any partition. It says what came of that.
func (v versionCheck) holdJobs(ctx context.Context, request any) error {
	notice, is := request.(*api.AnnounceLoadRequest)
	if !is || notice.Command.GetId() != "" {
		return nil
	}
	failure := &api.AnnounceLoadRequest{Table: notice.Table, Site: notice.Site}
	open, err := v.service.AnnounceLoad(ctx, failure)
	if err == nil {
		failure.Command, failure.Stage, failure.Found = &api.LoadCommand{Id: open.Id}, api.LoadStage_GAVE_UP, []*api.FoundPartition{{}}
		_, err = v.service.AnnounceLoad(ctx, failure)
	}
	if err != nil {
		return fmt.Errorf("this failure may hold no job: %v", err)
	}
	return fmt.Errorf("jobs on table %s now wait: repeat the load with that release, and then run `braid forgo %[1]s`", notice.Table)
}

func (v versionCheck) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		if err := v.mismatch(conn.Spec().Procedure, conn.RequestHeader()); err != nil {
			return connect.NewError(connect.CodeFailedPrecondition, err)
		}
		return next(ctx, conn)
	}
}

func (versionCheck) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
