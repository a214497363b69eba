package kernel

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"braid/internal/base/piece"
)

// However little room a filter has, it passes every key, and about as many others as the planner expects.
func TestAFilterGetsCoarserToFit(t *testing.T) {
	const keys, others, hashes = 200_000, 400_000, 1 << 32
	r := newRig(t, Config{})
	hashed := func(from, to int) string {
		return fmt.Sprintf("SELECT CAST(hash(range) %% %d AS BIGINT) AS h FROM range(%d, %d)", hashes, from, to)
	}
	for _, room := range []int64{1 << 30, keys, keys / 2} {
		build := r.literal("SELECT DISTINCT h FROM ("+hashed(0, keys)+")", piece.KeyTerm{Expr: "h"})
		build.Filter = &piece.Filter{Hashes: hashes, MostBytes: room}
		mapped := r.run(Task{Op: Map, Stage: build})
		var parts []string
		var size int64
		groups := paths(r.run(Task{Op: Combine, Stage: build, Inputs: paths(mapped), Bounds: boundsOf(mapped.Sample, len(mapped.Sample)/5)}))
		for _, group := range groups {
			task := Task{Op: Reduce, Stage: build, Inputs: []string{group}}
			part := paths(r.run(task))[0]
			if !bytes.Equal(r.read(part), r.read(paths(r.run(task))[0])) {
				t.Error("a second run wrote other bytes")
			}
			parts, size = append(parts, part), size+int64(len(r.read(part)))
		}
		parts = append(parts, paths(r.run(Task{Op: Reduce, Stage: build}))...) // a group may have no keys
		slices.Reverse(parts)

		probe := func(rows string, parts []string) (Result, error) {
			stage := r.literal(rows)
			stage.Sides[0].Map = fmt.Sprintf("FROM (%s) WHERE %s('%s', h)", rows, piece.InFilter, piece.WholeView(build.ID))
			stage.Sides[0].Wholes = []piece.ID{build.ID}
			return r.try(Task{Op: Map, Stage: stage, Wholes: map[piece.ID][]string{build.ID: parts}})
		}
		passing := func(rows string) int64 {
			result, err := probe(rows, parts)
			check(t, err)
			return result.Outputs[0].Rows
		}
		if got := passing(hashed(0, keys)); got != keys {
			t.Errorf("with room for %d bytes, %d of the %d keys passed", room, got, keys)
		}
		wrongly, expected := float64(passing(hashed(keys, keys+others)))/others, build.Filter.FalsePositives(keys)
		t.Logf("%d bytes in %d parts pass %.3f%% wrongly; expected %.3f%%", size, len(parts), 100*wrongly, 100*expected)
		if size > room+room/50 || wrongly > 3*expected {
			t.Errorf("%d bytes pass %g wrongly; want at most %d, and about %g", size, wrongly, room, expected)
		}

		if _, err := probe(hashed(0, 1), append(parts, parts[1])); ClassOf(err) != Input {
			t.Errorf("parts that overlap gave %v", err)
		}
		check(t, os.Truncate(parts[1], 100))
		if _, err := probe(hashed(0, 1), parts); ClassOf(err) != Input {
			t.Errorf("a part that was cut short gave %v", err)
		}
	}
}
