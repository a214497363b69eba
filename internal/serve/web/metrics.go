package web

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"braid/internal/ledger"
	"braid/internal/run/site"
	"braid/internal/serve/survey"
)

// A sheet is the metrics of one scrape.
type sheet []prometheus.Metric

// add takes labels as names and values in turn. A name that ends in _total is a counter's.
func (s *sheet) add(name, help string, value float64, labels ...string) {
	fixed, kind := prometheus.Labels{}, prometheus.GaugeValue
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	*s = append(*s, prometheus.MustNewConstMetric(prometheus.NewDesc("braid_"+name, help, nil, fixed), kind, value))
}

func (sheet) Describe(chan<- *prometheus.Desc) {}

func (s sheet) Collect(to chan<- prometheus.Metric) {
	for _, metric := range s {
		to <- metric
	}
}

func serve(w http.ResponseWriter, r *http.Request, all ...prometheus.Collector) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(all...)
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

func nodeMetrics(source Source) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var s sheet
		v := source.Vitals()
		s.add("node_info", "The node's name.", 1, "node", string(v.Node), "site", string(v.Node.Site()))
		s.add("node_disk_free_bytes", "Free space under the data folder.", float64(v.Free))
		s.add("node_disk_size_bytes", "The size of the disk under the data folder.", float64(v.Size))
		s.add("node_certificate_expiry_timestamp_seconds", "When the node's certificate expires.", float64(v.Expires.Unix()))
		for to, link := range v.Links {
			s.add("node_sent_bytes_total", "Job data and probes that this node has carried to a site.", float64(link.Delivered), "to", string(to))
		}
		s.addTotals(v.Totals)
		serve(w, r, s, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	}
}

func (s *sheet) addTotals(t site.Totals) {
	s.add("store_held_bytes", "The size of the node's files: splits, outputs and scratch.", float64(t.Store.Held))
	s.add("store_fetched_bytes_total", "What the node has fetched from other nodes of its site.", float64(t.Store.Fetched))
	s.add("store_written_bytes_total", "What it has written into files, without what tasks spill.", float64(t.Store.Written))
	s.add("store_hashed_bytes_total", "What it has put through SHA-256.", float64(t.Store.Hashed))
	s.add("store_checked_bytes_total", "What it has read again to compare with a fast checksum.", float64(t.Store.Checked))
	for kind, c := range t.Tasks {
		add := func(name, help string, value float64) { s.add("task_"+name+"_total", help, value, "kind", kind) }
		add("runs", "Tasks that have begun. A scan is a map of a table's splits.", float64(c.Tasks))
		add("cpu_seconds", "The processor time of their kernels.", c.CPU.Seconds())
		add("input_bytes", "The size of their input files.", float64(c.Input))
		add("fetched_bytes", "What of that came from other nodes.", float64(c.Fetched))
		add("checked_bytes", "What of it was checked after it was read.", float64(c.Checked))
		add("output_bytes", "The size of the files that they made.", float64(c.Output))
	}
}

func clusterMetrics(source Source) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var s sheet
		p := source.Look(r.Context())
		voters, serving := p.Quorum()
		s.add("ledger_voters", "Members of the ledger that have a vote.", float64(voters))
		s.add("ledger_voters_serving", "Voters that serve.", float64(serving))
		if p.Ledger.Quota > 0 {
			s.add("ledger_used_bytes", "The size of the ledger's records.", float64(p.Ledger.InUse))
			s.add("ledger_file_bytes", "The size of the nearest member's database, with its free pages.", float64(p.Ledger.File))
			s.add("ledger_quota_bytes", "The size of the records above which the ledger takes no new job or load.", float64(p.Ledger.Quota))
		}
		s.add("thin_parts", "Parts of outputs that should be at two live sites, and are at fewer.", float64(p.Thin.Single+p.Thin.Unreachable))
		for _, site := range p.Sites {
			s.addSite(site)
		}
		for _, link := range p.Links {
			s.addLink(link)
		}
		s.addJobs(p.Jobs)
		s.addNight(p)
		serve(w, r, s)
	}
}

func (s *sheet) addSite(site survey.Site) {
	add := func(name, help string, value float64) { s.add("site_"+name, help, value, "site", string(site.Name)) }
	if add("up", "Whether the site's lead answers.", one(!site.Dark)); site.Dark {
		return
	}
	add("nodes_up", "Nodes that are connected to the lead.", float64(site.Up))
	add("nodes_down", "Nodes that are not.", float64(len(site.Absent)))
	add("slots", "Tasks that can run at once.", float64(site.Slots))
	add("slots_busy", "Tasks that are running.", float64(site.Busy))
	add("short_files", "Splits and parts that are on too few of the site's nodes.", float64(site.Short))
	c := site.Checkup
	if c.Failure != "" {
		return
	}
	add("lacking_parts", "Parts of outputs that the site should hold and does not.", float64(c.Lacks))
	add("disk_free_ratio", "The free share of the site's fullest disk.", c.Room)
	add("clock_offset_seconds", "How far the lead's clock is at least from this node's.", c.Ahead.Seconds())
	if lost := 0; c.Uncounted == "" {
		for _, n := range c.Lost {
			lost += n
		}
		add("lost_splits", "Splits that no live node has.", float64(lost))
	}
}

func (s *sheet) addLink(link survey.Link) {
	add := func(name, help string, value float64) {
		s.add("link_"+name, help, value, "from", string(link.From), "to", string(link.To))
	}
	add("up", "Whether the direct link works.", one(!link.Down))
	add("rate_bytes_per_second", "What the link gives when it is full; 0 until that is known.", float64(link.Rate))
	add("flow_bytes_per_second", "What the link carries now.", float64(link.Flow))
	add("backlog_bytes", "What is queued or planned for the link.", float64(link.Backlog))
	add("round_trip_seconds", "The link's round trip, without queues.", link.RTT)
}

// addJobs has series only for the jobs in trouble, so that they stay few.
func (s *sheet) addJobs(jobs []survey.Job) {
	counts := map[ledger.State]int{ledger.Waiting: 0, ledger.Running: 0, ledger.Finished: 0, ledger.Failed: 0, ledger.Cancelled: 0}
	for _, j := range jobs {
		if counts[j.State]++; j.Held {
			s.add("job_held", "The job cannot go on without a site, a seal or a split.", 1, "id", string(j.ID), "name", j.Name)
		}
		if j.Stalled {
			s.add("job_stalled", "The job holds slots without progress.", 1, "id", string(j.ID), "name", j.Name)
		}
		if j.Late > 0 {
			s.add("job_late_seconds", "By how much the job is expected to miss its deadline.", j.Late, "id", string(j.ID), "name", j.Name)
		}
	}
	for state, n := range counts {
		s.add("jobs", "Jobs that are open, or ended in the last day.", float64(n), "state", string(state))
	}
}

// addNight goes by names, so that a series outlasts the job that it tells of.
func (s *sheet) addNight(p survey.Picture) {
	for _, j := range p.Failures() {
		s.add("job_last_run_failed", "The newest job of this name or table has failed, in the last day.", 1, "name", strings.ToValidUTF8(j.Listed, "?"))
	}
	for name, at := range p.Successes {
		s.add("job_last_success_timestamp_seconds", "When the output that has this name was published.", float64(at.Unix()), "name", name)
	}
	if end := p.Forecast.End; !end.IsZero() {
		s.add("forecast_end_timestamp_seconds", "When the open jobs that are not held are expected to have ended.", float64(end.Unix()))
	}
}

func one(yes bool) float64 {
	if yes {
		return 1
	}
	return 0
}
