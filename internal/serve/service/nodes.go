package service

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
	"braid/internal/serve/membership"
	"braid/internal/serve/survey"
)

// Nodes lists every node, as its site's lead knows it.
func (s *Service) Nodes(ctx context.Context, _ *api.NodesRequest) (*api.NodesResponse, error) {
	nodes, dark := s.Manager.Nodes(ctx)
	return &api.NodesResponse{DarkSites: each(dark, text), Version: s.Mesh.Versions().Own().String(), Nodes: each(nodes, func(n membership.Node) *api.Node {
		node := &api.Node{
			Name: string(n.Node), Address: n.Addr, WideAddress: n.WideAddr, Rack: legible(n.Rack),
			Alive: n.Alive, Draining: n.Standing == mesh.Draining, Duties: n.Duties, Release: legible(n.Release),
		}
		if n.Mismatch != nil {
			node.OtherVersion = n.Mismatch.Theirs.String()
		}
		return node
	})}, nil
}

// Doctor looks at the whole cluster afresh.
func (s *Service) Doctor(ctx context.Context, _ *api.DoctorRequest) (*api.DoctorResponse, error) {
	return &api.DoctorResponse{Findings: each(s.Survey.Examine(ctx).Findings(), func(f survey.Finding) *api.Finding {
		return &api.Finding{Check: f.Check, Level: string(f.Level), Text: legible(f.Text), Advice: f.Advice}
	})}, nil
}

// Invite makes a token with which machines can join.
func (s *Service) Invite(ctx context.Context, req *api.InviteRequest) (*api.Invitation, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	token, err := s.Manager.Invite(ctx, piece.Site(req.Site), req.Valid.AsDuration())
	auth.Audit(ctx, "invite", err, "site", cmp.Or(req.Site, "any"), "valid", req.Valid.AsDuration())
	if err != nil {
		return nil, err
	}
	invitation := &api.Invitation{Token: token.String(), Expires: timestamppb.New(token.Expires)}
	for _, m := range s.Mesh.Roster() {
		if m.Alive && m.WideAddr != "" && (invitation.Address == "" || m.Node == s.Mesh.Self()) {
			invitation.Address = m.WideAddr
		}
	}
	return invitation, nil
}

// Drain starts to empty a node or a site, or stops, and says what is left to do.
func (s *Service) Drain(ctx context.Context, req *api.DrainRequest) (*api.DrainResponse, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	if req.Undo {
		err := s.Manager.Undrain(ctx, membership.Name(req.Name))
		auth.Audit(ctx, "end a drain", err, "name", req.Name)
		return &api.DrainResponse{}, err
	}
	if req.Watch {
		obstacles, err := s.Manager.Obstacles(ctx, membership.Name(req.Name))
		return &api.DrainResponse{Obstacles: obstacles}, err
	}
	first := s.Mesh.Standing(piece.Node(req.Name)) == mesh.Serving
	obstacles, err := s.Manager.Drain(ctx, membership.Name(req.Name), piece.Site(req.Heir))
	if first || req.Heir != "" {
		auth.Audit(ctx, "drain", err, "name", req.Name, "heir", req.Heir)
	}
	return &api.DrainResponse{Obstacles: obstacles}, err
}

// Remove locks a node or a site out for good.
func (s *Service) Remove(ctx context.Context, req *api.RemoveRequest) (*api.Done, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	err := s.Manager.Remove(ctx, membership.Name(req.Name), req.Force)
	if connect.CodeOf(err) != connect.CodeAborted && !errors.Is(err, core.ErrChanged) { // or else it is asked again
		auth.Audit(ctx, "remove", err, "name", req.Name, "force", req.Force)
	}
	return new(api.Done), err
}
