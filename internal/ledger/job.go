package ledger

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"braid/internal/permit"
	"braid/internal/piece"
)

// A JobID is derived from the user and the request id, so a repeated submission
// finds its own record and no counter is needed.
type JobID string

// IDOf returns the id that a submission has, or will have.
func IDOf(user, requestID string) JobID {
	id := piece.Name(user, requestID)
	return JobID(hex.EncodeToString(id[:6]))
}

// A State is where a job stands. Only Finished is final.
type State string

// A job waits until its input is pinned.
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
	Inputs map[string]JobID `cbor:"30,keyasint,omitempty"`
	// Program, if set, runs over the one table that the SQL names.
	Program Blob `cbor:"31,keyasint,omitzero"`
	// Limits are those that the job set for itself.
	Limits piece.Limits `cbor:"45,keyasint,omitzero"`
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
	// SearchPath has the schemas in which the SQL's names were looked for, before public.
	SearchPath []string `cbor:"82,keyasint,omitempty"`
	// Expanded is the query to run, if that is not the SQL itself. It has no views, macros or schemas.
	Expanded string `cbor:"83,keyasint,omitempty"`
	// Uses lists the definitions that the query reads.
	Uses []Use `cbor:"84,keyasint,omitempty"`
	// Consulted also has the names that were found to have no definition. The write that records
	// the job checks them all, so a query sees every statement that ended before it began.
	Consulted []Use `cbor:"-"`
	// SubmittedWith has the folded names of the jobs of the same folder. The query may read those only as Inputs.
	SubmittedWith []string `cbor:"-"`
}

// Query is the SELECT that the job runs.
func (s Spec) Query() string { return cmp.Or(s.Expanded, s.SQL) }

// Data describes what the job computes, for package permit.
func (s Spec) Data() permit.Data { return permit.Data{Tables: s.Tables} }

// A Pin fixes one table's input.
type Pin struct {
	_       struct{} `cbor:",toarray"`
	Table   string
	Version int64
	Reading *Reading // if the table is a job's output
}

// A Job is a job's record. Its methods are pure: each returns the record after
// a change, or the reason why the change is refused.
type Job struct {
	Spec
	ID JobID `cbor:"10,keyasint"`
	// Seq rises with the order of submission.
	Seq     int64       `cbor:"11,keyasint,omitempty"`
	Attempt piece.Owner `cbor:"12,keyasint"`
	State   State       `cbor:"13,keyasint"`
	Reason  string      `cbor:"14,keyasint,omitempty"`
	Driver  piece.Site  `cbor:"15,keyasint"`
	// Epoch rises with each new driver and each new attempt.
	Epoch int64 `cbor:"16,keyasint"`
	// Pin is set from Running on.
	Pin []Pin `cbor:"17,keyasint,omitempty"`
	// PinID is drawn at random with the pin. A ledger that is restored from a backup may pin an attempt a
	// second time, even at the same versions, and nothing that was made for the first pin may count then.
	PinID   string    `cbor:"22,keyasint,omitempty"`
	Retried time.Time `cbor:"18,keyasint,omitzero"`
	Ended   time.Time `cbor:"19,keyasint,omitzero"`
	// Refused marks the record of a submission that was never accepted.
	Refused bool `cbor:"21,keyasint,omitempty"`
	// Repeats is set if the refused submission had the request id of this earlier job.
	Repeats JobID `cbor:"85,keyasint,omitempty"`
	// Awaited is set while the attempt waits for loads.
	Awaited []AwaitedLoad `cbor:"61,keyasint,omitempty"`
	// Partial is set with the pin, if the job runs without some of its input.
	Partial []Shortfall `cbor:"62,keyasint,omitempty"`
	// Heard has sites that have shown a driver that the pin overlooked none of their loads; see driver/owed.go.
	Heard []piece.Site `cbor:"130,keyasint,omitempty"`
	// Clocks has the latest that some sites' times may have been at the pin, from which another driver learns its age.
	Clocks map[piece.Site]time.Time `cbor:"133,keyasint,omitempty"`
	// Added has, by table, the loads that the job reads besides the version in Pin or Kept; see kept.go.
	Added map[string][]Addition `cbor:"134,keyasint,omitempty"`
	// Owed has, by table, the partitions of the loads for which a waiting job has started again.
	Owed map[string][]string `cbor:"135,keyasint,omitempty"`
	// Kept is the last pin of a job that waits since it has started again, and Outdated names the tables whose pinned splits it has lost.
	Kept     []Pin    `cbor:"131,keyasint,omitempty"`
	Outdated []string `cbor:"132,keyasint,omitempty"`
	// Output is set once the job has finished.
	Output Output `cbor:"20,keyasint,omitzero"`
	// Unsettled marks a job that has finished, but may not be Reported so yet; see second_site.go.
	Unsettled   bool  `cbor:"95,keyasint,omitempty"`
	unsettledAt int64 // the revision that a second site must reach
	// Crashes lists the epochs of this attempt whose drivers crashed in its work.
	Crashes []int64 `cbor:"50,keyasint,omitempty"`
	// Rereads counts the attempts that began only to read the same input at other sites.
	Rereads int `cbor:"51,keyasint,omitempty"`
	// MovedBy has, for a pinned table, the later version whose loads this attempt reads the pinned rows from; see moved_pin.go.
	MovedBy map[string]int64 `cbor:"120,keyasint,omitempty"`

	revision int64 // of the record that this was read from, while it waits
}

// Output sums up what a job published.
type Output struct {
	Rows     int64        `cbor:"1,keyasint"`
	Bytes    int64        `cbor:"2,keyasint"`
	Sites    []piece.Site `cbor:"3,keyasint"` // that hold any of its files
	Manifest Blob         `cbor:"4,keyasint"`
	Story    Blob         `cbor:"5,keyasint"`
	// Dropped says why the output is gone, if it is.
	Dropped string `cbor:"6,keyasint,omitempty"`
	// Spread shows whether the output is short of copies without reading its manifest.
	Spread []Spread `cbor:"7,keyasint,omitempty"`
}

// NewJob is the record of a job that was just submitted.
func NewJob(spec Spec, driver piece.Site, nonce string) Job {
	id := IDOf(spec.User, spec.RequestID)
	return Job{Spec: spec, ID: id, Attempt: attemptID(id, 1, nonce), State: Waiting, Driver: driver, Epoch: 1}
}

// Try counts the job's attempts, from 1.
func (j Job) Try() int {
	_, try, _ := parseAttempt(j.Attempt)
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
			attempt, epoch, ErrFenced, j.ID, j.State, j.Attempt, j.Epoch)
	}
	return nil
}

// WithPin starts a waiting job. An attempt is pinned once: a later pin is ignored.
func (j Job) WithPin(attempt piece.Owner, epoch int64, pin []Pin) (Job, error) {
	if err := j.drivenBy(attempt, epoch); err != nil || j.State == Running {
		return j, err
	}
	j.State, j.Pin, j.Awaited, j.revision = Running, pin, nil, 0
	j.Kept, j.Outdated, j.Owed = nil, nil, nil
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
		return j, fmt.Errorf("%w: job %s cannot publish before its input is pinned", ErrInvalid, j.ID)
	}
	j.State, j.Output, j.Ended = Finished, out, at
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
		return j, fmt.Errorf("job %s has finished, and %w: nothing was cancelled", j.ID, ErrFinished)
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
		return j, fmt.Errorf("job %s has finished, and %w: submit it again for a new run", j.ID, ErrFinished)
	}
	if j.Refused {
		return j, fmt.Errorf("%w: job %s was never accepted, so there is nothing to retry; correct it, and submit it again", ErrInvalid, j.ID)
	}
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
	j.Awaited, j.Partial, j.Heard, j.Clocks, j.Added = nil, nil, nil, nil, nil
	return j, nil
}

// Life says what this record proves of one of the job's attempts. An old record
// never calls an attempt dead that a newer one would not.
func (j Job) Life(attempt piece.Owner) Life {
	_, try, _ := parseAttempt(attempt)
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
