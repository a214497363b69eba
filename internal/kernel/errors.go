package kernel

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"braid/internal/kernel/duck"
	"braid/internal/kernel/lane"
)

// A Class says whose fault an error is, and so what to do about it.
type Class int

const (
	// Other is no error, or one from outside the kernel, such as a cancellation.
	Other Class = iota
	// Query is the user's: the SQL or a row is wrong, and would be anywhere.
	Query
	// Memory means that the task needs more than a slot has, even with spilling.
	Memory
	// Disk means that this node's disk is full or failing.
	Disk
	// Crash means that the child process died or would not start.
	Crash
	// Input means that an input file is missing or unreadable.
	Input
	// Altered means that the disk has changed a file which the task itself wrote. Doing the task again may well work.
	Altered
)

func (c Class) String() string {
	return [...]string{"other", "query", "memory", "disk", "crash", "input", "altered"}[c]
}

// An Error is a failure with its class. A Query error's text is DuckDB's own.
type Error struct {
	Class Class
	Text  string
}

func (e *Error) Error() string { return e.Text }

func errorf(class Class, format string, args ...any) *Error {
	return &Error{class, fmt.Sprintf(format, args...)}
}

// ErrNoPrograms is the error of a program's task in a pool that allows none.
var ErrNoPrograms error = errorf(Query, "this node runs no programs or Python functions; an operator can allow them with `programs: true` in its node.yaml, and a restart")

// ClassOf gives the class of an error from this package.
func ClassOf(err error) Class {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Class
	}
	return Other
}

// maxErrorText matters because SQL can raise an error of any size, and this
// crosses streams that all jobs share.
const maxErrorText = 16 << 10

// classify gives a class to an error in the child, before it goes to the parent.
func classify(err error) *Error {
	if err == nil {
		return nil
	}
	class := ClassOf(err)
	message, fromDuckDB := errors.AsType[duck.Error](err)
	switch {
	case class != Other:
	case fromDuckDB:
		class = classifyMessage(string(message))
	case errors.Is(err, lane.ErrAltered):
		class = Altered
	case errors.Is(err, lane.ErrCorrupt):
		class = Input
	case errors.Is(err, lane.ErrTooWide):
		class = Memory
	default:
		class = Disk
	}
	text := err.Error()
	if len(text) > maxErrorText {
		text = strings.ToValidUTF8(text[:maxErrorText], "") + "..."
	}
	return &Error{class, text}
}

// classifyMessage goes by how the message begins, as the rest may quote a row.
func classifyMessage(message string) Class {
	kind, rest, _ := strings.Cut(message, " Error: ")
	switch {
	case kind == "Out of Memory" && strings.Contains(rest, "max_temp_directory_size"):
		return Disk
	case kind == "Out of Memory":
		return Memory
	case kind == "IO" && strings.Contains(strings.ToLower(rest), syscall.EBADMSG.Error()): // see duck/spills_linux.go
		return Altered
	case kind == "IO" && (strings.Contains(strings.ToLower(rest), syscall.ENOSPC.Error()) || strings.Contains(rest, "Could not write")):
		return Disk
	case kind == "IO":
		return Input
	case kind == "INTERNAL", kind == "FATAL":
		return Crash
	}
	return Query
}
