package lake

// This file has a log decoded in one of the kernel's child processes. A few kilobytes of JSON or Avro can ask a decoder for
// gigabytes, and Go cannot bound the memory of a goroutine. The child has no keys: it asks the node for each file, over a pair of
// named pipes, and sends the snapshot's files back in batches.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/source/origin"
)

const (
	// mostCPU is several times what the most files that a listing allows would take.
	mostCPU = time.Hour
	// batchWeight keeps a batch small in the node, and the calls few.
	batchWeight = 1 << 20
	// mostWords cuts an error or a table's ID, which may quote the log.
	mostWords = 4000
)

// An errand is what the child is started with.
type errand struct {
	Format        origin.Format
	Location, Dir string
	TrustNewest   bool
	WriterZone    string
}

// A failure is an error on its way to the other process. It is zero if there is none.
type failure struct {
	Text             string
	Refused, Damaged bool
}

func failureOf(err error) failure {
	if err == nil {
		return failure{}
	}
	return failure{fmt.Sprintf("%.*s", mostWords, err), errors.Is(err, origin.ErrRefused), errors.Is(err, ErrDamaged)}
}

func (f failure) Error() string { return f.Text }

func (f failure) Is(target error) bool {
	return f.Refused && target == origin.ErrRefused || f.Damaged && target == ErrDamaged
}

func (f failure) orNil() error {
	if f.Text == "" {
		return nil
	}
	return f
}

type verb int

const (
	askEntries verb = iota
	askStat
	askLoadTable
	askCopy
	askTranscribe
	tellSnapshot // its answer waits until the node knows whether it wants the files
	tellFiles    // its answer says which of them are known
	tellStats    // of the others
)

// These two are unnamed types, since net/rpc takes none that is unexported.
type (
	question = struct {
		Verb     verb
		Name, To string
		After    string
		Most     int64
		Copied   piece.File
		Columns  []string
		Snapshot *Snapshot
		Files    []File
		Stats    [][]piece.Stats
	}
	answer = struct {
		Failure     failure
		Entries     []origin.Entry
		File        origin.File
		Metadata    []byte
		Copied      piece.File
		Transcribed piece.Hash
		WantsFiles  bool
		Known       []bool
	}
)

// pipes is one process's end of the two.
type pipes struct{ in, out *os.File }

const questionPipe, answerPipe = "questions", "answers"

// openPipes opens each both ways, so that it need not wait for the other process.
func openPipes(dir, in, out string) (p pipes, err error) {
	if p.in, err = os.OpenFile(filepath.Join(dir, in), os.O_RDWR, 0); err != nil {
		return p, err
	}
	if p.out, err = os.OpenFile(filepath.Join(dir, out), os.O_RDWR, 0); err != nil {
		p.in.Close()
	}
	return p, err
}

func (p pipes) Read(data []byte) (int, error)  { return p.in.Read(data) }
func (p pipes) Write(data []byte) (int, error) { return p.out.Write(data) }
func (p pipes) Close() error                   { return errors.Join(p.in.Close(), p.out.Close()) }

var decodeLog = kernel.Define("decode a table's log", func(_ *kernel.Database, e errand) (failure, error) {
	conn, err := openPipes(e.Dir, answerPipe, questionPipe)
	if err != nil {
		return failureOf(err), nil
	}
	node := nodeClient{rpc.NewClient(conn)}
	defer node.Close()
	return failureOf(node.run(context.Background(), e)), nil // the node ends the process, if it loses interest
})

// A nodeClient is the outside, as the child sees it.
type nodeClient struct{ *rpc.Client }

func (n nodeClient) run(ctx context.Context, e errand) error {
	s, err := decoder{n, e.Dir, e.TrustNewest, e.WriterZone}.open(ctx, e.Format, e.Location)
	if err != nil {
		return err
	}
	s.Table = fmt.Sprintf("%.*s", mostWords, s.Table)
	s.Schema.Table = s.Table
	if a, err := n.ask(question{Verb: tellSnapshot, Snapshot: s}); err != nil || !a.WantsFiles {
		return err
	}
	var batch []File
	weight, forStats := 0, surplusAllowance()
	if err := s.Files(ctx, func(f File) (err error) {
		f.Schema = nil // it is the snapshot's
		if batch, weight = append(batch, f), weight+f.weight(); weight >= batchWeight {
			err = n.tell(batch, forStats)
			batch, weight = nil, 0
		}
		return err
	}); err != nil {
		return err
	}
	return n.tell(batch, forStats)
}

// tell leaves out statistics beyond the allowance. Those files are only never skipped.
func (n nodeClient) tell(files []File, forStats *allowance) error {
	a, err := n.ask(question{Verb: tellFiles, Files: files})
	if err != nil {
		return err
	}
	stats := make([][]piece.Stats, len(files))
	for i, f := range files {
		if !a.Known[i] {
			stats[i] = f.Stats()
		}
		if weight := weightOf(stats[i]); forStats.spend(f.Name, weight-usualFile) != nil {
			stats[i] = nil
			forStats.spent.Add(-int64(weight))
		}
	}
	_, err = n.ask(question{Verb: tellStats, Stats: stats})
	return err
}

func (n nodeClient) ask(q question) (a answer, err error) {
	err = n.Call("node.Answer", q, &a)
	return a, cmp.Or(err, a.Failure.orNil())
}

func (n nodeClient) Entries(_ context.Context, folder, after string) ([]origin.Entry, error) {
	a, err := n.ask(question{Verb: askEntries, Name: folder, After: after})
	return a.Entries, err
}

func (n nodeClient) Stat(_ context.Context, name string) (origin.File, error) {
	a, err := n.ask(question{Verb: askStat, Name: name})
	return a.File, err
}

func (n nodeClient) LoadTable(_ context.Context, location string) ([]byte, error) {
	a, err := n.ask(question{Verb: askLoadTable, Name: location})
	return a.Metadata, err
}

func (n nodeClient) Copy(_ context.Context, name, to string, most int64) (piece.File, error) {
	a, err := n.ask(question{Verb: askCopy, Name: name, To: to, Most: most})
	return a.Copied, err
}

func (n nodeClient) Transcribe(_ context.Context, from string, file piece.File, to string, columns []string) (piece.Hash, error) {
	a, err := n.ask(question{Verb: askTranscribe, Name: from, Copied: file, To: to, Columns: columns})
	return a.Transcribed, err
}

// nodeFiles is the outside, as the node has it.
type nodeFiles struct {
	*origin.Places
	*kernel.Pool
}

var errEnough = errors.New("no more bytes are wanted")

func (n nodeFiles) Copy(ctx context.Context, name, to string, most int64) (copied piece.File, err error) {
	file, err := os.Create(to)
	if err != nil {
		return copied, err
	}
	sum := sha256.New()
	err = n.Places.Read(ctx, name, writerFunc(func(data []byte) (int, error) {
		written, err := io.MultiWriter(file, sum).Write(data[:min(int64(len(data)), most-copied.Size)])
		if copied.Size += int64(written); err == nil && copied.Size == most {
			err = errEnough
		}
		return written, err
	}))
	if copied.Size == most {
		err = nil
	}
	copied.Hash = piece.Hash(sum.Sum(nil))
	return copied, errors.Join(err, file.Close())
}

// A reading is the node's end of one errand.
type reading struct {
	ctx  context.Context
	node nodeFiles

	opened     chan *Snapshot
	wantsFiles chan bool
	batches    chan question
	known      chan []bool
	lastCopied atomic.Value // a file's name, for the error if the child dies

	ended chan struct{}
	err   error // once it has ended
}

// Open reads which snapshot is the present one.
func (r Reader) Open(ctx context.Context, format origin.Format, location string) (*Snapshot, error) {
	s, err := r.open(ctx, format, location)
	if err != nil || s.WritesIceberg {
		return s, err
	}
	if err := r.Places.RefuseOtherLog(ctx, location, format); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (r Reader) open(ctx context.Context, format origin.Format, location string) (*Snapshot, error) {
	ctx, cancel := context.WithCancel(ctx)
	g := &reading{
		ctx: ctx, node: nodeFiles{r.Places, r.Pool},
		opened: make(chan *Snapshot), wantsFiles: make(chan bool, 1), batches: make(chan question), known: make(chan []bool, 1),
		ended: make(chan struct{}),
	}
	go func() {
		defer close(g.ended)
		g.err = g.run(errand{format, location, r.Dir, r.TrustNewest, r.WriterZone}, cancel)
	}()
	select {
	case <-g.ended:
		return nil, g.err
	case s := <-g.opened:
		s.Files = func(ctx context.Context, each func(File) error) error {
			defer cancel()
			return g.files(ctx, s, each)
		}
		s.Close = func() {
			close(g.wantsFiles)
			<-g.ended
		}
		return s, nil
	}
}

// run answers the child until that has ended. Cancel then stops the answers that are under way.
func (g *reading) run(e errand, cancel func()) error {
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	server := rpc.NewServer()
	if err := errors.Join(server.RegisterName("node", g), syscall.Mkfifo(filepath.Join(e.Dir, questionPipe), 0o600), syscall.Mkfifo(filepath.Join(e.Dir, answerPipe), 0o600)); err != nil {
		return fmt.Errorf("prepare to read the log of %s: %w", e.Location, err)
	}
	conn, err := openPipes(e.Dir, questionPipe, answerPipe)
	if err != nil {
		return err
	}
	defer conn.Close()
	serving.Go(func() { server.ServeConn(conn) })
	failed, err := decodeLog.Run(g.ctx, g.node.Pool, e, mostCPU)
	if broke, ok := errors.AsType[*kernel.Breakdown](err); ok {
		return fmt.Errorf("%s %w: the reader of its log %s, at or near %v; restore the log if it is damaged, or else make a checkpoint or rewrite the manifests",
			e.Location, origin.ErrRefused, broke.How, cmp.Or(g.lastCopied.Load(), "its start"))
	}
	return cmp.Or(err, failed.orNil())
}

// Answer is exported for net/rpc, which calls it for several questions at once.
func (g *reading) Answer(q question, a *answer) error {
	var err error
	switch q.Verb {
	case askEntries:
		a.Entries, err = g.node.Entries(g.ctx, q.Name, q.After)
	case askStat:
		a.File, err = g.node.Stat(g.ctx, q.Name)
	case askLoadTable:
		a.Metadata, err = g.node.LoadTable(g.ctx, q.Name)
	case askCopy:
		g.lastCopied.Store(q.Name)
		a.Copied, err = g.node.Copy(g.ctx, q.Name, q.To, q.Most)
	case askTranscribe:
		a.Transcribed, err = g.node.Transcribe(g.ctx, q.Name, q.Copied, q.To, q.Columns)
	case tellSnapshot:
		if err = send(g.ctx, g.opened, q.Snapshot); err == nil {
			a.WantsFiles, err = receive(g.ctx, g.wantsFiles)
		}
	case tellFiles:
		if err = send(g.ctx, g.batches, q); err == nil {
			a.Known, err = receive(g.ctx, g.known)
		}
	case tellStats:
		err = send(g.ctx, g.batches, q)
	}
	a.Failure = failureOf(err)
	return nil
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func receive[T any](ctx context.Context, from <-chan T) (value T, err error) {
	select {
	case value = <-from:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

func (g *reading) files(ctx context.Context, s *Snapshot, each func(File) error) error {
	var files []File
	for g.wantsFiles <- true; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-g.ended:
			return g.err
		case q := <-g.batches:
			if q.Verb == tellFiles {
				files = q.Files
				g.known <- s.adopt(files)
				continue
			}
			for i, f := range files {
				f.stats = q.Stats[i]
				if err := each(f); err != nil {
					return err
				}
			}
		}
	}
}

// adopt gives the child's files their schema, and says which are known.
func (s *Snapshot) adopt(files []File) []bool {
	known := make([]bool, len(files))
	for i := range files {
		files[i].Schema = s.Schema
		known[i] = s.IsKnown != nil && s.IsKnown(files[i])
	}
	return known
}
