package textfile

// This file sets bad lines aside, under Options.MaxRejects. Each line of a file is then a part of just one row or one Rejected.
// A fault that may have cost any number of rows, such as a damaged gzip stream or a broken array, still refuses the file.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
)

// longestRejected, in bytes, is more than a line of a log has. A longer one may well be many rows.
const longestRejected = 4 << 20

// A reach says how much of a file an Error spoils.
type reach int

const (
	wholeFile reach = iota
	// oneLine is for a row whose end cannot be found. Only its first line is rejected, and the others are read again.
	oneLine
	// oneRow is for one whose end is known, and oneValue for one that only does not fit its columns' types.
	oneRow
	oneValue
)

// spoils gives an Error its reach.
func spoils(r reach, err error) error {
	if bad, ok := err.(*Error); ok {
		bad.reach = r
	}
	return err
}

// A Rejected is a bad line that Rows has set aside. Reading goes on after it.
type Rejected struct {
	Line        int64
	Cause, Text string
}

func (r *Rejected) Error() string { return fmt.Sprintf("line %d: %s", r.Line, r.Cause) }

// Quarantines reports whether bad lines are set aside.
func (o Options) Quarantines() bool { return o.MaxRejects != "" }

// mostRejected gives how many lines may be rejected in a file of so many. A share is rounded up, or no small file could have one.
func (o Options) mostRejected(lines int64) (int64, error) {
	number, isShare := strings.CutSuffix(o.MaxRejects, "%")
	if share, err := strconv.ParseFloat(number, 64); isShare && err == nil && share >= 0 && share <= 100 {
		const rounding = 1e-9 // or 7% of 100 would be 8
		return int64(math.Ceil(share*float64(lines)/100 - rounding)), nil
	} else if count, err := strconv.ParseInt(o.MaxRejects, 10, 64); err == nil && count >= 0 {
		return count, nil
	}
	return 0, fmt.Errorf("--max-rejects takes a number of lines or a percentage, such as 10 or 0.01%%, not %q", o.MaxRejects)
}

// A transcript has the lines of the row in hand as the file has them, so that they can be rejected or read again.
type transcript struct {
	isOn bool
	// doubtsTypes says that the types were chosen without the row in hand. If it does not fit them, they must be chosen again.
	doubtsTypes bool
	kept        []byte
	// keptFrom is the number of the first line that is kept, or 0 if there were too many bytes to keep.
	keptFrom int64
	again    []byte // lines that are read before the rest of the file
}

// beginRow comes before a line that may begin a row.
func (l *lines) beginRow() {
	if l.isOn && !l.midLine {
		l.kept, l.keptFrom = l.kept[:0], l.number+1
	}
}

func (t *transcript) keep(line []byte) {
	if t.kept = append(t.kept, line...); len(t.kept) > 2*maxRowBytes {
		t.kept, t.keptFrom = t.kept[:0], 0
	}
}

// setAside gives the Rejected for an error that spoils only a line or a row, and any other error as it is. The text
// is that of the row, if it may share its lines with others.
func (l *lines) setAside(err error, began int64, text []byte) error {
	bad, ok := err.(*Error)
	if !ok || !l.isOn || bad.reach == wholeFile || bad.reach == oneValue && l.doubtsTypes {
		return err
	}
	if bad.reach == oneLine {
		for l.midLine && l.keptFrom != 0 {
			if _, _, failed := l.fetch(); failed != nil && failed != io.EOF {
				return failed
			}
		}
		var rest []byte
		text, rest, _ = bytes.Cut(l.kept, []byte{l.end})
		// Objects that share a line would all go with the bad one.
		if l.keptFrom != began || len(text) > longestRejected || l.inPieces && bytes.Contains(text, []byte("}{")) {
			return spoils(wholeFile, err)
		}
		if bad.Line > began {
			bad.What = "its row does not end on this line"
		}
		l.again, l.number = append(bytes.Clone(rest), l.again...), began
		text = l.legible(text)
	} else if text == nil {
		text = l.legible(l.kept)
	}
	return &Rejected{Line: began, Cause: bad.What, Text: string(withoutEnd(text))}
}

// legible makes UTF-8 of some of the file's bytes.
func (l *lines) legible(raw []byte) []byte {
	if l.single != nil {
		raw, _ = l.single.NewDecoder().Bytes(raw) // every byte has a character
	}
	return bytes.ToValidUTF8(bytes.ReplaceAll(raw, []byte{0}, []byte("\uFFFD")), []byte("\uFFFD"))
}

func isRejected(err error) bool { return errors.As(err, new(*Rejected)) }

// A quota counts a file's rows, and those that are rejected.
type quota struct {
	lines, rejected int64
	first           *Rejected
}

// count notes the outcome of reading a row. At the file's end it refuses a file that has too many bad lines.
func (r *Rows) count(err error) error {
	q, o := &r.quota, r.options
	if bad, ok := err.(*Rejected); ok {
		lines := int64(1)
		if r.csv != nil { // stray quotes may have joined many rows
			rows, _ := r.csv.rowsWithin([]byte(bad.Text))
			lines += int64(rows)
		}
		q.lines, q.rejected, q.first = q.lines+lines, q.rejected+lines, cmp.Or(q.first, bad)
	} else if err != io.EOF {
		q.lines++
	} else if most, _ := o.mostRejected(q.lines); q.first != nil && q.rejected > most { // it has been checked
		return r.lines.errorAt(q.first.Line, "%s (%d of the file's %d rows are bad, and --max-rejects %s allows %d)",
			q.first.Cause, q.rejected, q.lines, o.MaxRejects, most)
	}
	return err
}

// Resume says that the file is a copy of the rest of another, of whose earlier lines so many were rejected.
// The limit then goes for all of that other file.
func (r *Rows) Resume(lines, rejected int64) { r.quota.lines, r.quota.rejected = lines, rejected }

// Rejected counts the lines that have been set aside, with those given to Resume.
func (r *Rows) Rejected() int64 { return r.quota.rejected }
