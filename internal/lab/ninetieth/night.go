package ninetieth

// This file is the reference night: its sites, its tables, and what its loads say of their splits.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duck"
)

// A night's 60 TB of logs are so many rows, and so many bytes once they are Parquet.
const nightRows, nightBytes = 889e9, 14e12

// The true cluster has so many slots. A small load's splits are of about smallSplit bytes.
const clusterSlots, smallSplit = 8000, 8 << 20

type site struct {
	name  piece.Site
	share float64 // of the rows
}

// The first is the largest, and the last is behind the slowest links.
var sites = []site{{"hamburg", .40}, {"chicago", .20}, {"osaka", .15}, {"mumbai", .10}, {"santiago", .07}, {"lagos", .05}, {"sydney", .03}}

type table struct {
	name    string
	share   float64 // of the rows
	columns []column
}

// A column is a name and a type. Each table's first two are its day and its time of day.
type column struct{ name, kind string }

func columnsOf(list string) (columns []column) {
	for each := range strings.SplitSeq("day DATE, "+list, ", ") {
		name, kind, _ := strings.Cut(each, " ")
		columns = append(columns, column{name, kind})
	}
	return columns
}

var tables = []table{
	{"scans", 40. / 104, columnsOf("scanned_at TIMESTAMP, shipment VARCHAR, depot VARCHAR, status VARCHAR, label VARCHAR")},
	{"readings", 24. / 104, columnsOf("read_at TIMESTAMP, sensor BIGINT, depot VARCHAR, grams BIGINT, celsius DOUBLE, frame VARCHAR")},
	{"stock", 16. / 104, columnsOf("moved_at TIMESTAMP, sku BIGINT, depot VARCHAR, delta BIGINT")},
	{"shipments", 12. / 104, columnsOf("booked_at TIMESTAMP, shipment VARCHAR, customer BIGINT, route BIGINT, service VARCHAR, grams BIGINT, price DOUBLE")},
	{"payments", 12. / 104, columnsOf("paid_at TIMESTAMP, shipment VARCHAR, card BIGINT, region VARCHAR, amount DOUBLE")},
}

// depots is a small table of true rows, for the jobs that are run to their end.
var depots = table{name: "depots", columns: columnsOf("opened_at TIMESTAMP, depot VARCHAR, docks BIGINT")}

func (t table) apiColumns() (columns []*api.Column) {
	for _, c := range t.columns {
		columns = append(columns, &api.Column{Name: c.name, Type: c.kind})
	}
	return columns
}

// rollup is a job over the hours from one to the end of a day, or with no day over all that is kept.
func (t table) rollup(day time.Time, fromHour int) string {
	filter := fmt.Sprintf("hour(%s) >= %d", t.columns[1].name, fromHour)
	if !day.IsZero() {
		filter = fmt.Sprintf("day = DATE '%s' AND %s >= TIMESTAMP '%[1]s %02[3]d:00:00'", day.Format(time.DateOnly), t.columns[1].name, fromHour)
	}
	return fmt.Sprintf("SELECT %s, count(*) AS n, max(%s) AS last FROM %s WHERE %s GROUP BY 1", t.columns[2].name, t.columns[1].name, t.name, filter)
}

// A standIn is a Parquet file of one row, from which any number with other hashes can be made.
type standIn []byte

const serialMark = "serial-0123456789abcdef"

func newStandIn(dir string, t table, day time.Time) (standIn, error) {
	values := map[string]string{"DATE": "'" + day.Format(time.DateOnly) + "'", "TIMESTAMP": "'" + day.Format(time.DateOnly) + " 23:59:00'", "VARCHAR": "'m'"}
	var selected []string
	for _, c := range t.columns {
		value, ok := values[c.kind]
		if !ok {
			value = "1"
		}
		selected = append(selected, fmt.Sprintf("%s::%s AS %s", value, c.kind, c.name))
	}
	path := filepath.Join(dir, fmt.Sprint(t.name, rand.Uint64(), ".parquet"))
	defer os.Remove(path)
	db, err := duck.Open(fmt.Sprintf("COPY (SELECT %s) TO %s (KV_METADATA {note: '%s'})", strings.Join(selected, ", "), sqltext.Quote(path), serialMark))
	if err != nil {
		return nil, err
	}
	db.Close()
	return os.ReadFile(path)
}

func (s standIn) another() []byte {
	return bytes.Replace(s, []byte(serialMark), fmt.Appendf(nil, "serial-%016x", rand.Uint64()), 1)
}

// statsOf describes the index'th of a load's splits. Logs come in order of time, and their other columns are scattered.
func statsOf(t table, day time.Time, index, of int, rows int64) (stats []*api.ColumnStats) {
	clock := func(i int) string {
		return day.Add(time.Duration(i) * (86399 * time.Second / time.Duration(of))).Format(time.DateTime)
	}
	for _, c := range t.columns {
		least, most, distinct := fmt.Sprint(rand.IntN(2)), fmt.Sprint(40_000_000-rand.IntN(1e5)), rows/int64(2+rand.IntN(8))+1
		switch c.kind {
		case "DATE":
			least, most, distinct = day.Format(time.DateOnly), day.Format(time.DateOnly), 1
		case "TIMESTAMP":
			least, most = clock(index), clock(index+1)
		case "VARCHAR":
			least, most = fmt.Sprintf("HAM-%010d", rand.IntN(1e5)), fmt.Sprintf("syd-%010d", 9999999999-rand.IntN(1e5))
		}
		stats = append(stats, &api.ColumnStats{Column: c.name, Min: []byte(least), Max: []byte(most), Distinct: distinct, Bytes: rows*8 + rand.Int64N(rows), Sketch: sketchOf(distinct)})
	}
	return stats
}

// sketchOf has the registers of a HyperLogLog that has seen about so many values.
func sketchOf(distinct int64) []byte {
	registers, rank := make([]byte, len(piece.NewSketch(nil))), byte(0)
	for n := distinct / int64(len(registers)); n > 0; n /= 2 {
		rank++
	}
	for i, noise := 0, rand.Uint64(); i < len(registers) && rank > 0; i++ {
		registers[i] = rank + byte(noise>>i&1)
	}
	return registers
}

// sourcesOf makes up a load's input files.
func sourcesOf(partition string, count int) (sources []*api.Source) {
	for range count {
		content := sha256.Sum256(binary.BigEndian.AppendUint64(nil, rand.Uint64()))
		print := &api.Fingerprint{Content: content[:len(piece.ID{})], Path: rand.Uint64(), Name: rand.Uint64(), FirstRow: rand.Uint64()}
		for i := range uint64(8) {
			print.Sample = append(print.Sample, i<<40+rand.Uint64N(1<<40))
		}
		sources = append(sources, &api.Source{Id: content[len(content)-len(piece.ID{}):], Partition: partition, Fingerprint: print})
	}
	return sources
}
