package driver

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
	"braid/internal/base/shell"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
	"braid/internal/source/origin"
)

// This file finds which sites are behind with a job's input. Package await makes
// the decision that needs judgement; the rest is what the ledger says outright.

// A lack is one way for a site to be behind, in the words that tell of it.
type lack string

const (
	unloaded   lack = "has not loaded"
	partly     lack = "has loaded only what the job's filter rules out in"
	unreached  lack = "is out of reach, and may have more to load of"
	unfinished lack = "delivers its rows piece by piece, and may have more of"
	unsealed   lack = "has not sealed"
	loading    lack = "is still loading"
	// This is said of any load that failed, was refused or was killed.
	abandoned  lack = "gave up a load of"
	incomplete lack = "has lost rows or a _SUCCESS file in"
	behind     lack = "is behind with"
	// A watermark's column that the table lacks is no site's fault, and no wait would bring it.
	unmarked lack = "lacks its watermark's column"
	unlisted lack = "cannot be asked to list its files"
	// Rows that have expired are no site's fault, and will never come.
	expired lack = "have expired"
)

// A delay is what one site lacks of one table.
type delay struct {
	table      string
	site       piece.Site
	lack       lack
	partitions []string
	// seals would cover unloaded partitions, in a table that is sealed by declared columns.
	seals []string
	// archived names an object for which an incomplete partition waits, if there is one.
	archived string
	// refusal says why one of them has a file that is refused, if it has. Nobody but the user will mend that.
	refusal string
	// forgotten says that the site has lost the record of some loads, and no loader has failed.
	forgotten bool
	// doubles says that the table may have some of the site's rows twice.
	doubles bool
	// label is one that partly loaded partitions lack, if the job reads others that they have. At a site that is behind, it
	// names the slowest sink.
	label string
	// passedOver says that no site has the partitions, and the table has later ones.
	passedOver bool
	// watermark is that of a site which is behind, or zero if it has none. The job needs it to reach bound, or needs any if that is zero.
	watermark, bound time.Time
}

func (d delay) isHopeless() bool { return d.lack == expired || d.lack == unmarked || d.refusal != "" }

// sameSource reports whether two delays are of one table and site.
func (d delay) sameSource(other delay) bool { return d.table == other.table && d.site == other.site }

// namedAtMost is how many delays, and partitions of each, a message spells out.
const namedAtMost = 5

func (d delay) String() string {
	if d.lack == expired {
		return fmt.Sprintf("the rows of table %s up to %s have expired, and the job's filter names some of their dates", d.table, d.partitions[0])
	}
	if d.lack == behind || d.lack == unmarked {
		return describeWatermark(d)
	}
	if d.doubles {
		return fmt.Sprintf("site %s has loaded a file into table %s that another site has loaded too, or that a drop has missed", d.site, d.table)
	}
	if d.forgotten {
		return fmt.Sprintf("site %s may have lost its newest loads of table %s", d.site, d.table)
	}
	if d.refusal != "" {
		return d.refusal
	}
	if d.archived != "" {
		return fmt.Sprintf("site %s cannot read table %s: %s %v", d.site, d.table, d.archived, origin.ErrArchived)
	}
	if len(d.partitions) > 0 && d.partitions[0] == "" { // which stands for any partition
		return fmt.Sprintf("site %s %s its files of table %s", d.site, d.lack, d.table)
	}
	what := strings.Join(d.partitions, ", ")
	if len(d.partitions) > namedAtMost {
		what = fmt.Sprintf("%s and %d more partitions", d.partitions[0], len(d.partitions)-1)
	}
	if d.passedOver {
		return fmt.Sprintf("site %s %s %s of table %s, which no site has loaded though later ones have come", d.site, d.lack, what, d.table)
	}
	if d.label != "" {
		return fmt.Sprintf("site %s has loaded only part of %s of table %s, without its usual %s", d.site, what, d.table, d.label)
	}
	return fmt.Sprintf("site %s %s of table %s", d.site, strings.TrimSpace(string(d.lack)+" "+what), d.table)
}

// MissingInput says what a job's input lacks.
type MissingInput struct {
	// Warnings tell of missing data that the job does not wait for.
	Warnings []string
	// expired are those of the Warnings that tell of rows which a retention policy has dropped.
	expired []string
	delays  []delay
	// outranked are the delays that another reason for the same site has displaced.
	outranked []delay
	// advice has a further remedy for some tables and sites that have not loaded.
	advice map[tabledb.Shortfall]string
	// retirement says how to stop waiting for some of those for good.
	retirement map[tabledb.Shortfall]string
	// cutoffs has the lowest watermark of each table that the job reads only up to that.
	cutoffs map[string]time.Time
	// marked are the tables whose watermarks have yet to be judged.
	marked []markedTable
}

// Why says which sites are behind. It is empty if none is.
func (v MissingInput) Why() string {
	var sentences []string
	for _, d := range v.delays[:min(len(v.delays), namedAtMost)] {
		sentences = append(sentences, d.String())
	}
	if more := len(v.delays) - namedAtMost; more > 0 {
		sentences = append(sentences, fmt.Sprintf("and %d more are behind", more))
	}
	return strings.Join(sentences, "; ")
}

// Remedy says what would let the job go on, with what gives up no rows first. Some site must be behind.
func (v MissingInput) Remedy(id tabledb.JobID) string {
	d := v.delays[0]
	atSite := ""
	switch d.lack {
	case expired:
		atSite = "raise the filter's lower bound; "
	case unloaded, partly:
		key := tabledb.Shortfall{Table: d.table, Site: d.site}
		nothing, seals := "nothing", d.partitions
		if d.lack == partly {
			nothing = "nothing more"
		}
		if len(d.seals) > 0 {
			seals = d.seals
		}
		atSite = fmt.Sprintf("the job starts once that is loaded; %sif site %s has %s to load, run `braid seal %s %s` there; %s",
			v.advice[key], d.site, nothing, d.table, shellWords(seals), v.retirement[key])
	case behind, unmarked:
		atSite = remedyForWatermark(d)
	case unfinished:
		atSite = remedyForUnfinished(d)
	case unsealed:
		atSite = fmt.Sprintf("once site %s has loaded all it has, run `braid seal %s %s` there; ", d.site, d.table, shellWords(d.partitions))
	case incomplete:
		atSite = fmt.Sprintf("let their writer finish, or bring those files back, or, if they are complete as they are, repeat `braid attach` at %s; ", d.site)
		if d.refusal != "" {
			atSite = "only jobs that may read that file's partition fail; correct the file or move it away, and retry; "
		} else if d.archived != "" {
			atSite = "restore it in the store, and the job goes on by itself; "
		}
	case abandoned:
		if atSite = v.advice[repaymentKey(d.table, d.site)]; d.doubles {
			return strings.TrimSuffix(atSite, "; ")
		}
	}
	return fmt.Sprintf("%sto go on without it, run `braid retry %s --allow-partial`", atSite, id)
}

// remediedAtOnce is how many partitions, or ranges of them, a remedy names: a quarter's days.
const remediedAtOnce = 92

// shellWords spells partitions for a command line. It names none if one of them stands for all.
func shellWords(partitions []string) string {
	if slices.Contains(partitions, "") {
		return ""
	}
	var words []string
	ranges := period.Ranges(partitions)
	for _, p := range ranges[:min(len(ranges), remediedAtOnce)] {
		words = append(words, shell.Word(p))
	}
	return strings.Join(words, " ")
}

// askAbout adds one table's questions. Their answers go into the verdict.
func (in Inspection) askAbout(q *questionnaire, v *MissingInput, outline *tabledb.Outline) {
	table := outline.Table
	if len(table.SealBy) > 0 {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: outline.Begun(), Naming: table.SealBy}, func(passed plan.PartitionAnswer) {
			v.add(table, unsealed, missingSeals(table, passed))
		})
	}
	in.askAboutFailedLoads(q, v, outline)
	in.noteDarkGrants(v, table)
	if table.Watermark.Column != "" {
		in.askAboutWatermarks(q, v, outline)
	}
	var bounded lowerBounds
	gone := slices.DeleteFunc(slices.Clone(table.Retention.Expired), func(s piece.Split) bool { return s.Rows == 0 })
	passedOver := table.Retention.NeverLoaded()
	if table.WaitsByPartitions() || len(gone)+len(passedOver) > 0 {
		in.askAboutDates(q, v, outline, &bounded)
	}
	if len(gone)+len(passedOver) > 0 {
		question := plan.PartitionQuestion{Table: table.Name, StandIns: gone, Partitions: passedOver}
		if table.Retention.SomeAreBack() {
			question = plan.PartitionQuestion{Table: table.Name, Partitions: table.Retention.StillGone()}
		}
		q.ask(question, func(passed plan.PartitionAnswer) { v.noteExpired(q, table, passed, bounded) })
	}
	in.askAboutReloaded(q, v, outline)
	v.askAboutColumns(q, table)
	v.askAboutAttached(q, table)
}

// askAboutColumns warns a job that reads a column in rows which have lost their values of it, or never had any.
func (v *MissingInput) askAboutColumns(q *questionnaire, table tabledb.Table) {
	for _, gap := range table.ColumnGaps() {
		v.Warnings = append(v.Warnings, fmt.Sprintf("table %s: %s", table.Name, gap))
	}
	emptied := table.EmptiedIn()
	for _, column := range slices.Sorted(maps.Keys(emptied)) {
		q.ask(plan.PartitionQuestion{Table: table.Name, Partitions: emptied[column], Column: column}, func(passed plan.PartitionAnswer) {
			if len(passedByAny(passed)) > 0 {
				v.Warnings = append(v.Warnings, fmt.Sprintf("column %s of table %s is NULL in rows that were loaded before it was dropped; "+
					"`braid tables %[2]s` counts them, and `braid load --replace` reads their files again", column, table.Name))
			}
		})
	}
}

// isHopeless reports whether the job lacks rows that no wait would bring.
func (v MissingInput) isHopeless() bool { return slices.ContainsFunc(v.delays, delay.isHopeless) }

// hasDoubles reports whether the job may read some rows twice.
func (v MissingInput) hasDoubles() bool {
	return slices.ContainsFunc(v.delays, func(d delay) bool { return d.doubles })
}

// add keeps one reason for each site and table: one that no seal would get past, or else the first.
// Nobody is late with what has expired, unless a load of it has failed since. Package await has seen to that for unloaded dates.
func (v *MissingInput) add(table tabledb.Table, lack lack, bySite map[piece.Site][]string) {
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		d := delay{table: table.Name, site: site, lack: lack, partitions: bySite[site]}
		if lack != abandoned && lack != unloaded {
			d.partitions = slices.DeleteFunc(d.partitions, table.Retention.HasExpired)
		}
		if (lack == unloaded || lack == partly) && len(table.SealBy) > 0 {
			d.seals = sealsFor(table.Begun(), d.partitions)
		}
		switch i := slices.IndexFunc(v.delays, d.sameSource); {
		case len(d.partitions) == 0:
		case i < 0:
			v.delays = append(v.delays, d)
		case (lack == abandoned || lack == incomplete) && v.delays[i].lack != abandoned:
			v.outranked = append(v.outranked, v.delays[i])
			v.delays[i] = d
		case v.delays[i].lack != unsealed:
			v.outranked = append(v.outranked, d)
		}
	}
}

func (v *MissingInput) doubt(table tabledb.Table, doubts []string) {
	if len(doubts) > 0 {
		v.Warnings = append(v.Warnings, doubtOf(table.Name, doubts[:min(len(doubts), namedAtMost)]))
	}
}

// loadedAt is the site where a load was made. The heir of a retired site holds its
// rows, but has not taken on its habit of loading.
func loadedAt(load tabledb.Load) piece.Site {
	if load.Loader == "" {
		return load.Site
	}
	return load.Loader.Site()
}

func passedByAny(passed plan.PartitionAnswer) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(passed...))))
}

func missingSeals(table tabledb.Table, passed plan.PartitionAnswer) map[piece.Site][]string {
	missing := map[piece.Site][]string{}
	for _, seal := range table.Unsealed(passedByAny(passed)) {
		missing[seal.Site] = append(missing[seal.Site], seal.Partition)
	}
	return missing
}

func partitionsOf(loads ...tabledb.Load) (partitions []string) {
	for _, load := range loads {
		for _, p := range load.Partitions {
			partitions = append(partitions, p.Name)
		}
	}
	return partitions
}

// shortfalls gives what a job goes without if it runs now. A site that is behind
// and dark is left out altogether, or the job would wait for its older rows.
// One that is in reach holds the job itself for rows that may count twice, and then says what else it lacks.
func (v MissingInput) shortfalls(reachable func(piece.Site) bool) (all []tabledb.Shortfall) {
	for _, d := range v.delays {
		if d.doubles && reachable(d.site) || slices.ContainsFunc(all, func(s tabledb.Shortfall) bool { return s.Table == d.table && s.Site == d.site }) {
			continue
		}
		s := tabledb.Shortfall{Table: d.table, Site: d.site, Why: d.String(), LeftOut: !d.isHopeless() && !reachable(d.site)}
		if s.LeftOut {
			s.Why += ", and was out of reach, so none of its rows were read"
		}
		all = append(all, s)
	}
	return all
}
