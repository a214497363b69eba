package crash

// The steps of loading, publishing and deleting, each in order.
const (
	LoadBegun      Point = "load-begun"      // the ledger has the load, and the client has not heard
	FileUnsynced   Point = "file-unsynced"   // a durable file is written, and neither synced nor kept
	SplitStored    Point = "split-stored"    // on its nodes, and the client has not heard
	LoadConfirmed  Point = "load-confirmed"  // every split is there, and the commit is not written
	LoadCommitted  Point = "load-committed"  // and the client has not heard
	JobSubmitted   Point = "job-submitted"   // and the client has not heard
	JobChanged     Point = "job-changed"     // cancelled or retried, and the client has not heard
	PartsConfirmed Point = "parts-confirmed" // a node has vouched for its parts, and its lead has not heard
	BeforePublish  Point = "before-publish"  // two sites have confirmed, and the ledger has not been asked
	Published      Point = "published"       // and the driver has told no site
	PartHalfRead   Point = "part-half-read"  // a client has some of a part
	Dropped        Point = "dropped"         // and the client has not heard
	OwnerJudged    Point = "owner-judged"    // the lead knows that an owner is dead, and no node does
	HalfReleased   Point = "half-released"   // a node has deleted some of an owner's files
)

// The steps of upgrading a data folder, in order. The middle three are only those of disk format 3.
const (
	HalfLabelled     Point = "half-labelled"     // one copy of the label has the new format
	DatabaseUpgraded Point = "database-upgraded" // and the log is not
	LogUpgraded      Point = "log-upgraded"      // the new log is written, beside the old
	SetAside         Point = "set-aside"         // the old log is, and the new one does not have its name; a restore has this step too
	DataUpgraded     Point = "data-upgraded"     // and the label does not say so
)

// LotRead is when a node has read some new attached files, and its lead has not heard.
const LotRead Point = "lot-read"

// Points lists those that loaded tables and their jobs reach.
var Points = []Point{
	LoadBegun, FileUnsynced, SplitStored, LoadConfirmed, LoadCommitted, JobSubmitted, JobChanged,
	PartsConfirmed, BeforePublish, Published, PartHalfRead, Dropped, OwnerJudged, HalfReleased,
}

// The steps of deleting a surplus copy. They are not among Points, since a cluster reaches them only after some faults.
const (
	SurplusConfirmed Point = "surplus-confirmed" // the survivors have, and the lead has not told the victim
	SurplusUndeleted Point = "surplus-undeleted" // the victim has accepted the task, and still has the file
)

// Steps of a running job, at which tests hold it.
const (
	PieceUnsent  Point = "piece-unsent"  // a node has the task of sending a piece to another site, and has sent none of it
	BeforeReread Point = "before-reread" // a driver has given up waiting for a site, and has not looked for other copies
)

// TaskBegun is when a node has accepted a task of a kind, such as "map", and has done none of it. The subject is the task's owner.
func TaskBegun(kind string) Point { return Point(kind + "-begun") }

// TaskEnded is when it has run the task and kept its outputs, and the task still has its slot.
func TaskEnded(kind string) Point { return Point(kind + "-ended") }
