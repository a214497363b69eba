package kernel

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
	"braid/internal/piece"
	"braid/internal/sqltext"
	"braid/internal/textfile"
)

// textBlockBytes keeps a block small where rows are wide.
const textBlockBytes = 4 << 20

// A textScan hands DuckDB the rows of some text files, which textfile has parsed and checked. It has a VARCHAR for each of
// the conversion's columns, and then the number of the line.
type textScan struct {
	source  *duck.Source
	options textfile.Options
	extent  textfile.Extent
	columns []textfile.Column
	block   *lane.Block

	unread []string
	open   *textfile.Rows
}

func (v converter) scanText(b batch) (*textScan, error) {
	types, err := v.db.Types(append(slices.Repeat([]string{"VARCHAR"}, len(v.Columns)), "BIGINT"))
	if err != nil {
		return nil, err
	}
	s := &textScan{options: v.Text, extent: v.Extent, block: lane.NewBlock(duck.Kinds(types...))}
	for _, c := range v.Columns {
		_, inFolder := v.fixed[strings.ToLower(c.Name)] // then the file's value is only compared
		s.columns = append(s.columns, textfile.Column{Name: c.Name, Type: c.Type, Declared: inFolder && v.forgives(c) || v.declares(c.Name)})
	}
	// The count of rows is for the optimizer, which has nothing to choose here.
	s.source = &duck.Source{Types: types, Rows: b.bytes + 1, Open: func([]bool) func() (*lane.Block, error) {
		s.close()
		s.unread = b.paths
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

func (s *textScan) next() (*lane.Block, error) {
	s.block.Reset()
	for bytes := 0; s.block.Rows < duck.ChunkRows && bytes < textBlockBytes; {
		values, line, err := s.row()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, errorf(Input, "%v", err)
		}
		lanes := s.block.Lanes // each column has one for NULL, and one for its values
		for i, value := range values {
			if value == nil {
				lanes[2*i].Pad(s.block.Rows)
				lanes[2*i].Ints = append(lanes[2*i].Ints, 1)
			}
			lanes[2*i+1].Add(value)
			bytes += len(value)
		}
		last := &lanes[len(lanes)-1]
		last.Ints = append(last.Ints, line)
		s.block.Rows++
	}
	if s.block.Rows == 0 {
		return nil, nil
	}
	for i := range s.columns {
		if nulls := &s.block.Lanes[2*i]; len(nulls.Ints) > 0 {
			nulls.Pad(s.block.Rows)
		}
	}
	return s.block, nil
}

func (s *textScan) row() (values [][]byte, line int64, err error) {
	for {
		if s.open != nil {
			if values, line, err = s.open.Next(); err != io.EOF {
				return values, line, err
			}
			s.close()
		}
		if len(s.unread) == 0 {
			return nil, 0, io.EOF
		}
		if s.open, err = textfile.Open(s.unread[0], s.options, s.columns, s.extent); err != nil {
			return nil, 0, err
		}
		s.unread = s.unread[1:]
	}
}

// castText is a query for the kept columns of a textScan. It fails with the line of a value that DuckDB cannot cast.
func (v converter) castText(kept []piece.Column, scan string) string {
	return "SELECT " + join(kept, func(_ int, c piece.Column) string {
		value := fmt.Sprint("c", find(v.Columns, c.Name))
		refuse := func(why string) string {
			return fmt.Sprintf(`error('line ' || c%d || ': "' || left(%s, 60) || %s)`, len(v.Columns), value, sqltext.Quote(fmt.Sprintf(`" in column %q %s`, c.Name, why)))
		}
		switch folder, inFolder := v.fixed[strings.ToLower(c.Name)]; {
		case inFolder:
			return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", differsFromFolder(value, folder, c.Type), refuse("differs from the folder's "+folder), cast(folder, c.Type))
		case c.Type == "VARCHAR":
			return value
		case !textfile.IsNested(c.Type):
			return fmt.Sprintf("coalesce(TRY_CAST(%s AS %s), CASE WHEN %[1]s IS NOT NULL THEN %[3]s END)", value, c.Type, refuse("does not fit "+c.Type+", for which --type can name another"))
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
