package kernel

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"braid/internal/base/piece"
	"braid/internal/kernel/confine"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

const (
	defaultPatience = 10 * time.Minute // as in Hadoop
	maxLine         = 16 << 20
	// A command may write this much, and so many times its input.
	outputFloor, outputFactor = 256 << 20, 100
	sortedLines               = "SELECT key || chr(9) || value FROM %s ORDER BY key, value"
)

// ProgramColumns are those of a program's side, and of its output.
func ProgramColumns() []piece.Column {
	return []piece.Column{{Name: "key", Type: "VARCHAR"}, {Name: "value", Type: "VARCHAR"}}
}

// CheckPrograms says why this machine cannot run programs, if they are allowed.
func (p *Pool) CheckPrograms() error {
	if !p.config.Programs {
		return nil
	}
	return confine.Probe(p.config.Hidden)
}

// A step is one of a program's commands.
type step struct {
	role, command string
	lines         string // SQL for its input
	view          string // that holds its output
}

// through runs a step over a scope's rows, and gives the scope of its output.
// The lines go by way of a file, so that a command waits for nothing, and any
// silence is its own.
func (s *scope) through(t *Task, st step) (*scope, error) {
	written := xxh3.New()
	input, size, err := s.writeLines(filepath.Join(t.Dir, "lines"), st.lines, written)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	output, given := lane.NewWriter(t.programRows(), nil), xxh3.New()
	lines := io.TeeReader(input, given) // the very bytes that the command gets are checked, as a disk may garble one read and not the next
	read := func(lines io.Reader) error { return readLines(lines, output) }
	if st.command == "" {
		err = read(lines)
	} else {
		box := confine.Box{
			Command: st.command, Files: t.Stage.Program.Files, Hidden: s.engine.hidden, Memory: s.engine.memory / 2,
			Patience: cmp.Or(t.Stage.Program.Patience, defaultPatience), Output: max(outputFloor+outputFactor*size, t.ProgramOutput),
		}
		err = box.Run(lines, read)
	}
	// This comes before the command's error, which a bad line may have caused.
	if err := checkLines(lines, given, written.Sum64()); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, blameCommand(fmt.Sprintf("the %s (%s)", st.role, st.command), err)
	}
	blocks, err := readBack(output)
	if err != nil {
		return nil, err
	}
	after := &scope{engine: s.engine}
	return after, after.defineRows(st.view, ProgramColumns(), blocks)
}

// checkLines reads those that the command has left, which go into the sum too.
func checkLines(rest io.Reader, sum *xxh3.Hasher, written uint64) error {
	_, err := io.Copy(io.Discard, rest)
	if err == nil && sum.Sum64() != written {
		return fmt.Errorf("read a command's input: %w", lane.ErrAltered)
	}
	return err
}

// writeLines gives a file without a name, open for reading only. It writes the same bytes to sum.
func (s *scope) writeLines(path, query string, sum io.Writer) (lines *os.File, size int64, err error) {
	types, err := s.engine.db.Types([]string{"VARCHAR"})
	if err != nil {
		return nil, 0, err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o444)
	if err != nil {
		return nil, 0, err
	}
	defer os.Remove(path)
	block, text := lane.NewBlock(duck.Kinds(types...)), []byte(nil)
	err = s.stream(shaped(ProgramColumns()[:1], query), types, block, func() error {
		defer block.Reset()
		text = text[:0]
		for row := range block.Rows {
			text = append(append(text, block.Lanes[1].At(row)...), '\n')
		}
		size += int64(len(text))
		_, err := io.MultiWriter(sum, f).Write(text)
		return err
	})
	if err = errors.Join(err, f.Close()); err != nil {
		return nil, 0, err
	}
	lines, err = os.Open(path)
	return lines, size, err
}

// readLines turns lines into rows of key and value.
func readLines(lines io.Reader, file *lane.Writer) error {
	block, scanner := lane.NewBlock([]lane.Kind{lane.Flag, lane.Bytes, lane.Flag, lane.Bytes}), bufio.NewScanner(lines)
	scanner.Buffer(make([]byte, 64<<10), maxLine)
	scanner.Split(splitLines)
	for scanner.Scan() {
		if !utf8.Valid(scanner.Bytes()) {
			return &confine.Failure{Reason: fmt.Sprintf("wrote a line that is not UTF-8: %.60q", scanner.Bytes())}
		}
		key, value, _ := bytes.Cut(scanner.Bytes(), []byte{'\t'})
		block.Lanes[1].Add(key)
		block.Lanes[3].Add(value)
		if block.Rows++; isFull(block) {
			if err := file.Write(0, block, lane.Quick); err != nil {
				return err
			}
			block.Reset()
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return &confine.Failure{Reason: fmt.Sprintf("wrote a line of more than %d MiB", maxLine>>20)}
	}
	return errors.Join(scanner.Err(), file.Write(0, block, lane.Quick), file.Close())
}

// splitLines is bufio.ScanLines, except that it keeps a carriage return at the end of a line.
func splitLines(data []byte, atEnd bool) (advance int, line []byte, err error) {
	if i := bytes.IndexByte(data, '\n'); i >= 0 {
		return i + 1, data[:i], nil
	} else if atEnd && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

// throughCombiner refuses new keys, which might belong to another group.
func (s *scope) throughCombiner(t *Task, defineInput func(*scope, string) error) (*scope, error) {
	command := t.Stage.Program.Combiner
	after, err := s.through(t, step{"combiner", command, fmt.Sprintf(sortedLines, "input"), "input"})
	if err != nil {
		return nil, err
	}
	if err := defineInput(after, "original"); err != nil {
		return nil, err
	}
	types, err := typesOf(s.engine.db, ProgramColumns()[:1])
	if err != nil {
		return nil, err
	}
	strays := lane.NewBlock(duck.Kinds(types...))
	return after, after.stream("SELECT key FROM input ANTI JOIN original USING (key) LIMIT 1", types, strays, func() error {
		return errorf(Query, "the combiner (%s) wrote the key %.60q, which it had not read; only the mapper and the reducer may make keys", command, strays.Lanes[1].At(0))
	})
}
