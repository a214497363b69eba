package driver

import (
	"fmt"
	"os"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	os.Exit(m.Run())
}

func TestAJobIsPlannedFromTheLoadsThatItReads(t *testing.T) {
	pool := kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	defer pool.Close()
	table := tabledb.Table{Name: "Scans", Columns: []piece.Column{{Name: "day", Type: "INTEGER"}}}
	for night := range 90 {
		day := fmt.Sprint(night)
		table.Loads = append(table.Loads, tabledb.Load{
			ID: piece.Owner(day), Site: "a", Partitions: []tabledb.Partition{{Name: "day=" + day, Rows: 100}},
			Splits: tabledb.SplitList{Rows: 100}, Stats: []piece.Stats{{Column: "day", Min: day, Max: day}},
		})
	}
	for sql, nights := range map[string]int{
		"SELECT count(*) FROM scans WHERE day = 89":                                    1,
		"FROM scans WHERE day >= 83":                                                   7,
		"FROM scans a JOIN scans b ON a.day = b.day + 1 WHERE a.day = 9 AND b.day = 8": 2,
		"FROM scans WHERE day = 89 UNION ALL FROM scans":                               90,
	} {
		spec := ledger.Spec{SQL: sql}
		p, err := plan.Make(t.Context(), pool, Query(spec, []tabledb.Table{table}))
		if err != nil {
			t.Fatal(err)
		}
		tables, err := Narrow(t.Context(), pool, p.Stages, []tabledb.Table{table})
		if err != nil {
			t.Fatal(err)
		}
		if rows := Query(spec, tables).Tables[0].Sites[0].Rows; rows != int64(100*nights) {
			t.Errorf("%s is planned for %d rows, want those of %d nights", sql, rows, nights)
		}
	}
}
