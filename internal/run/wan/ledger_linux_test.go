package wan

import (
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/scenario"
	"braid/internal/ledger"
	"braid/internal/ledger/voter"
)

var seed = flag.Uint64("seed", 1, "draws BenchmarkLedger's links")

func TestMain(m *testing.M) {
	voter.RunChildIfAsked()
	os.Exit(m.Run())
}

// BenchmarkLedger times writes at seven sites while all 42 links are full. The links
// are drawn as the benchmark's are. Times are multiples of each site's idle median.
func BenchmarkLedger(b *testing.B) {
	var sites []scenario.Site
	var nodes []piece.Node
	for _, name := range []piece.Site{"a", "b", "c", "d", "e", "f", "g"} {
		sites, nodes = append(sites, scenario.Site{Name: name}), append(nodes, piece.Node(name+"/0"))
	}
	links, mbps := scenario.FullMesh(sites, 0, 0), map[[2]piece.Site]float64{}
	draw := rand.New(rand.NewPCG(*seed, 0))
	for i := range links {
		l := &links[i]
		l.Mbps, l.RTTms = math.Round(math.Pow(50, draw.Float64())), float64(30+draw.IntN(220))
		mbps[l.Between], mbps[[2]piece.Site{l.Between[1], l.Between[0]}] = l.Mbps, l.Mbps
	}
	_, ends := startEnds(b, sites, links)
	var books []*ledger.Ledger
	for _, e := range ends {
		dir := b.TempDir()
		must(b, voter.Found(dir, nodes))
		v, err := voter.Start(e.mesh, voter.Config{Dir: dir, Log: slog.Default()})
		must(b, err)
		b.Cleanup(func() { v.Close() })
		books = append(books, v.Ledger())
	}
	timeWrites(b, books, 8*time.Second) // the voters meet
	idle := timeWrites(b, books, 8*time.Second)
	for from, to := range pairs(ends) {
		(&bench{B: b, shape: shape{mbps: mbps[[2]piece.Site{from.site(), to.site()}]}}).flood(from, to)
	}
	ramp := timeWrites(b, books, 5*time.Second)
	used := func() (sum float64) {
		for from, to := range pairs(ends) {
			sum += float64(from.Stats()[to.site()].Delivered) / mbps[[2]piece.Site{from.site(), to.site()}] / bytesPerMbit
		}
		return 100 * sum / float64(len(mbps))
	}
	before, began := used(), time.Now()
	full := timeWrites(b, books, 30*time.Second)
	b.ReportMetric((used()-before)/time.Since(began).Seconds(), "goodput%")
	b.ReportMetric(idle[0][0], "idle-s")
	for name, times := range map[string][][]float64{"idle": idle, "ramp": ramp, "full": full} {
		var ratios []float64
		for site := range times {
			for _, took := range times[site] {
				ratios = append(ratios, took/idle[site][len(idle[site])/2])
			}
		}
		slices.Sort(ratios)
		b.ReportMetric(ratios[len(ratios)/2], name+"-p50")
		b.ReportMetric(ratios[len(ratios)*99/100], name+"-p99")
	}
	b.ReportMetric(0, "ns/op")
}

// timeWrites submits jobs at every site, and returns each site's seconds in rising order.
func timeWrites(b *testing.B, books []*ledger.Ledger, d time.Duration) [][]float64 {
	times, end := make([][]float64, len(books)), time.Now().Add(d)
	var wg sync.WaitGroup
	for i, book := range books {
		wg.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				spec := ledger.Spec{RequestID: fmt.Sprint(rand.Int64()), User: "ada", Now: began, SQL: "SELECT 1"}
				if _, err := book.Submit(b.Context(), spec, "a", nil, true); err != nil {
					b.Error(err)
				}
				times[i] = append(times[i], time.Since(began).Seconds())
				time.Sleep(100 * time.Millisecond)
			}
			slices.Sort(times[i])
		})
	}
	wg.Wait()
	return times
}
