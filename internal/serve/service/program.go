package service

import (
	"context"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// maxProgram is room for a small Go program. Every voter stores it, and every task gets it.
const maxProgram = 4 << 20

// programOf checks a submission's program, if it has one, and makes the SQL name
// its input. So the job waits for that table and pins it as any other would.
func (s *Service) programOf(req *api.SubmitRequest, spec *ledger.Spec) (*piece.Program, error) {
	p := req.Program
	switch {
	case p == nil:
		return nil, nil
	case !s.Programs:
		return nil, errNoPrograms
	case req.Sql != "" || p.Table == "":
		return nil, invalid("a program needs a table to read, and no SQL")
	case proto.Size(p) > maxProgram:
		return nil, invalid("the program has %d bytes, and the limit is %d; ask an operator to install it on the nodes", proto.Size(p), maxProgram)
	}
	for name := range p.Files {
		if !filepath.IsLocal(name) || filepath.Base(name) != name || name == "." {
			return nil, invalid("%q is not a plain file name", name)
		}
	}
	spec.SQL = "FROM " + sqltext.Name(p.Table)
	return &piece.Program{Mapper: p.Mapper, Combiner: p.Combiner, Reducer: p.Reducer, Files: p.Files, Patience: max(0, p.Patience.AsDuration())}, nil
}

func (s *Service) storeProgram(ctx context.Context, spec ledger.Spec, program piece.Program) (core.Blob, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute) // the largest, to six voters at 1 Mbps
	defer cancel()
	return s.Ledger.PutProgram(ctx, ledger.IDOf(spec.User, spec.RequestID), program)
}
