package kernel

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
)

// repack packs and unpacks a part, and gives the packed size.
func (r *rig) repack(stage *piece.Stage, part string, against ...string) int {
	r.Helper()
	packed := paths(r.run(Task{Op: Pack, Stage: stage, Inputs: append([]string{part}, against...)}))
	rebuilt := paths(r.run(Task{Op: Unpack, Stage: stage, Inputs: append(packed, against...)}))
	if !bytes.Equal(r.read(rebuilt[0]), r.read(part)) {
		r.Fatalf("%s: the rebuilt part has other bytes", stage.Sides[0].Map)
	}
	return len(r.read(packed[0]))
}

func TestPackedPartIsSmallerAndComesBackTheSame(t *testing.T) {
	for _, s := range shapes[:2] {
		r := newBench(t)
		stage, splits := s.stage(r, 2, 70000)
		stage.Reduce += " HAVING hash(k) % 9 > 0 ORDER BY " + s.key
		var pieces []string
		for _, split := range splits {
			mapped := r.run(Task{Op: Map, Stage: stage, Inputs: []string{split}})
			pieces = append(pieces, paths(r.run(Task{Op: Combine, Stage: stage, Inputs: paths(mapped)}))...)
		}
		part := paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: pieces, Publish: true}))[0]
		plain, alone, against := len(r.read(part)), r.repack(stage, part), r.repack(stage, part, pieces[0])
		if alone >= plain || 10*against >= 8*alone {
			t.Errorf("%s: %d bytes as Parquet, %d packed, %d packed against half of it", s.name, plain, alone, against)
		}
	}
}

func TestPackingAgainstAllPiecesLeavesLittle(t *testing.T) {
	r := newBench(t)
	stage, splits := shapes[0].stage(r, 2, 20000)
	stage.Reduce = "SELECT k, sum(g) / 7 AS mean FROM side0 GROUP BY k ORDER BY k"
	stage.Columns = []piece.Column{{Name: "k", Type: "BIGINT"}, {Name: "mean", Type: "DOUBLE"}}
	pieces := paths(r.run(Task{Op: Map, Stage: stage, Inputs: splits[:1]}), r.run(Task{Op: Map, Stage: stage, Inputs: splits[1:]}))
	part := paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: pieces, Publish: true}))[0]
	alone, half, all := r.repack(stage, part), r.repack(stage, part, pieces[0]), r.repack(stage, part, pieces...)
	if 10*half > 6*alone || 100*all > alone {
		t.Errorf("%d bytes alone, %d against half of the pieces, %d against all", alone, half, all)
	}
}

func TestEveryTypeCanBePacked(t *testing.T) {
	r := newRig(t, Config{})
	for _, rows := range []string{"true", "false"} {
		stage := r.literal("SELECT range * 3 + row_number() OVER () AS k, t.* EXCLUDE (empty_struct) FROM test_all_types() t, range(50) WHERE "+rows, piece.KeyTerm{Expr: "k"})
		whole := paths(r.run(Task{Op: Combine, Stage: stage, Inputs: paths(r.run(Task{Op: Map, Stage: stage}))}))
		empty := paths(r.run(Task{Op: Combine, Stage: stage}))
		part := paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: whole, Publish: true}))[0]
		r.repack(stage, part, whole...)
		equal(t, r.repack(stage, part, empty...), r.repack(stage, part))
	}
}

// Sites choose their effort apart, so a part must not depend on how its pieces were coded.
func TestDenseCodingChangesNoPart(t *testing.T) {
	r := newRig(t, Config{})
	const word = "['freight', 'search', 'api', 'track', 'orders', 'invoice', 'static', 'depots'][1 + (md5_number_lower(range || '-%d') %% 8)::INT]"
	stage := r.literal(fmt.Sprintf("SELECT range AS k, concat_ws('/', "+strings.Repeat(word+", ", 6)+"'') AS url FROM range(20000)", 1, 2, 3, 4, 5, 6), piece.KeyTerm{Expr: "k"})
	mapped := paths(r.run(Task{Op: Map, Stage: stage}))
	var parts [][]byte
	var pieceSizes, packedSizes []int
	for _, dense := range []bool{false, true} {
		pieces := paths(r.run(Task{Op: Combine, Stage: stage, Inputs: mapped, Dense: dense}))
		part := paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: pieces, Publish: true}))
		packed := paths(r.run(Task{Op: Pack, Stage: stage, Inputs: part, Dense: dense}))
		rebuilt := paths(r.run(Task{Op: Unpack, Stage: stage, Inputs: packed}))
		parts = append(parts, r.read(part[0]), r.read(rebuilt[0]))
		pieceSizes, packedSizes = append(pieceSizes, len(r.read(pieces[0]))), append(packedSizes, len(r.read(packed[0])))
	}
	quick := paths(r.run(Task{Op: Combine, Stage: stage, Inputs: mapped, Quick: true}))
	parts = append(parts, r.read(paths(r.run(Task{Op: Reduce, Stage: stage, Inputs: quick, Publish: true, Quick: true}))[0]))
	if size := len(r.read(quick[0])); size <= pieceSizes[0] {
		t.Errorf("a quick piece takes %d bytes, and a tight one %d", size, pieceSizes[0])
	}
	if len(slices.CompactFunc(parts, bytes.Equal)) > 1 {
		t.Error("the parts differ")
	}
	if pieceSizes[1] >= pieceSizes[0] || packedSizes[1] >= packedSizes[0] {
		t.Errorf("tight and dense, pieces take %v bytes and packed parts %v", pieceSizes, packedSizes)
	}
}
