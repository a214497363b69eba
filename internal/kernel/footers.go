package kernel

import (
	"fmt"
	"slices"

	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
)

// A question is a query of one of DuckDB's functions that read Parquet's footers.
type question struct{ columns, function, where string }

// footers answers questions about files. A statement costs more than reading a small file does, so each is asked once of all
// the files that are read together. Paths are as DuckDB should have them.
type footers struct {
	db       *duck.DB
	together []string
	answers  map[question]map[string][][]string // by path
}

func footersOf(db *duck.DB, together ...string) *footers {
	return &footers{db, together, map[question]map[string][][]string{}}
}

func (f *footers) ask(path string, q question) ([][]string, error) {
	byPath, asked := f.answers[q]
	if !asked && len(f.together) > 1 {
		byPath = f.askAll(q)
		f.answers[q] = byPath
	}
	if rows, known := byPath[path]; known {
		return rows, nil
	}
	return f.db.Select(q.of(path))
}

// askAll gives nil if any file is amiss. Each is then asked by itself, so that the error is that file's.
func (f *footers) askAll(q question) map[string][][]string {
	q.columns = "file_name, " + q.columns
	rows, err := f.db.Select(q.of(f.together...))
	if err != nil || slices.ContainsFunc(rows, func(row []string) bool { return !slices.Contains(f.together, row[0]) }) {
		return nil
	}
	byPath := map[string][][]string{}
	for _, path := range f.together {
		byPath[path] = nil
	}
	for _, row := range rows {
		byPath[row[0]] = append(byPath[row[0]], row[1:])
	}
	return byPath
}

func (q question) of(paths ...string) string {
	return fmt.Sprintf("SELECT %s FROM %s(%s) WHERE %s", q.columns, q.function, sqltext.List(paths), q.where)
}
