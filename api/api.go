// Package api is braid's public protocol, generated from braid.proto. Most Go
// programs want package client, which adds failing over and checking of hashes.
//
// An error's code says whose it is: unavailable may pass, and is worth trying
// at another node; every other code is the request's.
package api

import (
	"slices"
	"strings"
	"time"

	"braid/internal/base/piece"
)

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.76.0 generate

// ChunkSize is the most bytes of a file that one message carries.
const ChunkSize = 256 << 10

// Word is the state as people read it, such as "finished".
func (s State) Word() string { return strings.ToLower(s.String()) }

// Ended reports whether the job has stopped. Only a retry starts it again.
func (s State) Ended() bool {
	return s == State_FINISHED || s == State_FAILED || s == State_CANCELLED
}

// RenewEvery is how often a loader calls RenewLoad.
const RenewEvery = 5 * time.Second

// Columns gives columns as the kernel takes them.
func Columns(given []*Column) (columns []piece.Column) {
	for _, c := range given {
		columns = append(columns, piece.Column{Name: c.Name, Type: c.Type})
	}
	return columns
}

// Shortfalls says what the job runs without, or is empty if it has all its input.
func (j *Job) Shortfalls() string {
	var whys []string
	for _, s := range j.GetPartial() {
		whys = append(whys, s.Why)
	}
	return strings.Join(whys, "; ")
}

// Caveats lists all that a reader of the job's rows must be told.
func (j *Job) Caveats() []string {
	caveats := slices.Clone(j.GetWarnings())
	if len(j.GetPartial()) > 0 {
		caveats = append(caveats, "this result is partial: "+j.Shortfalls())
	}
	if j.GetReplacedInput() != "" {
		caveats = append(caveats, "it comes from rows of "+j.ReplacedInput+" that have been replaced since")
	}
	return caveats
}

// EveryType, among a request's value_types, fails its job if any column has changed.
const EveryType = "*"

// CallHeader has a random id that all tries at one request share. Once one of them has been
// answered, the others change nothing, however late they arrive.
const CallHeader = "Braid-Call"

// BackupHeader is on the answer to Backup, and has the id that BackupSaved takes.
const BackupHeader = "Braid-Backup"

// BackupLacksHeader is on that answer too, once for each site whose newest loads the backup may lack.
const BackupLacksHeader = "Braid-Backup-Lacks"

// SinceHeader is on the error that turns a try back because another change may be newer. A client that still
// wants its own sends the header's value with its next try. So a try that arrives after its client has given up undoes nothing.
const SinceHeader = "Braid-Since"

// DrawnRequestID begins the id that a client draws for a request without one. Such a request comes again only if its answer was lost.
const DrawnRequestID = "drawn:"

// Abandoned is the reason of a job that was cancelled by a ChangeRequest with that field.
const Abandoned = "its client had gone"

// ColumnsNotKnown is in the error for describing a query that reads a job which is not bound yet, or a table without a load. Such a query can still be submitted.
const ColumnsNotKnown = " are not known "
