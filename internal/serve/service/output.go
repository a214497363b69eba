package service

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/crash"
	"braid/internal/base/ctxtime"
	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/store"
)

const (
	cachedManifests = 16 // one for each download under way
	// Sites that a manifest does not name hold a part only after a repair.
	repairedDelay = time.Second
)

// GetOutput lists the parts of a job's output, or of the output of a name.
func (s *Service) GetOutput(ctx context.Context, req *api.OutputRequest) (*api.Output, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	from := s.Ledger
	if req.Unconfirmed {
		from = from.Local()
	}
	var j ledger.Job
	var err error
	if req.JustRun && isJobID(req.Job) {
		j, err = findOutput(ctx, from.Local(), req.Job, false)
	}
	if j.State != ledger.Finished {
		j, err = findOutput(ctx, from, req.Job, req.LastFinished)
	}
	if req.Unconfirmed {
		j.Unsettled = false
	} else if err == nil {
		j, err = s.Ledger.Settled(ctx, j)
	}
	var snapshot *ledger.TableSnapshot
	if err == nil && !isJobID(req.Job) {
		snapshot, err = snapshotOf(ctx, from, j)
	}
	if err != nil {
		return nil, err
	} else if snapshot != nil {
		return outputOfTable(ctx, s, from, tableSource(j, snapshot), req)
	} else if req.JobOnly && j.Output.Dropped == "" {
		return &api.Output{Job: jobOf(j), Unconfirmed: req.Unconfirmed}, nil
	}
	manifest, err := s.Ledger.Manifest(ctx, j)
	job := jobOf(j)
	if err == nil && !req.Unconfirmed {
		s.remarkOnInput(ctx, j, job)
		if !isJobID(req.Job) && j.Creates == nil && job.ReplacedInput == "" {
			s.remarkOnDefinitions(ctx, j, job)
		}
		if !req.JustRun {
			newStaleness(s).remark(ctx, j, job)
		}
	}
	return &api.Output{Job: job, Columns: each(manifest.Columns, columnOf), Parts: each(manifest.Parts, partOf), Unconfirmed: req.Unconfirmed}, err
}

// findOutput reads a finished job by its id or its name. A name means its newest
// job, so that last night's rows are never taken for tonight's, unless the caller
// asks for the last that finished.
func findOutput(ctx context.Context, from *ledger.Ledger, ref string, lastFinished bool) (ledger.Job, error) {
	if isJobID(ref) {
		j, err := from.JobToRead(ctx, tabledb.JobID(ref))
		if err == nil && j.State != ledger.Finished {
			err = noOutput("%s", whyUnfinished(j))
		}
		return j, err
	}
	tableOnly, err := trespasses(ctx, from, ref)
	if err != nil {
		return ledger.Job{}, err
	}
	if j, isTable, err := findTable(ctx, from, ref, tableOnly); isTable || err != nil {
		return j, err
	} else if tableOnly {
		return j, noOutput("there is no table %s, and the job of that name is another user's than the table would be; give the job's id", ref)
	}
	if lastFinished {
		if j, err := from.Output(ctx, ref); !errors.Is(err, core.ErrNotFound) {
			return j, err
		}
	}
	newest, found, err := newestNamed(ctx, from, ref, anyJob)
	if err != nil {
		return ledger.Job{}, err
	} else if !found {
		return ledger.Job{}, fmt.Errorf("job %q: %w; `braid jobs` lists them", ref, core.ErrNotFound)
	}
	if newest.State == ledger.Finished {
		return newest, nil
	}
	why := whyUnfinished(newest)
	older, found, err := newestNamed(ctx, from, ref, func(j ledger.Job) bool { return j.Life(j.Attempt) == ledger.Kept })
	if err != nil {
		return newest, err
	} else if found {
		return newest, noOutput("the name %s means its newest job, and %s\nan older output, of %s, is still kept: give its id, %s, or pass --last-finished to `braid get`",
			ref, why, older.Ended.Format(time.DateTime+" MST"), older.ID)
	}
	return newest, noOutput("%s", why)
}

// findTable reads the job whose output is the created table of a name, such as t or schema.t.
// Unless the name can mean only the table, it refuses one that a job has too.
func findTable(ctx context.Context, from *ledger.Ledger, ref string, tableOnly bool) (_ ledger.Job, isTable bool, err error) {
	schema, name, qualified := strings.Cut(ref, ".")
	if !qualified {
		schema, name = ddl.Public, ref
	}
	found, err := from.Definitions().Find(ctx, ddl.KeyOf(ddl.Table, schema, name))
	if err != nil || !found[0].Exists() || name == "" {
		return ledger.Job{}, false, err
	}
	switch other, taken, err := newestNamed(ctx, from, ref, mayHaveOutput); {
	case err != nil:
		return ledger.Job{}, false, err
	case taken && !tableOnly:
		return ledger.Job{}, false, noOutput("%s is both a %s and job %s; give the job's id, or use `braid sql`", ref, found[0].Kind, other.ID)
	case found[0].Kind == ddl.View:
		return ledger.Job{}, false, noOutput("%s is a view, which keeps no rows; read it with `braid sql`", ref)
	}
	j, err := from.JobToRead(ctx, found[0].Job)
	return j, true, err
}

func whyUnfinished(j ledger.Job) string {
	if !j.State.Ended() {
		return fmt.Sprintf("job %s is still %s; see `braid wait %[1]s`", j.ID, j.State)
	}
	return fmt.Sprintf("job %s has no output, since it is %s; see `braid status %[1]s`", j.ID, j.State)
}

func noOutput(format string, args ...any) error {
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(format, args...))
}

type chunker struct {
	stream *connect.ServerStream[api.Chunk]
}

func (c chunker) Write(p []byte) (int, error) {
	defer crash.PartHalfRead.Reach()
	return len(p), c.stream.Send(&api.Chunk{Data: p})
}

// ReadPart sends a part from whichever holders answer. The client checks its hash.
func (s *Service) ReadPart(ctx context.Context, req *api.ReadPartRequest, stream *connect.ServerStream[api.Chunk]) error {
	id := tabledb.JobID(req.Job)
	manifest, err := cachedManifest(ctx, s, id)
	if err != nil {
		return err
	}
	if req.Index < 0 || int(req.Index) >= len(manifest.Parts) || req.Offset < 0 || req.Offset > manifest.Parts[req.Index].Size {
		return invalid("job %s has no part %d with a byte %d", id, req.Index, req.Offset)
	}
	if err := checkResidency(ctx, s, id); err != nil {
		return err
	}
	s.auditOutput(ctx, id)
	part, offset := manifest.Parts[req.Index], req.Offset
	why := fmt.Errorf("no live node holds it; it was stored at %v", part.Sites)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for node := range s.holders(ctx, part) {
		n, err := s.copyFrom(ctx, node, part.File, offset, chunker{stream})
		if offset += n; offset == part.Size || ctx.Err() != nil {
			return err
		}
		why = fmt.Errorf("from %s: %w", node, err)
	}
	if _, err := s.readManifest(ctx, id); errors.Is(err, core.ErrNotFound) {
		return err // it was dropped meanwhile
	}
	return connect.NewError(connect.CodeUnavailable, why)
}

func cachedManifest(ctx context.Context, s *Service, id tabledb.JobID) (piece.Manifest, error) {
	if manifest, ok := s.manifests.Get(id); ok {
		return manifest, nil
	}
	return s.readManifest(ctx, id)
}

func (s *Service) readManifest(ctx context.Context, id tabledb.JobID) (piece.Manifest, error) {
	if !isJobID(string(id)) { // as a slice's is not
		return piece.Manifest{}, fmt.Errorf("job %q: %w", id, core.ErrNotFound)
	}
	ctx, cancel := patiently(ctx)
	defer cancel()
	j, err := s.Ledger.Local().Job(ctx, id)
	if err == nil && j.State != ledger.Finished {
		j, err = s.Ledger.Job(ctx, id)
	}
	if err != nil {
		return piece.Manifest{}, err
	}
	manifest, err := s.Ledger.Manifest(ctx, j)
	if err == nil {
		manifest.Detail = nil
		s.manifests.Add(id, manifest)
	}
	return manifest, err
}

// holders yields the nodes that hold a part. All its sites are asked at once,
// so the nearest comes first and a dead one costs nothing.
func (s *Service) holders(ctx context.Context, part piece.Part) <-chan piece.Node {
	found := make(chan piece.Node)
	var asking sync.WaitGroup
	for _, site := range s.Mesh.Sites() {
		asking.Go(func() {
			if !slices.Contains(part.Sites, site) && !ctxtime.Sleep(ctx, repairedDelay) {
				return
			}
			nodes, _ := s.locate(ctx, site, part.Hash) // the other sites may do
			for _, i := range rand.Perm(len(nodes)) {
				select {
				case found <- nodes[i]:
				case <-ctx.Done():
				}
			}
		})
	}
	go func() {
		asking.Wait()
		close(found)
	}()
	return found
}

func (s *Service) locate(ctx context.Context, site piece.Site, file piece.Hash) ([]piece.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	nodes, err := s.Locate(ctx, s.Mesh, site, []piece.Hash{file})
	return slices.Concat(nodes...), err
}

func (s *Service) copyFrom(ctx context.Context, node piece.Node, file piece.File, offset int64, to io.Writer) (int64, error) {
	ctx, cancel := s.Mesh.WhileAlive(ctx, node)
	defer cancel()
	from, err := store.Read(ctx, s.Mesh, node, file, offset)
	if err != nil {
		return 0, err
	}
	defer from.Close()
	return io.CopyBuffer(to, from, make([]byte, api.ChunkSize))
}
