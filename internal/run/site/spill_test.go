package site

import (
	"errors"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// A disk is a node of four slots, with so much room for jobs.
type disk struct {
	spillGuard
	room, scratch int64
}

func newDisk(room int64) *disk {
	d := &disk{spillGuard: spillGuard{node: "a/0", slots: 4, written: map[*lead.Task]int64{}, paused: map[*lead.Task]bool{}}, room: room}
	d.space = func() (free, scratch int64) {
		free = d.room - d.scratch
		for _, bytes := range d.written {
			free -= bytes
		}
		return max(free, 0), d.scratch
	}
	return d
}

func (d *disk) write(t *lead.Task, bytes int64) error {
	d.written[t] = bytes
	_, err := d.judge(t, bytes, d.paused[t])
	return err
}

func reduceWith(own int64) *lead.Task {
	return &lead.Task{Op: lead.Reduce, Stage: &piece.Stage{Title: "join"}, Allowance: piece.Allowance{Own: piece.Limits{piece.Spill: own}}}
}

func TestWhatOneTaskMayWrite(t *testing.T) {
	for _, c := range []struct {
		name                        string
		room, scratch, own, written int64
		want                        string
	}{
		{name: "the default follows a large disk", room: 4e12, written: 1.9e12},
		{name: "and ends at half of it", room: 4e12, written: 2.1e12, want: "spill limit of 2.0 TB"},
		{name: "other jobs' scratch does not lower it", room: 1e9, scratch: 5e8, written: 4.9e8},
		{name: "a full disk is no fault of the job's", room: 1e6, written: 1e6},
		{name: "a flag raises it", room: 1e9, own: 8e8, written: 7e8},
		{name: "but not past the disk", room: 1e9, own: 1e12, written: 9.5e8, want: "more spill than a disk holds"},
		{name: "a flag lowers it", room: 1e9, own: 1000, written: 1001, want: "spill limit of 1.0 kB"},
	} {
		d := newDisk(c.room)
		d.scratch = c.scratch
		err := d.write(reduceWith(c.own), c.written)
		if (err == nil) != (c.want == "") || err != nil && (!strings.Contains(err.Error(), c.want) || faultOf(err) != lead.Refused) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}

func TestTasksThatWouldFillTheDiskTogetherGiveWayToTheLargest(t *testing.T) {
	d, largest, second, small := newDisk(1e9), reduceWith(0), reduceWith(0), reduceWith(0)
	if err := errors.Join(d.write(largest, 2.4e8), d.write(second, 2e8), d.write(small, 5e7)); err != nil {
		t.Fatalf("with half of the disk free: %v", err)
	}
	if err := errors.Join(d.write(largest, 4e8), d.write(small, 5e7)); err != nil {
		t.Errorf("the largest and the small one must go on: %v", err)
	}
	if err := d.write(second, 3e8); !errors.Is(err, errGaveWay) || faultOf(err) != lead.Lost {
		t.Errorf("the second got %v, and should be tried again later", err)
	}
}

func TestNoTaskGivesWayToAPausedOne(t *testing.T) {
	d, hog, urgent := newDisk(1e9), reduceWith(0), reduceWith(0)
	d.paused[hog] = true
	if err := errors.Join(d.write(hog, 4e8), d.write(urgent, 3e8)); err != nil {
		t.Fatal(err)
	}
	if err := d.write(hog, 4e8); faultOf(err) != lead.Evicted {
		t.Errorf("the paused task got %v", err)
	}
}
