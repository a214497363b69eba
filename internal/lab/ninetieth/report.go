package ninetieth

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// LedgerANight is the ledger's growth, in bytes. It counts past revisions that have yet to be compacted.
func (r Report) LedgerANight() int64 { return (r.Last.Ledger - r.First.Ledger) / int64(r.Nights-1) }

func seconds(times ...time.Duration) string {
	var words []string
	for _, d := range times {
		if d == never {
			words = append(words, "never")
		} else {
			words = append(words, fmt.Sprintf("%.2f s", d.Seconds()))
		}
	}
	return strings.Join(words, ", ")
}

func megabytes(n int64) string { return fmt.Sprintf("%.2f MB", float64(n)/1e6) }

func median[T time.Duration | float64](all []T) T {
	return slices.Sorted(slices.Values(all))[len(all)/2]
}

func (n Night) idle() string {
	return fmt.Sprintf("%.1f%% at the median, %.1f%% at most", 100*median(n.IdleCores), 100*slices.Max(n.IdleCores))
}

// Print writes what was measured beside its target.
func (r Report) Print(to io.Writer) {
	w := tabwriter.NewWriter(to, 0, 0, 3, ' ', 0)
	defer w.Flush()
	row := func(what, measured, target string) { fmt.Fprintf(w, "%s\t%s\t%s\n", what, measured, target) }
	if r.Last.Ledger == 0 {
		return
	}
	fmt.Fprintf(to, "%d nights: %d loads, %d splits in %d distinct files, %d jobs with their outputs; aged in %.0f s\n\n",
		r.Nights, r.Loaded.Loads, r.Loaded.Splits, r.Loaded.Files, r.Nights*r.Jobs, r.Ageing.Seconds())
	row("", "MEASURED", "TARGET")
	row("first task, slowest of 20 jobs, first night", seconds(r.First.Starts...), "")
	row("  on the last night", seconds(r.Last.Starts...), "2 s")
	if first, last := median(r.First.Starts), median(r.Last.Starts); first != never && last != never {
		row("  last over first, at the median", fmt.Sprintf("%.2f", float64(last)/float64(first)), "1.2")
	}
	row("  allocated by the lead, first and last night", megabytes(r.First.StartWork)+", "+megabytes(r.Last.StartWork), "")
	row("the ledger, a night", megabytes(r.LedgerANight())+"; in all "+megabytes(r.Last.Ledger), "5 MB")
	row("an idle node, first night", r.First.idle(), "")
	row("  on the last night", r.Last.idle(), "1%")
	if r.AllNights > 0 {
		row("first task of a job over all nights", seconds(r.AllNights), "30 s")
	}
	if r.LeadMemory > 0 {
		row("the lead's memory during the night", megabytes(r.LeadMemory), "2 GB")
	}
	if r.TakeOver > 0 {
		row(fmt.Sprintf("a new lead of %d nodes, to its first task", r.Nodes), fmt.Sprintf("%s, %d copies", seconds(r.TakeOver), r.TakeOverCopies), "10 s, 0 copies")
	}
	if r.FarLoads > 0 {
		row("a far site's load, beside 100 loaders", seconds(r.FarLoad), "3 s")
		row("100 loaders at the far site", seconds(r.FarLoads), "")
	}
	if r.Revote > 0 {
		row("a wiped voter, over 40 Mbps and 200 ms", seconds(r.Revote), "300 s")
	}
	if r.Revote > 0 && r.Outage > 0 {
		row(fmt.Sprintf("files copied for an outage of %v", r.Outage), fmt.Sprint(r.OutageCopies), "0")
	}
}
