package node_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/internal/lab/labtest"
	"braid/internal/ledger/tabledb"
)

// BenchmarkLargestLoad commits three nights of 269,000 files, each of which is a split with statistics of 100 columns.
// All the splits of a night name one stand-in file. It reports the last night, and the most memory that any node took.
func BenchmarkLargestLoad(b *testing.B) {
	const files, width = 269_000, 100
	c, random := labtest.Start(b, labtest.Sites(3, 1)), rand.New(rand.NewPCG(1, 1))
	var columns []*api.Column
	for i := range width {
		columns = append(columns, &api.Column{Name: fmt.Sprint("k", i), Type: "BIGINT"})
	}
	stats := make([][]*api.ColumnStats, 2003) // more than a page has, so that pages compress no better than real ones
	for i := range stats {
		for _, column := range columns {
			low, high := fmt.Append(nil, random.IntN(1e4)), fmt.Append(nil, 1e9-random.IntN(1e4))
			stats[i] = append(stats[i], &api.ColumnStats{Column: column.Name, Min: low, Max: high, Distinct: random.Int64N(5e5), Bytes: random.Int64N(2e6), Sketch: make([]byte, 64)})
		}
	}
	for night := range 3 {
		offer, partition := &api.BeginLoadRequest{Table: "scans"}, fmt.Sprint("day=", night)
		for i := range files {
			offer.Sources = append(offer.Sources, randomSource(random, fmt.Sprintf("/logs/scans/%s/%d.parquet", partition, i), partition))
		}
		began := time.Now()
		load := ok(c.At("a").BeginLoad(b.Context(), offer))
		b.ReportMetric(time.Since(began).Seconds(), "begin-s")
		go load.Hold(b.Context())
		file, splits := ok(load.Put(b.Context(), 0, strings.NewReader(partition))).File, make([]*api.Split, files)
		for i := range splits {
			splits[i] = &api.Split{File: file, Rows: 500_000, Partition: partition, Stats: stats[i%len(stats)]}
		}
		began = time.Now()
		c.Must(load.Commit(b.Context(), columns, splits))
		b.ReportMetric(time.Since(began).Seconds(), "commit-s")
	}
	peak := 0
	for _, n := range c.Nodes("") {
		status := ok(os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID())))
		peak = max(peak, ok(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))))
	}
	b.ReportMetric(float64(peak)/1024, "peak-MB")
}

func randomSource(random *rand.Rand, path, partition string) *api.Source {
	id := func() []byte {
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, random.Uint64()), random.Uint32())
	}
	print := &api.Fingerprint{Content: id(), Path: random.Uint64(), Name: random.Uint64(), FirstRow: random.Uint64()}
	for hash := uint64(0); len(print.Sample) < tabledb.SampleRows; {
		hash += random.Uint64() >> 11 // the lowest hashes of 2,048 rows
		print.Sample = append(print.Sample, hash)
	}
	return &api.Source{Id: id(), Partition: partition, Path: path, Fingerprint: print}
}
