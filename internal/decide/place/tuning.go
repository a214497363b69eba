package place

import "time"

// These are the package's constants, but for the tolerances inside one numerical step. A source is
// a section of journal/placement.md unless it says otherwise; "by hand" means that no measurement chose the value.

// MaxSites is the most sites in a problem, since a set of them is one word.
const MaxSites = 64

// What things are taken to cost.
const (
	// relaySeconds is what a relay adds beyond its links' own time: it stores a piece and tells the
	// driver, which orders the next hop. Source: by hand.
	relaySeconds = 0.1
	// switchCost is the share of a group's cost that a move must save. Measured rates wobble by about
	// this much. Source: "The switching cost".
	switchCost = 0.05
	// worthMoving is the share of its time that a job must save by new seats. Rounding alone makes one
	// solution differ from the next by nearly as much. Source: journal/flapping.md.
	worthMoving = 0.01
	// WorthMerging is the largest share of its input that a merge may leave. A smaller saving is within
	// the sample's error, and does not pay for the wait. Source: by hand.
	WorthMerging = 0.93
	// thrift is the share of its time that a job gives to halve its bytes. Source: by hand.
	thrift = 0.02
	// pressing is the power of a link's remaining time by which a Gate weighs it. Source: journal/one-market.md.
	pressing = 4
	// gentle is the weight of the part of a price that is felt well short of full. Source: by hand.
	gentle = 0.01
)

// Sorting groups into kinds. Source: by hand.
const (
	// A group fits its kind if it misleads by at most a groupsPerFit-th of its bytes for each group
	// that there is, and never by more than the share looseFit.
	looseFit, groupsPerFit = 0.25, 100
	// extraKinds is how many kinds there may be, beyond one for each site and for each set of choices.
	extraKinds = 4
	// sizeWeight is what a byte of difference in size counts for, against a byte of difference in shape.
	sizeWeight = 0.3
)

// How hard the solver tries. Source: "How the model is solved" for the method, and by hand for the counts.
var (
	// schedule is each round's steepness, as the logarithm of a power. It ends at the power 128, where a
	// resource that is 2% less full costs a thirteenth. Starting there would not converge.
	schedule = [...]int{2, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 6, 6, 7, 7, 7}
	// repairs is the steepness of each pass that moves whole groups.
	repairs = [...]int{5, 6, 7}
)

const (
	// sweeps is how often a round pours every option. More gain under 1%.
	sweeps = 8
	// newtonSteps is the most steps to find how much to pour.
	newtonSteps = 8
	// An idle option is kept while it costs at most keptWithin times the dearest one in use.
	keptWithin = 1.1
	// A round offers a kind at most mostProspects reducers and mostFunnels funnels. It regrafts the trees of
	// the best alwaysRegrafted of those reducers, and the others' in one round of regraftEvery.
	mostProspects, mostFunnels, alwaysRegrafted, regraftEvery = 8, 3, 2, 3
	// graftPasses is the most passes over a tree's branches. A branch moves for the share worthGrafting of its cost.
	graftPasses, worthGrafting = 3, 0.999
	// A pass of repairs tries repairsPerKind ways for each kind, and repairsPerSite more for each site.
	// A group moves for the share worthRepairing of its cost.
	repairsPerKind, repairsPerSite, worthRepairing = 4, 5, 0.99
	// orderSteps bounds the steps in which groups are put in order, so that a huge problem stays cheap.
	orderSteps = 4096
	// copyBatches is enough batches to spread a single site's copies within a percent or two.
	copyBatches = 200
)

// How the solver tries less as a problem grows. Source: journal/many-sites.md.
const (
	// A problem's haste grows by one for each fullSearch of its kinds times its pairs of sites.
	fullSearch = 12000
	// A round costs shortlisted reducers and as many funnels. That is divided by the haste, as sweeps is, down to
	// mostProspects reducers, leastFunnels funnels and leastSweeps sweeps.
	shortlisted, leastFunnels, leastSweeps = 48, 6, 2
	// For each restingHaste of haste, a kind sits out one round between those in which it takes part.
	restingHaste = 10
	// repairSteps bounds a pass's repairs times the pairs of sites, since each repair regrafts a tree.
	repairSteps = 200000
	// exactSites is the most sites among which a group's wishes are all ranked by its own bytes, and none by its kind's.
	exactSites = 8
)

// Guards for floating-point arithmetic.
const (
	// slack is the share of a member below which counts are taken as equal.
	slack = 1e-6
	// crumb is the load, in bytes, below which only rounding error is left.
	crumb = 0.01
	// overfull is the fullness at which the steep part of a price stops steepening, lest it overflow.
	overfull = 4
	// forbidden is a cost of switching that nothing can pay.
	forbidden = 1e30
	// longest keeps an absurd estimate from overflowing a Duration.
	longest = 365 * 24 * time.Hour
)
