package kernel

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/base/textfile"
	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// textBlockBytes keeps a block small where rows are wide.
const textBlockBytes = 4 << 20

// A textScan hands DuckDB the rows of some text files, which textfile has parsed and checked. It has a VARCHAR for each of
// the conversion's columns, then the number of the line, and then a column of the proper type for each whose values textfile
// may parse. A value is in at most one of its two columns.
type textScan struct {
	source  *duck.Source
	tap     *statsTap
	options textfile.Options
	extent  textfile.Extent
	columns []textfile.Column
	typed   []int // for each column, the place of its typed column, or 0
	block   *lane.Block

	// values has a row with the columns for rejected lines, if the conversion has those. They are its last, and textfile never sees them.
	values []textfile.Value
	// rejected is the converter's.
	rejected *sync.Map

	unread []Source
	inHand Source
	open   *textfile.Rows
}

func (v converter) scanText(b batch, tap *statsTap) (*textScan, error) {
	names := append(slices.Repeat([]string{"VARCHAR"}, len(v.Columns)), "BIGINT")
	s := &textScan{tap: tap, options: v.Text, extent: v.Extent, typed: make([]int, len(v.Columns)), rejected: v.rejected}
	for i, c := range v.Columns {
		_, inFolder := v.fixed[strings.ToLower(c.Name)]
		if inFolder && c.Type == textfile.NoType {
			c.Type = "VARCHAR"
		}
		s.columns = append(s.columns, textfile.Column{Name: c.Name, Type: c.Type, InFolder: inFolder, Declared: inFolder && v.forgives(c) || v.declares(c.Name)})
		if s.columns[i].HasBlanks = &v.hasBlanks[i]; s.columns[i].Parses(v.Text) {
			s.typed[i], names = len(names), append(names, c.Type)
		}
	}
	if piece.MayHaveRejects(v.Columns) {
		s.columns, s.values = s.columns[:len(piece.Visible(v.Columns))], make([]textfile.Value, len(v.Columns))
	}
	types, err := v.db.Types(names)
	if err != nil {
		return nil, err
	}
	s.block = lane.NewBlock(duck.Kinds(types...))
	// The count of rows is for the optimizer, which has nothing to choose here.
	s.source = &duck.Source{Types: types, Rows: b.bytes + 1, Open: func([]bool) func() (*lane.Block, error) {
		s.close()
		s.unread = b.sources
		return s.next
	}}
	return s, nil
}

func (s *textScan) close() {
	if s.open != nil {
		s.open.Close()
		s.open = nil
	}
}

// next begins with a whole block of NULLs, so that each value is written to only one column. Each has a lane for NULL, and one for its values.
func (s *textScan) next() (*lane.Block, error) {
	lanes, rows, bytes := s.block.Lanes, 0, 0
	most := min(duck.ChunkRows, 1<<bits.Len(uint(textBlockBytes/8/len(lanes)))) // a power of two, so that blocks end with row groups
	fillWithNulls(s.block, most)
	for ; rows < most && bytes < textBlockBytes; rows++ {
		values, line, err := s.row()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, errorf(Input, "%v", err)
		}
		for i := range values {
			if value := &values[i]; value.Parsed {
				at := 2 * s.typed[i]
				lanes[at].Ints[rows], lanes[at+1].Ints[rows] = 0, value.Bits
			} else if texts := &lanes[2*i+1]; value.Text != nil {
				texts.Data, bytes = append(texts.Data, value.Text...), bytes+len(value.Text)
				lanes[2*i].Ints[rows], texts.Ends[rows] = 0, uint32(len(texts.Data))
			}
		}
		lanes[2*len(s.typed)].Ints[rows], lanes[2*len(s.typed)+1].Ints[rows] = 0, line
	}
	if rows == 0 {
		return nil, nil
	}
	endAfter(s.block, rows)
	return s.block, s.tap.checkWidth(bytes, rows) // the tap does not see nested values
}

var allNull = slices.Repeat([]int64{1}, duck.ChunkRows)

func fillWithNulls(b *lane.Block, rows int) {
	b.Reset()
	for i := range b.Lanes {
		switch l := &b.Lanes[i]; l.Kind {
		case lane.Flag:
			l.Ints = append(l.Ints, allNull[:rows]...)
		case lane.Bytes:
			l.Ends = append(l.Ends, make([]uint32, rows)...)
		default:
			l.Pad(rows)
		}
	}
}

// endAfter cuts such a block short, and gives each text that was left NULL the end of the one before.
func endAfter(b *lane.Block, rows int) {
	b.Rows = rows
	for i := range b.Lanes {
		l := &b.Lanes[i]
		if l.Kind != lane.Bytes {
			l.Ints = l.Ints[:rows]
		} else if l.Ends = l.Ends[:rows]; len(l.Data) > 0 {
			var last uint32
			for row, end := range l.Ends {
				last = max(last, end)
				l.Ends[row] = last
			}
		}
	}
}

func (s *textScan) row() (values []textfile.Value, line int64, err error) {
	for {
		if s.open != nil {
			values, line, err = s.open.Next()
			if bad, isRejected := err.(*textfile.Rejected); isRejected && s.values != nil {
				return s.rowOf(bad), bad.Line, nil
			} else if err != io.EOF {
				return values, line, err
			}
			if lines := s.open.Rejected() - s.inHand.RejectedBefore; lines > 0 {
				s.rejected.Store(s.inHand.Path, lines)
			}
			s.close()
		}
		if len(s.unread) == 0 {
			return nil, 0, io.EOF
		}
		s.inHand, s.unread = s.unread[0], s.unread[1:]
		if s.open, err = textfile.Open(s.inHand.Path, s.inHand.options(s.options), s.columns, s.extent); err != nil {
			return nil, 0, err
		}
		s.open.Resume(s.inHand.LinesBefore, s.inHand.RejectedBefore)
	}
}

// rowOf gives the row that stands for a rejected line.
func (s *textScan) rowOf(bad *textfile.Rejected) []textfile.Value {
	detail, _ := json.Marshal(map[string]string{"file": cmp.Or(s.inHand.Name, s.inHand.Path), "cause": bad.Cause, "written": bad.Text}) // strings cannot fail
	s.values[len(s.columns)], s.values[len(s.columns)+1] = textfile.Value{Bits: s.inHand.LinesBefore + bad.Line, Parsed: true}, textfile.Value{Text: detail}
	return s.values
}

// castText is a query for the kept columns of a textScan. It fails with the line of a value that DuckDB cannot cast.
func (v converter) castText(s *textScan, kept []piece.Column, scan string) string {
	return "SELECT " + join(kept, func(_ int, c piece.Column) string {
		i, parsed := find(v.Columns, c.Name), ""
		value := fmt.Sprint("c", i)
		if s.typed[i] > 0 {
			parsed = fmt.Sprintf("c%d, ", s.typed[i])
		}
		refuse := func(why string) string {
			return fmt.Sprintf(`error('line ' || c%d || ': "' || left(%s, 60) || %s)`, len(v.Columns), value, sqltext.Quote(fmt.Sprintf(`" in column %q %s`, c.Name, why)))
		}
		switch folder, inFolder := v.fixed[strings.ToLower(c.Name)]; {
		case inFolder:
			return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", differsFromFolder(value, folder, c.Type), refuse("differs from the folder's "+folder), cast(folder, c.Type))
		case c.Type == "VARCHAR":
			return value
		case !textfile.IsNested(c.Type):
			return "coalesce(" + parsed + fmt.Sprintf("TRY_CAST(%s AS %s), CASE WHEN %[1]s IS NOT NULL THEN %[3]s END)",
				value, c.Type, refuse("does not fit "+c.Type+", for which --type can name another"))
		}
		return cast(cast(cast(value, "JSON"), withBlobsAsText(c.Type)), c.Type) // TRY_CAST would put NULL for an element, and go on
	}) + " FROM " + scan
}

// withBlobsAsText is a step on the way from JSON, whose own cast to a BLOB does not undo the escapes with which one is printed.
func withBlobsAsText(typ string) string {
	if typ == "BLOB" {
		return "VARCHAR"
	}
	return sqltext.WithInner(typ, withBlobsAsText)
}
