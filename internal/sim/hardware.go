package sim

import "time"

// This file charges tasks for their sites' disks and networks. Each disk and each direction of a port is a queue that serves one
// transfer at a time. A switch is never the limit. Splits are read from the disk, as a night's are too many for the page cache;
// scratch is read from the cache, and written behind the task's back, which delays only the reads that follow.

// Hardware has the rates of each machine, in bytes a second. Zero is boundless.
type Hardware struct {
	Disk, Port float64
	// Gateway is the most that one link carries, since each byte crosses its gateway's port twice (journal/cold-night-at-size.md).
	Gateway float64
}

// These are processor seconds for each byte, measured on a busy AMD EPYC (journal/locality.md). A task is charged for both ends of its fetches.
const (
	fetchCost = 4.2e-9  // BenchmarkFetch in package store
	checkCost = 0.13e-9 // BenchmarkVerify
)

// A queue is a disk, or one direction of a port. It is when that will next be idle.
type queue time.Duration

// serve says how long from now the bytes will be through.
func (q *queue) serve(now time.Duration, bytes int64, rate float64) time.Duration {
	if rate == 0 {
		return 0
	}
	*q = queue(max(now, time.Duration(*q)) + seconds(float64(bytes)/rate))
	return time.Duration(*q) - now
}

// Inside counts the bytes that a night moves inside its sites.
type Inside struct {
	// Scanned is the size of the splits that maps were given, and ScanFetched of those that lay on another node.
	Scanned, ScanFetched int64
	// Fetched and Written are by all tasks.
	Fetched, Written int64
}

// read says how long a task waits for so many bytes of a file that a holder has, which may be its own node.
func (r *run) read(holder *node, bytes int64, isSplit bool) (wait time.Duration) {
	near, far := r.machine, holder.machine
	if near == nil { // the night is of toys
		return 0
	}
	if r.overhead += checkCost * float64(bytes); isSplit {
		r.inside.Scanned += bytes
		wait = far.disk.serve(r.now, bytes, r.hardware.Disk)
	}
	if holder == r.node {
		return wait
	}
	if r.inside.Fetched += bytes; isSplit {
		r.inside.ScanFetched += bytes
	}
	if near != far {
		wait = max(wait, far.out.serve(r.now, bytes, r.hardware.Port), near.in.serve(r.now, bytes, r.hardware.Port))
	}
	r.overhead += fetchCost * float64(bytes)
	r.write(bytes)
	return wait
}

func (r *run) write(bytes int64) {
	r.inside.Written += bytes
	r.machine.disk.serve(r.now, bytes, r.hardware.Disk)
}
