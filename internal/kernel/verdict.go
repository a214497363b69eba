package kernel

import (
	"bytes"
	"fmt"
	"slices"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A verdict has a block for each of its outline's, with one integer a row: bit i asks for extreme i. A delivery has, for
// each of those blocks and each extreme, a block of the values that were asked for. outline.go says why that is enough.

var verdictKinds = []lane.Kind{lane.Int}

// contest does the tasks that send a piece by outline, verdict and delivery.
func (e *engine) contest(t *Task) (Result, error) {
	c, err := e.contestOf(t.Stage)
	switch {
	case err != nil:
		return Result{}, err
	case t.Op == Outline:
		return e.outline(t, c)
	case t.Op == Judge:
		return c.judge(t)
	case t.Op == Deliver:
		return e.deliver(t, c)
	}
	return c.rebuild(t)
}

// A contender goes through one entry's rows.
type contender struct {
	*entry
	gauge         *gauge
	next, row     int         // block, and row of the present one
	block         *lane.Block // with keys; nil at the end
	starts, ends  [][]int64   // by extreme
	judged        []int64     // if it has a verdict already
	verdictReader lane.Reader
	// wanted is its new verdict, so far.
	wanted []int64
}

func (n *contender) key() []byte { return keysOf(n.block).At(n.row) }

func (n *contender) advance() error {
	if n.row++; n.row < n.block.Rows {
		return nil
	}
	if n.next == len(n.rows) {
		n.block = nil
		return nil
	}
	b, err := n.gauge.read(n.entry, n.rows[n.next])
	if err != nil {
		return err
	}
	n.gauge.outline.addKeys(n.block, b)
	n.starts, n.ends = n.starts[:0], n.ends[:0]
	for i := range n.gauge.extremes {
		starts, ends := n.gauge.ranges(b, i)
		n.starts, n.ends = append(n.starts, starts), append(n.ends, ends)
	}
	if n.verdict != nil {
		if b, err = readAs(&n.verdictReader, n.verdict[n.next], verdictKinds); err != nil {
			return err
		}
		n.judged = b.Lanes[0].Ints
	}
	n.next, n.row = n.next+1, 0
	return nil
}

// reached is a point that some value of the present key is known to reach. If a verdict
// has passed over this row's value, then another is beyond its whole range.
func (n *contender) reached(extreme int) int64 {
	if n.verdict != nil && n.judged[n.row]>>extreme&1 == 0 {
		return n.ends[extreme][n.row]
	}
	return n.starts[extreme][n.row]
}

func (c *contest) judge(t *Task) (Result, error) {
	entries, err := c.open(t.Inputs)
	if err != nil {
		return Result{}, err
	}
	if t.Verdicts > len(entries) || slices.ContainsFunc(entries[:t.Verdicts], func(n *entry) bool { return !n.isOutline() }) {
		return Result{}, errorf(Input, "the first %d files to judge are not all outlines", t.Verdicts)
	}
	all := make([]*contender, len(entries))
	for i, n := range entries {
		all[i] = &contender{entry: n, gauge: c.newGauge(entries, nil), block: c.outline.newKeyedBlock()}
		if err := all[i].advance(); err != nil {
			return Result{}, err
		}
	}
	if err := c.compare(slices.Clone(all)); err != nil {
		return Result{}, err
	}
	files := make([]*lane.Writer, t.Verdicts)
	for i, n := range all[:t.Verdicts] {
		files[i] = lane.NewWriter(t.output(i), append([]byte{verdictMark}, n.sum...))
		for _, extent := range n.rows {
			b := &lane.Block{Rows: extent.Rows, Lanes: []lane.Lane{{Kind: lane.Int, Ints: n.wanted[:extent.Rows]}}}
			if err := files[i].Write(0, b, lane.Tight); err != nil {
				return Result{}, err
			}
			n.wanted = n.wanted[extent.Rows:]
		}
	}
	return closeAll(files)
}

// compare takes the least key of all, over and over, and asks for the values that nothing is known to beat.
func (c *contest) compare(all []*contender) error {
	var tied []*contender
	for {
		if all = slices.DeleteFunc(all, func(n *contender) bool { return n.block == nil }); len(all) == 0 {
			return nil
		}
		tied = append(tied[:0], all[0])
		for _, n := range all[1:] {
			if order := bytes.Compare(n.key(), tied[0].key()); order < 0 {
				tied = append(tied[:0], n)
			} else if order == 0 {
				tied = append(tied, n)
			}
		}
		for _, n := range tied {
			n.wanted = append(n.wanted, 0)
		}
		for i := range c.extremes {
			var best int64
			for _, n := range tied {
				best = max(best, n.reached(i))
			}
			for _, n := range tied {
				if n.ends[i][n.row] > best {
					n.wanted[len(n.wanted)-1] |= 1 << i
				}
			}
		}
		for _, n := range tied {
			if err := n.advance(); err != nil {
				return err
			}
		}
	}
}

// A judged is an outline with its verdict, to be read a block at a time.
type judged struct {
	*contest
	*entry
	label   []byte // of its delivery
	readers [2]lane.Reader
	lastKey []byte // of the blocks delivered so far
}

func (c *contest) openJudged(paths []string) (*judged, error) {
	entries, err := c.open(paths)
	if err != nil {
		return nil, err
	}
	if len(paths) != 2 || len(entries) != 1 {
		return nil, errorf(Input, "%v are not an outline and its verdict", paths)
	}
	sum, err := sumOf(paths[1])
	return &judged{contest: c, entry: entries[0], label: append([]byte{deliveryMark}, sum...)}, err
}

// read gives a block of the outline, and for each extreme the rows that are asked for. Those are in the order of
// their ranges, so that each value is near the one before, and the codec need not spend the outline's bits again.
func (a *judged) read(block int) (outline *lane.Block, asked [][]int32, err error) {
	if outline, err = readAs(&a.readers[0], a.rows[block], duck.Kinds(a.outline.types...)); err != nil {
		return nil, nil, err
	}
	verdict, err := readAs(&a.readers[1], a.verdict[block], verdictKinds)
	if err != nil {
		return nil, nil, err
	}
	for i, points := range a.scales {
		starts, _ := a.ranges(outline, i)
		byStart := make([][]int32, len(points)+1)
		for row, bits := range verdict.Lanes[0].Ints {
			if at := min(uint64(starts[row]), uint64(len(points))); bits>>i&1 != 0 {
				byStart[at] = append(byStart[at], int32(row))
			}
		}
		asked = append(asked, slices.Concat(byStart...))
	}
	return outline, asked, nil
}

func (c *contest) kindsOf(extreme int) []lane.Kind {
	return duck.Kinds(c.piece.types[c.extremes[extreme]])
}

// deliver merges the pieces that the outline was made of. They then have its keys, row for row, unless a sum has
// overflowed and left some rows unfolded. A verdict goes by position, and two rows of one key may come in either
// order, so it could drop the wrong one. Then this fails, and the piece goes as it is.
func (e *engine) deliver(t *Task, c *contest) (Result, error) {
	a, err := c.openJudged(t.Inputs[:min(2, len(t.Inputs))])
	if err != nil {
		return Result{}, err
	}
	pieces, err := openAll(t.Inputs[2:])
	if err != nil {
		return Result{}, err
	}
	file, rows, folder, block := lane.NewWriter(t.output(0), a.label), c.piece.newBlock(), lane.Folder{Folds: c.piece.folds}, 0
	m := e.newMerger(t, c.piece)
	defer m.removeSpills()
	err = m.merge(runsOf(pieces, 0), func(sorted lane.Sorted) error {
		for len(sorted.Order) > 0 {
			if block == len(a.rows) || rows.Rows > a.rows[block].Rows {
				return errOtherKeys
			}
			if sorted = folder.Take(rows, sorted, a.rows[block].Rows-rows.Rows); rows.Size() > mostDelivered {
				return errTooLong
			}
			if rows.Rows == a.rows[block].Rows {
				if err := a.deliver(block, rows, file, t.linkCoding()); err != nil {
					return err
				}
				block++
				rows.Reset()
			}
		}
		return nil
	})
	if err == nil && block < len(a.rows) {
		err = errOtherKeys
	}
	if err != nil {
		return Result{}, err
	}
	return closeAll([]*lane.Writer{file})
}

// mostDelivered bounds the rows of one of an outline's blocks, which was cut without regard to the values' lengths. The
// rebuilt piece has the same blocks. With values of over a kilobyte the delivery may so fail, and the piece goes as it is.
const mostDelivered = 8 * blockBytes

var (
	errOtherKeys = errorf(Input, "the pieces do not have their outline's keys, each once")
	errTooLong   = errorf(Memory, "the minimums and maximums are too long to be sent by an outline")
)

func (a *judged) deliver(block int, rows *lane.Block, file *lane.Writer, coding lane.Coding) error {
	outline, asked, err := a.read(block)
	if err != nil {
		return err
	}
	theirs, ours := a.outline.newKeyedBlock(), a.piece.newKeyedBlock()
	a.outline.addKeys(theirs, outline)
	if a.piece.addKeys(ours, rows); !bytes.Equal(keysOf(theirs).Data, keysOf(ours).Data) {
		return errOtherKeys
	}
	for row := range rows.Rows {
		key := keysOf(ours).At(row)
		if block+row > 0 && bytes.Equal(key, a.lastKey) {
			return errOtherKeys
		}
		a.lastKey = key
	}
	for i, column := range a.extremes {
		values := lane.NewBlock(a.kindsOf(i))
		values.Gather(&lane.Block{Lanes: lanesOf(rows, a.fields[column])}, asked[i])
		if err := file.Write(i, values, coding); err != nil {
			return err
		}
	}
	return nil
}

func (c *contest) rebuild(t *Task) (Result, error) {
	a, err := c.openJudged(t.Inputs[1:])
	if err != nil {
		return Result{}, err
	}
	delivery, err := openAll(t.Inputs[:1])
	if err != nil {
		return Result{}, err
	}
	if !bytes.Equal(delivery[0].Label, a.label) {
		return Result{}, errorf(Input, "%s is not the delivery for this verdict", t.Inputs[0])
	}
	file, rows, rest := lane.NewWriter(t.output(0), nil), c.piece.newBlock(), delivery[0].Blocks
	for block := range a.rows {
		outline, asked, err := a.read(block)
		if err != nil {
			return Result{}, err
		}
		rows.Rows = outline.Rows
		for column, field := range c.fields {
			copy(lanesOf(rows, field), lanesOf(outline, c.outlineFields[column]))
		}
		for i, column := range c.extremes {
			var values []lane.Lane
			if values, rest, err = c.scatter(i, asked[i], outline.Rows, rest); err != nil {
				return Result{}, err
			}
			copy(lanesOf(rows, c.fields[column]), values)
		}
		// The piece is for this site's next tasks. It crosses a link as it is only if its group gives up asking.
		if err := file.Write(0, rows, lane.Quick); err != nil {
			return Result{}, err
		}
	}
	return closeAll([]*lane.Writer{file})
}

// scatter makes a column of so many rows, which are NULL but for those asked for. Their values are the next of a delivery's blocks.
func (c *contest) scatter(extreme int, asked []int32, rows int, blocks []lane.Extent) (_ []lane.Lane, rest []lane.Extent, err error) {
	values, column := lane.NewBlock(c.kindsOf(extreme)), lane.NewBlock(c.kindsOf(extreme))
	values.AppendNull()
	if len(asked) > 0 {
		if len(blocks) == 0 || blocks[0].Tag != extreme || blocks[0].Rows != len(asked) {
			return nil, nil, fmt.Errorf("%w: a delivery has other values than its verdict asks for", lane.ErrCorrupt)
		}
		b, err := readAs(new(lane.Reader), blocks[0], values.Kinds())
		if err != nil {
			return nil, nil, err
		}
		values.Append(b, 0, b.Rows)
		blocks = blocks[1:]
	}
	picks := make([]int32, rows)
	for i, row := range asked {
		picks[row] = int32(1 + i)
	}
	column.Gather(values, picks)
	return column.Lanes, blocks, nil
}
