package kernel

import (
	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
)

// A readLog notes which bytes of its splits a map reads, so that only those need be checked (rule 3).
//
// DuckDB decides that as it goes: by the columns that the query uses, and by the bounds, Bloom filters and page
// indexes of each row group. Those are read from the file too, so a damaged one that made it skip rows is among the bytes
// that are checked. Braid predicts none of this. It takes DuckDB's own log of its reads, and whenever that is not
// as expected it reports nothing, which has the splits checked whole. DuckDB keeps nothing of a file from one task to the
// next, as its caches are off. TestBytesThatAMapDoesNotReportCannotChangeItsRows holds each new version of it to all this.
type readLog struct {
	splits map[string]int // by path, each one's place among the task's inputs; nil if there is nothing to report
	read   [][]piece.ByteRange
}

func (l *readLog) begin(splits []string) {
	l.splits, l.read = make(map[string]int, len(splits)), make([][]piece.ByteRange, len(splits))
	for i, path := range splits {
		l.splits[path] = i
	}
}

func (l *readLog) note(e duck.FileEvent) {
	i, isSplit := l.splits[e.Path]
	switch {
	case e.Op == "" || e.Path == "":
		*l = readLog{}
	case !isSplit, e.Op == "OPEN", e.Op == "CLOSE":
	case e.Op == "READ" && e.Pos != nil && e.Bytes != nil:
		l.read[i] = append(l.read[i], piece.ByteRange{From: *e.Pos, Before: *e.Pos + *e.Bytes})
	default:
		*l = readLog{}
	}
}

// end gives Result.Read.
func (l *readLog) end() [][]piece.ByteRange {
	defer func() { *l = readLog{} }()
	return l.read
}
