package pgwire

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"braid/api"
	"braid/internal/kernel/lane"
	"braid/internal/pgwire/value"
	"braid/internal/piece"
)

// rows is a result that a client takes as it pleases: all at once, or a few at a time over minutes.
type rows struct {
	columns []value.Column
	block   *lane.Block
	taken   int // of the block
	// more gives the next block, or nil at the end. After an error it can be called again.
	more    func(context.Context) (*lane.Block, error)
	release func()
	closed  bool
}

func heldRows(columns []value.Column, block *lane.Block) *rows {
	return &rows{columns: columns, block: block, release: func() {}, more: func(context.Context) (*lane.Block, error) { return nil, nil }}
}

// textRows is a result of one column.
func textRows(name string, values ...string) *rows {
	block := lane.NewBlock([]lane.Kind{lane.Flag, lane.Bytes})
	block.Rows = len(values)
	for _, text := range values {
		block.Lanes[1].Add([]byte(text))
	}
	return heldRows(value.Columns([]piece.Column{{Name: name, Type: "VARCHAR"}}), block)
}

// take passes on at most so many rows, and says how many there were. A client throws away the rows
// of a statement that then fails, so such a failure closes the result, which would otherwise skip them.
func (r *rows) take(ctx context.Context, most int64, each func(b *lane.Block, row int) error) (count int64, err error) {
	if r.closed {
		return 0, errorf(noCursor, "the cursor has been closed, or has lost rows to an error; declare it again")
	}
	defer func() {
		if err != nil && count > 0 {
			r.close()
		}
	}()
	for count < most {
		if r.block == nil || r.taken == r.block.Rows {
			if err := ctx.Err(); err != nil {
				return count, err
			}
			if r.block, err = r.more(ctx); r.block == nil {
				return count, err
			}
			r.taken = 0
			continue
		}
		if err := each(r.block, r.taken); err != nil {
			return count, err
		}
		r.taken++
		count++
	}
	return count, nil
}

func (r *rows) close() {
	if !r.closed {
		r.closed, r.block = true, nil
		r.release()
	}
}

// partsAhead is how many parts are fetched while one is sent. More would fill a far link
// better, but each lies on this node's disk for as long as a cursor stays open.
const partsAhead = 3

// A download turns a job's parts into blocks. Each part is fetched, and rewritten as a file of lanes by
// the kernel, so a slow or idle client holds some disk but never one of the kernel's processes.
type download struct {
	*session
	out     *api.Output
	columns []piece.Column // as the encoder needs them
	life    context.Context
	workers sync.WaitGroup

	dir     string
	begun   int        // parts
	queue   []*spooled // begun, and not yet sent whole
	reader  lane.Reader
	discard func()
}

type spooled struct {
	ready chan struct{}
	path  string
	file  *lane.File // whose blocks are removed as they are read
	err   error
}

// outputRows takes over an output, and drops it when the rows are closed or have all been taken.
func (s *session) outputRows(ctx context.Context, out *api.Output) *rows {
	columns := value.Columns(api.Columns(out.Columns))
	life, stop := context.WithCancel(context.WithoutCancel(ctx)) // a cursor outlives its statement
	d := &download{session: s, out: out, columns: value.ReadAs(columns), life: life}
	d.discard = sync.OnceFunc(func() {
		stop()
		d.workers.Wait()
		_ = os.RemoveAll(d.dir) // the node empties the folder when it starts
		go s.client.Discard(out.Job)
	})
	return &rows{columns: columns, more: d.next, release: d.discard}
}

func (d *download) next(ctx context.Context) (*lane.Block, error) {
	for {
		if err := d.fetchAhead(); err != nil {
			return nil, err
		}
		if len(d.queue) == 0 {
			d.discard()
			return nil, nil
		}
		part := d.queue[0]
		select {
		case <-part.ready:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if part.err != nil {
			return nil, part.err // and again at each call, so no row is ever skipped
		}
		if blocks := part.file.Blocks; len(blocks) > 0 {
			block, err := d.reader.Read(blocks[0])
			if err != nil {
				return nil, err
			}
			part.file.Blocks = blocks[1:]
			return block, nil
		}
		_ = os.Remove(part.path) // or else it goes with the folder
		d.queue = d.queue[1:]
	}
}

func (d *download) fetchAhead() (err error) {
	if d.dir == "" {
		if err := os.MkdirAll(d.Dir, 0o700); err != nil {
			return err
		}
		if d.dir, err = os.MkdirTemp(d.Dir, "postgres-"); err != nil {
			return err
		}
	}
	for ; d.begun < len(d.out.Parts) && len(d.queue) <= partsAhead; d.begun++ {
		if d.out.Parts[d.begun].Rows == 0 {
			continue
		}
		index, part := d.begun, &spooled{ready: make(chan struct{}), path: filepath.Join(d.dir, fmt.Sprint(d.begun))}
		d.queue = append(d.queue, part)
		d.workers.Go(func() {
			defer close(part.ready)
			parquet := part.path + ".parquet"
			if part.err = d.client.SavePart(d.life, d.out, index, parquet); part.err == nil {
				saved := d.out.Parts[index].File // SavePart has found that to be its SHA-256
				part.file, part.err = d.pool.Spool(d.life, parquet, piece.File{Hash: piece.Hash(saved.Hash), Size: saved.Size}, api.Columns(d.out.Columns), d.columns, part.path)
				part.err = errors.Join(part.err, os.Remove(parquet))
			}
		})
	}
	return nil
}
