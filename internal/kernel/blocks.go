package kernel

import (
	"cmp"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A block is large enough to code well, and small enough that a few of them
// are nothing beside the memory limit.
const blockRows, blockBytes = 1 << 16, 8 << 20

func isFull(b *lane.Block) bool { return b.Rows >= blockRows || b.Size() >= blockBytes }

// counted marks the lanes that go into a fingerprint.
func counted(columns []piece.Column, types []*duck.Type) (counts []bool) {
	for i, c := range columns {
		counts = append(counts, slices.Repeat([]bool{!c.Loose}, len(duck.Kinds(types[i])))...)
	}
	return counts
}

func openAll(paths []string) (files []*lane.File, err error) {
	for _, path := range paths {
		joined, err := lane.OpenJoined(path)
		if err != nil {
			return nil, errorf(Input, "%v", err)
		}
		files = append(files, joined...)
	}
	return files, nil
}

// readBack finds the blocks of a file that the task has written and closed. Each is checked as it is read.
func readBack(w *lane.Writer) ([]lane.Extent, error) {
	file, err := lane.OpenWritten(w.Path, w.Sums)
	if err != nil {
		return nil, err
	}
	return file.Blocks, nil
}

func blocksOf(files []*lane.File, side int) (blocks []lane.Extent) {
	for _, file := range files {
		for _, block := range file.Blocks {
			if block.Tag == side {
				blocks = append(blocks, block)
			}
		}
	}
	return blocks
}

// runsOf lists the blocks of a side in each file that has any.
func runsOf(files []*lane.File, side int) (runs [][]lane.Extent) {
	for i := range files {
		if blocks := blocksOf(files[i:i+1], side); len(blocks) > 0 {
			runs = append(runs, blocks)
		}
	}
	return runs
}

func newFiles(t *Task, label []byte) []*lane.Writer {
	files := make([]*lane.Writer, len(t.Bounds)+1)
	for g := range files {
		files[g] = lane.NewWriter(t.output(g), label)
	}
	return files
}

func closeAll(files []*lane.Writer) (result Result, err error) {
	for _, file := range files {
		if err := file.Close(); err != nil {
			return Result{}, err
		}
		result.Outputs = append(result.Outputs, Output{Path: file.Path, Rows: file.Rows, Checksum: file.Checksum()})
	}
	return result, nil
}

// A rowGiver calls add with each block of some rows, which add may neither change nor keep. It gives them all again if it is called again.
type rowGiver func(add func(*lane.Block) error) error

// eachBlock reads until next gives nil.
func eachBlock(next func() (*lane.Block, error), add func(*lane.Block) error) error {
	for {
		b, err := next()
		if err != nil || b == nil {
			return err
		} else if err := add(b); err != nil {
			return err
		}
	}
}

// writeBlocks gathers rows into full blocks of a file.
func writeBlocks(file *lane.Writer, kinds []lane.Kind, coding lane.Coding, give rowGiver) error {
	pending := lane.NewBlock(kinds)
	err := give(func(b *lane.Block) error {
		if pending.Rows == 0 && isFull(b) {
			return file.Write(0, b, coding)
		} else if pending.Append(b, 0, b.Rows); !isFull(pending) {
			return nil
		}
		defer pending.Reset()
		return file.Write(0, pending, coding)
	})
	return cmp.Or(err, file.Write(0, pending, coding), file.Close())
}
