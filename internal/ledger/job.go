package ledger

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/permit"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// IDOf returns the id that a submission has, or will have.
func IDOf(user, requestID string) tabledb.JobID {
	id := piece.Name(user, requestID)
	return tabledb.JobID(hex.EncodeToString(id[:6]))
}

// A State is where a job stands. Only Finished is final.
type State string

// A job waits until its input is pinned. It is Reported as waiting until its sites have answered.
const (
	Waiting   State = "waiting"
	Running   State = "running"
	Finished  State = "finished"
	Failed    State = "failed"
	Cancelled State = "cancelled"
)

// Ended reports whether no driver has anything more to do.
func (s State) Ended() bool { return s != Waiting && s != Running }

// A Spec is what was submitted.
type Spec struct {
	RequestID string    `cbor:"1,keyasint"`
	User      string    `cbor:"2,keyasint,omitempty"`
	Name      string    `cbor:"3,keyasint,omitempty"` // of the output; may be empty
	SQL       string    `cbor:"4,keyasint"`
	Tables    []string  `cbor:"5,keyasint,omitempty"` // that the SQL names
	Priority  int       `cbor:"6,keyasint,omitempty"`
	Deadline  time.Time `cbor:"7,keyasint,omitzero"`
	Now       time.Time `cbor:"8,keyasint"` // when it was submitted, and the value of now()
	Placement string    `cbor:"9,keyasint,omitempty"`
	// Inputs says which of the Tables are other jobs' outputs.
	Inputs map[string]tabledb.JobID `cbor:"30,keyasint,omitempty"`
	// Program, if set, runs over the one table that the SQL names.
	Program core.Blob `cbor:"31,keyasint,omitzero"`
	// Limits are those that the job set for itself.
	Limits piece.Limits `cbor:"213,keyasint,omitzero"`
	// FourLimits is only in stored records, and lacks the limit on egress. It becomes Limits as it is read.
	FourLimits [4]int64 `cbor:"45,keyasint,omitzero"`
	// AllowPartial runs the job on what is there, without waiting for late sites.
	AllowPartial bool `cbor:"60,keyasint,omitempty"`
	// TimeZone names the zone in which the SQL computes. Empty is UTC.
	TimeZone string `cbor:"70,keyasint,omitempty"`
	// Warnings tell of input that seemed to be missing at submission, and is not waited for.
	Warnings []string `cbor:"32,keyasint,omitempty"`
	// Statement is the tag of SQL that is not just a query, such as CREATE VIEW.
	Statement string `cbor:"80,keyasint,omitempty"`
	// Creates is set if the output is to be a table.
	Creates *Target `cbor:"81,keyasint,omitempty"`
	// Writes is set if the output is to change a table that exists.
	Writes *Write `cbor:"180,keyasint,omitempty"`
	// SearchPath has the schemas in which the SQL's names were looked for, before public.
	SearchPath []string `cbor:"82,keyasint,omitempty"`
	// Expanded is the query to run, if that is not the SQL itself. It has no views, macros or schemas.
	Expanded string `cbor:"83,keyasint,omitempty"`
	// Uses lists the definitions that the query reads.
	Uses []Use `cbor:"84,keyasint,omitempty"`
	// Outstanding has the request ids of refused submissions of this name, the oldest first, for which no job has been accepted since.
	// An empty one stands for any that cannot be repeated. See service/own_output.go.
	Outstanding []string `cbor:"138,keyasint,omitempty"`
	// Night is a digest of the submission's parameters, if one of them is a date.
	Night string `cbor:"150,keyasint,omitempty"`
	// AnyDates lets a job that reads its own last output repeat a Night, or pass over dates.
	AnyDates bool `cbor:"151,keyasint,omitempty"`
	// SourceDigest is as in the API: a repeat that has the same one is the same request, whatever its SQL.
	SourceDigest string `cbor:"286,keyasint,omitempty"`
	// Values is set if the SQL has values that suit only the types which its tables had at submission.
	Values *WrittenValues `cbor:"345,keyasint,omitempty"`
	// Conditions were checked when the job was bound.
	Conditions Conditions `cbor:"470,keyasint,omitzero"`
	// Slice is set only in the hidden job that makes a slice, and is its recipe. Such a job has no SQL and no request id.
	Slice piece.ID `cbor:"170,keyasint,omitzero"`
	// Lineage is nil in a record of format 6 or less, and in a slice's. Lineages.Of gives every job's.
	Lineage *Lineage `cbor:"210,keyasint,omitempty"`
	// Deferral is set if the job's SQL is bound only in its turn, and Binds in the submission that does so; see deferred.go.
	Deferral *Deferral `cbor:"260,keyasint,omitempty"`
	Binds    *Job      `cbor:"-"`
	// Consulted also has the names that were found to have no definition. The write that records
	// the job checks them all, so a query sees every statement that ended before it began.
	Consulted []Use `cbor:"-"`
	// Premises are the other records that the submission went by. The same write checks them.
	Premises []core.Premise `cbor:"-"`
	// SubmittedWith has the folded names of the jobs of the same folder. The query may read those only as Inputs.
	SubmittedWith []string `cbor:"-"`
}

// Query is the SELECT that the job runs.
func (s Spec) Query() string { return cmp.Or(s.Expanded, s.SQL) }

// ListedName is the job's name or, for a statement, that of the table which it makes or writes to. It may be empty.
func (s Spec) ListedName() string {
	if key, isTable := s.TableKey(); isTable {
		return key.String()
	} else if s.Name == "" && s.IsUnbound() && len(s.Deferral.Writes) > 0 {
		return s.Deferral.Writes[0]
	}
	return s.Name
}

// BuildsOn gives the earlier run of its own name that the job reads, if any.
func (s Spec) BuildsOn() tabledb.JobID { return s.Inputs[sqltext.Fold(s.Name)] }

// Data describes what the job computes, for package permit.
func (s Spec) Data() permit.Data { return permit.Data{Tables: s.Tables} }

// A Job is a job's record. Its methods are pure: each returns the record after
// a change, or the reason why the change is refused.
type Job struct {
	Spec
	ID tabledb.JobID `cbor:"10,keyasint"`
	// Seq rises with the order of submission.
	Seq     int64       `cbor:"11,keyasint,omitempty"`
	Attempt piece.Owner `cbor:"12,keyasint"`
	State   State       `cbor:"13,keyasint"`
	Reason  string      `cbor:"14,keyasint,omitempty"`
	Driver  piece.Site  `cbor:"15,keyasint"`
	// Epoch rises with each new driver and each new attempt.
	Epoch int64 `cbor:"16,keyasint"`
	// Pin is set from Running on.
	Pin []tabledb.Pin `cbor:"17,keyasint,omitempty"`
	// PinID is drawn at random with the pin. A ledger that is restored from a backup may pin an attempt a
	// second time, even at the same versions, and nothing that was made for the first pin may count then.
	PinID   string    `cbor:"22,keyasint,omitempty"`
	Retried time.Time `cbor:"18,keyasint,omitzero"`
	Ended   time.Time `cbor:"19,keyasint,omitzero"`
	// Refused marks the record of a submission that was never accepted.
	Refused bool `cbor:"21,keyasint,omitempty"`
	// Repeats is set if the refused submission had the request id of this earlier job.
	Repeats tabledb.JobID `cbor:"85,keyasint,omitempty"`
	// Partial is set with the pin, if the job runs without some of its input.
	Partial []tabledb.Shortfall `cbor:"62,keyasint,omitempty"`
	// Asking marks a pin that may yet be dropped, since the job waits for a site's answer; see cuts.go.
	Asking bool `cbor:"136,keyasint,omitempty"`
	// Heard has the sites that have answered for this pin, and Cuts what they have added to it.
	Heard []piece.Site `cbor:"130,keyasint,omitempty"`
	Cuts  []Cut        `cbor:"380,keyasint,omitempty"`
	// Overtook has the sites for which the job has started again, and the position of each one's log then. The job
	// may do without their later loads, so that a site which never stops replacing rows cannot keep it from running.
	Overtook map[piece.Site]piece.Position `cbor:"381,keyasint,omitempty"`
	// Clocks, Added and Owed are never written, and are only read from stored records; see HasOldPin and Saw.
	Clocks map[piece.Site]time.Time `cbor:"133,keyasint,omitempty"`
	Added  map[string][]Addition    `cbor:"134,keyasint,omitempty"`
	Owed   map[string][]string      `cbor:"135,keyasint,omitempty"`
	// Kept is the pin of a job that has started again after it was reported as running, and Outdated names the tables whose pinned versions will not do.
	Kept     []tabledb.Pin `cbor:"131,keyasint,omitempty"`
	Outdated []string      `cbor:"132,keyasint,omitempty"`
	// Output is set once the job has finished.
	Output Output `cbor:"20,keyasint,omitzero"`
	// Unsettled marks a job that has finished, but may not be Reported so yet; see second_site.go.
	Unsettled   bool  `cbor:"95,keyasint,omitempty"`
	unsettledAt int64 // the revision that a second site must reach
	// Traffic is what the job's attempts have sent, up to the one whose Try is TrafficTry.
	Traffic    piece.Traffic `cbor:"211,keyasint,omitzero"`
	TrafficTry int           `cbor:"212,keyasint,omitempty"`
	// Histories has the waits, stage times and CPU time that the job's drivers have noted.
	Histories piece.Histories `cbor:"290,keyasint,omitempty"`
	// Crashes lists the epochs of this attempt whose drivers crashed in its work.
	Crashes []int64 `cbor:"50,keyasint,omitempty"`
	// Relists counts the attempts that began because converted rows were lost, since the submission or a user's last retry.
	Relists int `cbor:"52,keyasint,omitempty"`
	// MovedBy has, for a pinned table, the later version whose loads this attempt reads the pinned rows from; see moved_pin.go.
	MovedBy map[string]int64 `cbor:"120,keyasint,omitempty"`
	// BaseVersion is set with the pin of a job that Writes, and is the table's version then. An insert that does not read its table has none.
	BaseVersion int64 `cbor:"181,keyasint,omitempty"`
	// Reopened says that a user has retried the job after it had ended.
	Reopened bool `cbor:"189,keyasint,omitempty"`
	// Regions is set with the pin, and says where the values of each pinned table must stay. A table that is not in it is not restricted.
	Regions map[string]piece.Regions `cbor:"230,keyasint,omitempty"`

	revision int64 // of the record that this was read from, while it waits

	_ struct{} `retired:"51,61,137,139,356"`
}

// Output sums up what a job published.
type Output struct {
	Rows        int64        `cbor:"1,keyasint"`
	Bytes       int64        `cbor:"2,keyasint"`
	Sites       []piece.Site `cbor:"3,keyasint"` // that hold any of its files
	Manifest    core.Blob    `cbor:"4,keyasint"`
	FinalStatus core.Blob    `cbor:"5,keyasint"`
	// Dropped says why the output is gone, if it is.
	Dropped string `cbor:"6,keyasint,omitempty"`
	// Spread shows whether the output is short of copies without reading its manifest.
	Spread []Spread `cbor:"7,keyasint,omitempty"`
	// Sent is set only for a slice, and is the bytes that its job put on links.
	Sent int64 `cbor:"8,keyasint,omitempty"`
	// Changed counts the rows that a job with Writes has inserted, updated or deleted. An overwrite counts only those that it wrote.
	Changed int64 `cbor:"180,keyasint,omitempty"`
	// Commit is the version of its table that such a job made, or 0 if it changed nothing.
	Commit int64 `cbor:"181,keyasint,omitempty"`
}

// NewJob is the record of a job that was just submitted.
func NewJob(spec Spec, driver piece.Site, nonce string) Job {
	id := IDOf(spec.User, spec.RequestID)
	return Job{Spec: spec, ID: id, Attempt: attemptID(id, 1, nonce), State: Waiting, Driver: driver, Epoch: 1}
}

// Try counts the job's attempts, from 1.
func (j Job) Try() int {
	_, try, _ := tabledb.ParseAttempt(j.Attempt)
	return try
}

// Late says by how much a job that needs so much longer will miss its deadline, or 0.
func (j Job) Late(now time.Time, left time.Duration) time.Duration {
	if j.Deadline.IsZero() || j.State.Ended() {
		return 0
	}
	return max(0, now.Add(left).Sub(j.Deadline))
}

// drivenBy checks that the driver of an attempt and epoch may still write.
func (j Job) drivenBy(attempt piece.Owner, epoch int64) error {
	if j.State.Ended() || j.Attempt != attempt || j.Epoch != epoch {
		return fmt.Errorf("%s in epoch %d is %w: job %s is %s, as %s in epoch %d",
			attempt, epoch, core.ErrFenced, j.ID, j.State, j.Attempt, j.Epoch)
	}
	return nil
}

// WithPin starts a waiting job. An attempt is pinned once: a later pin is ignored.
func (j Job) WithPin(attempt piece.Owner, epoch int64, pin []tabledb.Pin) (Job, error) {
	if err := j.drivenBy(attempt, epoch); err != nil || j.State == Running {
		return j, err
	}
	j.State, j.Pin, j.revision = Running, pin, 0
	j.Asking, j.Kept, j.Outdated = j.asksSites(), nil, nil
	return j, nil
}

// Claim gives the job to a new driver, and fences the one of the given epoch.
func (j Job) Claim(epoch int64, driver piece.Site) (Job, error) {
	if !j.State.Ended() && j.Epoch == epoch+1 && j.Driver == driver {
		return j, nil
	}
	if err := j.drivenBy(j.Attempt, epoch); err != nil {
		return j, err
	}
	j.Driver, j.Epoch = driver, epoch+1
	return j, nil
}

// Publish finishes the job. The caller has checked the manifest.
func (j Job) Publish(attempt piece.Owner, epoch int64, out Output, at time.Time) (Job, error) {
	if j.State == Finished && j.Attempt == attempt && j.Epoch == epoch && j.Output.Manifest == out.Manifest {
		return j, nil
	}
	if err := j.drivenBy(attempt, epoch); err != nil {
		return j, err
	}
	if j.State != Running {
		return j, fmt.Errorf("%w: job %s cannot publish before its input is pinned", core.ErrInvalid, j.ID)
	}
	j.State, j.Output, j.Ended = Finished, out, at
	j.Asking = false // a brief job has had no time to record its answers
	return j, nil
}

// Fail ends the attempt, with a reason for the user.
func (j Job) Fail(attempt piece.Owner, epoch int64, reason string, at time.Time) (Job, error) {
	if j.State == Failed && j.Attempt == attempt && j.Epoch == epoch {
		return j, nil
	}
	if err := j.drivenBy(attempt, epoch); err != nil {
		return j, err
	}
	j.State, j.Reason, j.Ended = Failed, reason, at
	return j, nil
}

// maxCrashes lets a job outlive a rare bug, and bounds the harm of one that it meets every time.
const maxCrashes = 3

// Crashed counts the crash of an epoch's driver, once, and fails a job that has had too
// many. The epoch may be an old one, since a node reports its crash when it has restarted.
func (j Job) Crashed(attempt piece.Owner, epoch int64, how string, at time.Time) Job {
	if j.State.Ended() || j.Attempt != attempt || slices.Contains(j.Crashes, epoch) {
		return j
	}
	if j.Crashes = append(slices.Clip(j.Crashes), epoch); len(j.Crashes) >= maxCrashes {
		j.State, j.Ended = Failed, at
		j.Reason = fmt.Sprintf("its driver crashed %d times, last with %s. This is a bug in braid: please report it, with that node's log", len(j.Crashes), how)
	}
	return j
}

// Cancel ends the attempt. A failed or cancelled job stays as it is.
func (j Job) Cancel(reason string, at time.Time) (Job, error) {
	if j.State == Finished {
		return j, fmt.Errorf("job %s has finished, and %w: nothing was cancelled", j.ID, core.ErrFinished)
	}
	if !j.State.Ended() {
		j.State, j.Reason, j.Ended = Cancelled, reason, at
	}
	return j, nil
}

// Retry ends the present attempt, if it still runs, and begins another. That
// pins its input anew, and has as long to its deadline as the first had.
func (j Job) Retry(driver piece.Site, nonce string, at time.Time) (Job, error) {
	if j.State == Finished {
		return j, fmt.Errorf("job %s has finished, and %w: submit it again for a new run", j.ID, core.ErrFinished)
	}
	if j.Refused {
		return j, fmt.Errorf("%w: job %s was never accepted, so there is nothing to retry; correct it, and submit it again", core.ErrInvalid, j.ID)
	}
	j.Reopened = j.Reopened || j.State.Ended()
	if j.State.Ended() && !j.Deadline.IsZero() {
		began := j.Now
		if !j.Retried.IsZero() {
			began = j.Retried
		}
		j.Deadline, j.Retried = at.Add(j.Deadline.Sub(began)), at
	}
	j.Attempt, j.Driver, j.Epoch = attemptID(j.ID, j.Try()+1, nonce), driver, j.Epoch+1
	j.State, j.Reason, j.Pin, j.PinID, j.Ended = Waiting, "", nil, "", time.Time{}
	j.Crashes, j.MovedBy, j.Kept, j.Outdated, j.Owed = nil, nil, nil, nil, nil
	j.Cuts, j.Partial, j.Heard, j.Clocks, j.Added = nil, nil, nil, nil, nil
	j.Asking, j.Spec = false, j.AsSubmitted()
	j.Relists, j.Overtook = 0, nil
	return j, nil
}

// Life says what this record proves of one of the job's attempts. An old record
// never calls an attempt dead that a newer one would not.
func (j Job) Life(attempt piece.Owner) Life {
	_, try, _ := tabledb.ParseAttempt(attempt)
	switch {
	case try > j.Try():
		return Unknown
	case attempt != j.Attempt:
		return Dead
	case !j.State.Ended():
		return Alive
	case j.State == Finished && j.Output.Dropped == "":
		return Kept
	}
	return Dead
}
