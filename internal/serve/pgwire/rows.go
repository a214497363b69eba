package pgwire

import (
	"context"
	"io"
	"os"
	"sync"

	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/kernel/lane"
	"braid/internal/serve/budget"
	"braid/internal/serve/pgwire/value"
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

// partsAtOnce is how many large parts are fetched while one is sent. More would fill a far link
// better, but each lies on this node's disk for as long as a cursor stays open.
const partsAtOnce, bytesAhead = 3, 48 << 20

// spooling has the kernel rewrite each part as a file of lanes, so a slow or idle client
// holds some disk but never one of the kernel's processes.
func spooling(s *session) client.Streaming[[]kernel.SpooledBlock] {
	spool := func(ctx context.Context, part client.Fetched) ([]kernel.SpooledBlock, error) {
		if part.Rows == 0 {
			return nil, nil
		}
		blocks, err := s.pool.Spool(ctx, part.Path, part.File, part.Columns, value.ReadAs(value.Columns(part.Columns)), part.Path+".lanes")
		if err != nil {
			return nil, err
		}
		return blocks, os.Remove(part.Path)
	}
	return client.Streaming[[]kernel.SpooledBlock]{Client: s.client, Dir: s.Dir, AtOnce: partsAtOnce, BytesAhead: bytesAhead, Convert: spool}
}

// streamedRows takes over a stream. It calls done when the rows are closed or have all been taken.
func streamedRows(s *session, parts *client.Stream[[]kernel.SpooledBlock], done func()) *rows {
	var reader lane.Reader
	var blocks []kernel.SpooledBlock
	hold, room := s.Gate.Budgets.Hold(s.user, budget.Rows), 0
	forget := func() {
		reader, room = lane.Reader{}, 0
		hold.Release()
	}
	release := sync.OnceFunc(func() {
		forget()
		parts.Close()
		done()
	})
	more := func(ctx context.Context) (block *lane.Block, err error) {
		for len(blocks) == 0 {
			if blocks, err = parts.Next(ctx); err == io.EOF {
				release()
				return nil, nil
			} else if err != nil {
				return nil, err
			}
		}
		if size := blocks[0].Size; size > room {
			forget() // or results could wait for each other
			if err := hold.ReserveRows(ctx, size, 1); err != nil {
				return nil, err
			}
			room = size
		}
		hold.Moved()
		if block, err = reader.Read(blocks[0].Extent); err != nil {
			return nil, err
		}
		blocks = blocks[1:]
		return block, nil
	}
	return &rows{columns: value.Columns(parts.Columns), more: more, release: release}
}
