package split

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
)

// output closes the last stage.
func (s *splitter) output(f flow) piece.ID {
	if f.draft == nil && !f.isInline() {
		f = s.atHome(f)
	}
	columns := slices.Clone(s.Columns)
	names := make([]string, len(columns))
	for i, c := range s.Query.Columns {
		names[i], columns[i].Loose = c.Name+" AS "+sqltext.Name(columns[i].Name), c.Loose
	}
	return s.closeAs(f.opened().query(s.Query.Columns, strings.Join(names, ", "), ""), columns)
}

// atHome gives a stored flow a stage that need not move it.
func (s *splitter) atHome(f flow) flow {
	key := append(slices.Clip(home), s.derive(stretch))
	tagged := slices.Concat(f.columns, key)
	return s.exchange(f.query(tagged, computing(tagged, key), ""), "keep rows where they lie", key, combiner{})
}

// stretchRows of a task's rows have one key, and so are the least that a part can have. A task may have millions of rows,
// which as one part would keep one link busy while the site's others are idle (journal/chains.md).
const stretchRows = 1024

// stretch numbers the stretches of a task's rows. It is in their fingerprint, so a rerun that gives them in another order is another run.
var stretch = &rel.Column{Name: "home_stretch", Type: "BIGINT", Def: rel.SQL(fmt.Sprint("? // ", stretchRows), rel.Position)}

// home is a key that says where a row lies, so that it can stay there.
var home = []*rel.Column{
	{Name: "home_share", Type: "INTEGER", Def: rel.Call("braid_share"), Shape: rel.Shape{Local: true}},
	{Name: "home_batch", Type: "INTEGER", Def: rel.Call("braid_batch")},
}
