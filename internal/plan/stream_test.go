package plan

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
)

// stream runs a program's stage over two maps of the same four rows.
func stream(t *testing.T, config kernel.Config, program piece.Program) (lines []string, err error) {
	config.Dir = t.TempDir()
	pool := kernel.NewPool(config)
	defer pool.Close()
	table := Table{Name: "t", Columns: []piece.Column{{Name: "id", Type: "INTEGER"}, {Name: "some text", Type: "VARCHAR"}}}
	stage := Stream(table, program).Stages[0]
	stage.Sides[0].Map = `WITH input AS (FROM (VALUES (1, 'b a'), (2, NULL), (4, '\N'), (3, E'a c\nd')) v(id, "some text")) ` + stage.Sides[0].Map
	run := func(op kernel.Op, inputs ...string) string {
		if err != nil {
			return ""
		}
		var result kernel.Result
		if result, err = pool.Run(t.Context(), kernel.Task{Op: op, Stage: &stage, Inputs: inputs, Dir: t.TempDir(), Publish: true}); err != nil {
			return ""
		}
		return result.Outputs[0].Path
	}
	part := run(kernel.Reduce, run(kernel.Combine, run(kernel.Map)), run(kernel.Map))
	if err != nil && strings.Contains(err.Error(), "cannot confine") {
		t.Skip(err)
	} else if err != nil {
		return nil, err
	}
	err = pool.Read(t.Context(), []string{part}, stage.Columns, func(row []*string) error {
		lines = append(lines, *row[0]+"="+*row[1])
		return nil
	})
	return lines, err
}

func TestProgramCountsWords(t *testing.T) {
	const sum = `#!/bin/sh
		while read -r word n; do
			if [ "$word" != "$last" ] && [ -n "$last" ]; then printf '%s\t%d\n' "$last" $total; total=0; fi
			last=$word total=$((total + n))
		done
		printf '%s\t%d\n' "$last" $total`
	got, err := stream(t, kernel.Config{Programs: true}, piece.Program{
		Mapper: `cut -f 2 | tr ' ' '\n' | sed 's/$/\t1/'`, Combiner: "sum.sh", Reducer: "./sum.sh", Files: map[string][]byte{"sum.sh": []byte(sum)},
	})
	if want := `\N=2 \\N=2 a=4 b=2 c\nd=2`; err != nil || strings.Join(got, " ") != want {
		t.Errorf("got %q, %v; want %s", got, err, want)
	}
}

func TestBadProgramFailsItsJob(t *testing.T) {
	for want, program := range map[string]piece.Program{
		"runs no programs":                        {Mapper: "cat"},
		"the reducer (false) ended with":          {Reducer: "false"},
		`wrote the key "new", which it had not`:   {Combiner: "cat; echo new"},
		`wrote a line that is not UTF-8: "a\xff"`: {Mapper: `printf 'a\377'`},
	} {
		_, err := stream(t, kernel.Config{Programs: want != "runs no programs"}, program)
		if kernel.ClassOf(err) != kernel.Query || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
