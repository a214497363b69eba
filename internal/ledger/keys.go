package ledger

import (
	"fmt"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// The keys, in full:
//
//	job/open/<job>                 a job that is waiting or running
//	job/kept/<job>                 a job that has an output
//	job/over/<job>                 a job that has ended, and has none
//	job/slice/<job>                the hidden job of a slice, in any state; see slices_job.go
//	slice/units/<job>              the units of a slice
//	slice/series/<recipe>          a series, and slice/plan/<recipe> its plan
//	slice/homes/<family>           the homes of a family of series
//	slice/gone                     written whenever a slice's records are deleted
//	named/..., ended/...           indexes of jobs; see job_index.go
//	unsettled/<job>                a finished job whose record may be at one site; see second_site.go
//	answered/<call>                a request whose late copies may change nothing; see call.go
//	answered/about/<subject>       the latest such request about a table, or about the settings
//	answered/turn/<subject>        whose submission of a name is planned next; see call_turn.go
//	answered/disowned/<attempt>    an attempt that began ahead of a job which was never recorded; see ahead.go
//	name/<folded name>             the newest job that published under a name; see names.go
//	read/<job>                     the manifest that the latest pin of a job's output took; empty while its readers only wait
//	defined/<schema>/...           a schema, and its tables, views and macros; see definition.go
//	environment/name/<name>        the definition of an environment, and environment/build/<id> its files; see environment.go
//	undefined/<schema>/<name>      written by each statement that drops or renames a table of that name; see definition.go
//	renamed/<job>                  the key of the table that a job's output is, once that has been renamed
//	loghead/<job>                  the head of the log of the table that a job created; see segment_log.go
//	log/<job>/...                  its commits, and the two keys by which pins and drops see each other
//	grant/<name>/                  who may read a name; see grants.go
//	grant/<name>/<new name>        written by each rename
//	version/<table>                written by every change to a table; its revision is the table's version; see table_changes.go
//	table/<table>                  a table's head; written by every change but those that commute
//	turn/<table>/<node>/<ticket>   a writer that waits for its turn; see kv/turn.go
//	begun/<table>/<site>           written as a site begins a load, and sealed/... as it seals; see commute.go
//	delayed/<table>/<site>         the loaders' commands of which a site told late; see overlooked.go
//	owed/<table>/run/<load>        what an open command owes; see debt_store.go
//	owed/<table>/by/<hash>[/<n>]   in a site's log, a page of what a loader's failed commands owe; see debt_pages.go
//	loaded/...                     not read or written, and may be left in a ledger
//	rival/<load>                   written by a commit that may bring an open load's files; see commute.go
//	gained/<site>                  written as a site opens a load of any table, or gains an output while it drains; see leave.go
//	gained/<node>                  written as an output is published on the word of a node that drains
//	revised/<table>                written by each change to a table that does more than add
//	load/<table>/<load>            a load
//	interrupted/<table>/<load>     a load that was given up, and whose splits are still kept; see interrupted.go
//	seal/<table>/<site>/<part>     a seal
//	blob/<owner>/<hash>/<chunk>    a short list of sources, a manifest, a final status, or what an attachment has lost
//	gone/<job or load>             proof that a record was deleted on purpose
//	gone/<load>/known              how much a command had told when its last open load ended
//	residency                      where the values of tables must stay; see residency_lookup.go
//	backups                        the backups that hold files; see backups.go
//	clock                          the time, as the sites' clocks last gave it; see clock.go
//	collection/<kind>/<key>             other packages' records
const (
	jobPrefix     = "job/"
	openPrefix    = "job/open/"
	keptPrefix    = "job/kept/"
	overPrefix    = "job/over/"
	namedPrefix   = "named/"
	endedPrefix   = "ended/"
	namePrefix    = "name/"
	definedPrefix = "defined/"
	grantPrefix   = "grant/"
	readPrefix    = "read/"
	backupsKey    = "backups"

	undefinedPrefix = "undefined/"
	renamedPrefix   = "renamed/"
	logHeadPrefix   = "loghead/"
	logPrefix       = "log/"

	environmentPrefix = "environment/name/"
	buildPrefix       = "environment/build/"

	sliceJobPrefix = "job/slice/"
	unitsPrefix    = "slice/units/"
	seriesPrefix   = "slice/series/"
	planPrefix     = "slice/plan/"
	homesPrefix    = "slice/homes/"
	sliceGoneKey   = "slice/gone"
)

const attemptPrefix = "job-"

func attemptID(job tabledb.JobID, try int, nonce string) piece.Owner {
	return piece.Owner(fmt.Sprintf(attemptPrefix+"%s-%d-%s", job, try, nonce))
}
