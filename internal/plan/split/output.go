package split

import (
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
	tagged := slices.Concat(f.columns, home)
	return s.exchange(f.query(tagged, computing(tagged, home), ""), "keep rows where they lie", home, combiner{})
}

// home is a key that says where a row lies, so that it can stay there.
var home = []*rel.Column{
	{Name: "home_share", Type: "INTEGER", Def: rel.Call("braid_share"), Shape: rel.Shape{Local: true}},
	{Name: "home_batch", Type: "INTEGER", Def: rel.Call("braid_batch")},
}
