package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/base/fair"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/mesh"
	"braid/internal/serve/auth"
)

const readFilesMethod = "service.ReadFiles"

// Readers lists the nodes that take tasks. It answers for them all, since a site's nodes should be configured alike.
func (s *Service) Readers(_ context.Context, req *api.ReadersRequest) (*api.ReadersResponse, error) {
	res := &api.ReadersResponse{Folders: s.Places.Folders(), SlotsEach: int32(s.reader.Slots())}
	for _, member := range s.Mesh.Roster() {
		if (member.Alive || member.Node == s.Mesh.Self()) && !member.Draining {
			res.Nodes = append(res.Nodes, string(member.Node))
		}
	}
	return res, s.checkSite(req.Site)
}

// A relayedRead is a ReadFilesRequest on its way to the node that it names.
type relayedRead struct {
	User    string
	Request []byte
}

// ReadFiles passes the request on, so that a loader needs to reach only the nodes in its profile. That
// node's failure is an answer and not an error, since the loader would otherwise ask for the same node again.
func (s *Service) ReadFiles(ctx context.Context, req *api.ReadFilesRequest) (*api.ReadFilesResponse, error) {
	node := piece.Node(req.Node)
	if err := checkRead(req); err != nil {
		return nil, err
	}
	if req.Conversion != nil {
		if err := s.checkOpen(ctx, req.Conversion.Load); err != nil {
			return nil, err
		}
	}
	if !slices.Contains(s.Mesh.Live(), node) {
		return &api.ReadFilesResponse{Trouble: "it is not up"}, nil
	}
	request, err := proto.Marshal(req)
	if err != nil {
		return nil, err
	}
	asking, cancel := s.Mesh.WhileAlive(ctx, node)
	defer cancel()
	answer, err := mesh.Call[relayedRead, []byte](asking, s.Mesh, node, readFilesMethod, &relayedRead{auth.From(ctx).Name, request})
	if err != nil {
		return &api.ReadFilesResponse{Trouble: legible("it did not answer: " + err.Error())}, ctx.Err()
	}
	res := new(api.ReadFilesResponse)
	return res, proto.Unmarshal(*answer, res)
}

func checkRead(req *api.ReadFilesRequest) error {
	if len(req.Files) == 0 || len(req.Files) > kernel.FilesAtOnce {
		return invalid("a node reads from 1 to %d files at a time", kernel.FilesAtOnce)
	}
	if err := req.Text.Options().Check(); err != nil {
		return invalid("%v", err)
	}
	return cmp.Or(each(req.Files, func(f *api.SharedFile) error { return checkPartition(f.Partition) })...)
}

func (s *Service) readFilesHere(ctx context.Context, relayed *relayedRead) (*[]byte, error) {
	if caller := mesh.Caller(ctx); caller.Site() != s.site {
		return nil, fmt.Errorf("%s may have files read only inside its own site", caller)
	}
	ctx, req := fair.For(ctx, relayed.User, 0), new(api.ReadFilesRequest)
	if err := cmp.Or(proto.Unmarshal(relayed.Request, req), checkRead(req)); err != nil {
		return nil, err
	}
	// The types go into SQL that reaches every file of this node.
	_, err := s.parseColumns(ctx, req.Conversion.GetColumns())
	var res *api.ReadFilesResponse
	if err == nil {
		res, err = s.reader.Read(ctx, req)
	}
	if err != nil {
		res = &api.ReadFilesResponse{Trouble: legible(err.Error())}
	}
	answer, err := proto.Marshal(res)
	return &answer, err
}
