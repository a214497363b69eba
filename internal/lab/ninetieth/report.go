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

func median(all []time.Duration) time.Duration { return slices.Sorted(slices.Values(all))[len(all)/2] }

func (i Idle) String() string {
	return fmt.Sprintf("%.1f%%; the lead %.1f%%, the voter %.1f%%", 100*i.BusiestPlain, 100*i.Lead, 100*i.Member)
}

// Print writes what was measured beside its target.
func (r Report) Print(to io.Writer) {
	w := tabwriter.NewWriter(to, 0, 0, 3, ' ', 0)
	defer w.Flush()
	row := func(what, measured, target string) { fmt.Fprintf(w, "%s\t%s\t%s\n", what, measured, target) }
	if len(r.Last.Starts) == 0 {
		return
	}
	fmt.Fprintf(to, "%d nights: %d loads, %d splits in %d distinct files, %d jobs with their outputs; aged in %.0f s\n\n",
		r.Nights, r.Loaded.Loads, r.Loaded.Splits, r.Loaded.Files, r.Nights*r.Jobs, r.Ageing.Seconds())
	row("", "MEASURED", "TARGET")
	row(fmt.Sprintf("tasks ready, slowest of %d jobs, first night", r.AtOnce), seconds(r.First.Starts...), "")
	row("  on the last night", seconds(r.Last.Starts...), "2 s")
	if first, last := median(r.First.Starts), median(r.Last.Starts); first != never && last != never {
		row("  last over first, at the median", fmt.Sprintf("%.2f", float64(last)/float64(first)), "1.2")
	}
	row("  allocated by the lead, first and last night", megabytes(r.First.StartWork)+", "+megabytes(r.Last.StartWork), "")
	row("first task done, one job, first and last night", seconds(r.First.Alone, r.Last.Alone), "")
	row("the ledger, a night", megabytes(r.LedgerANight())+"; in all "+megabytes(r.Last.Ledger), "5 MB")
	row("an idle node, first night", r.First.Idle.String(), "")
	row("  on the last night", r.Last.Idle.String(), "1%")
	row("  allocated by the lead, first and last night", megabytes(r.First.IdleWork)+", "+megabytes(r.Last.IdleWork), "")
	if r.AllNights > 0 {
		row("first task done, a job over all nights", seconds(r.AllNights), "30 s")
		row("  the lead's memory meanwhile", megabytes(r.AllNightsMemory), "")
	}
	if r.LeadMemory > 0 {
		row("the lead's memory during the night", megabytes(r.LeadMemory), "2 GB")
	}
	if r.TakeOver > 0 {
		row(fmt.Sprintf("a new lead of %d nodes, to a first task done", r.Nodes), fmt.Sprintf("%s, %d needless copies", seconds(r.TakeOver), r.TakeOverCopies), "10 s, 0")
	}
	if r.FarLoads > 0 {
		row("a far site's load, beside 100 loaders", seconds(r.FarLoad), "3 s")
		row("100 loaders at the far site", seconds(r.FarLoads), "")
	}
	if r.Revote > 0 {
		row("a wiped voter, over 40 Mbps and 200 ms", seconds(r.Revote), "300 s")
	}
	if r.Revote > 0 && r.Outage > 0 {
		row(fmt.Sprintf("outputs' files copied for an outage of %v", r.Outage), fmt.Sprint(r.OutageCopies), "0")
	}
}
