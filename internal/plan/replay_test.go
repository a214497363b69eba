package plan_test

import (
	"encoding/gob"
	"errors"
	"flag"
	"io"
	"os"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/plan"
)

// These flags show that a change to the planner leaves its plans as they were. A golden file
// could not: a plan follows the bytes that its job has seen, which any change to the codec moves.
var (
	recordTo   = flag.String("record", "", "write every plan that the tests' jobs make to this file, with all that it was made from")
	replayFrom = flag.String("replay", "", "have TestRecordedPlans make each plan of this file again")
)

type recordedPlan struct {
	Query plan.Query
	Hash  piece.ID
	Text  string
}

// hashOf covers the stages with their SQL, titles and guesses.
func hashOf(p *plan.Plan) piece.ID { return piece.Name(p.Stages, p.Columns, p.Warnings, p.Demands) }

var recording = sync.OnceValue(func() *gob.Encoder { return gob.NewEncoder(must(os.Create(*recordTo))) })

func record(q plan.Query, p *plan.Plan) {
	if *recordTo != "" {
		must(0, recording().Encode(recordedPlan{q, hashOf(p), show(p)}))
	}
}

func TestRecordedPlans(t *testing.T) {
	if *replayFrom == "" {
		t.Skip("needs -replay")
	}
	file := must(os.Open(*replayFrom))
	defer file.Close()
	plans, queries := 0, map[string]bool{}
	for recorded := gob.NewDecoder(file); ; plans++ {
		var old recordedPlan
		err := recorded.Decode(&old)
		if errors.Is(err, io.EOF) {
			break
		}
		check(t, err)
		queries[old.Query.SQL] = true
		if p, err := plan.Make(t.Context(), pool, old.Query); err != nil || hashOf(p) != old.Hash {
			t.Errorf("%s\nwas planned as\n%s\nand is now (error: %v)\n%s", old.Query.SQL, old.Text, err, show(p))
		}
	}
	t.Logf("compared %d plans of %d queries", plans, len(queries))
}
