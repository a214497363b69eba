package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/charmbracelet/x/ansi"
	"golang.org/x/term"

	"braid/api"
	"braid/internal/serve/render"
)

// A display is some lines on standard error that are redrawn in place. Unless
// that is a terminal, it shows nothing.
type display struct {
	mu    sync.Mutex
	lines int
}

// show replaces what is shown. Empty text clears it.
func (d *display) show(text string) {
	width, height, err := term.GetSize(int(os.Stderr.Fd()))
	if err != nil || width == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	var frame strings.Builder
	if d.lines > 0 {
		frame.WriteString(ansi.CursorUp(d.lines) + "\r" + ansi.EraseScreenBelow)
	}
	d.lines = 0
	for line := range strings.Lines(text) {
		if d.lines == height-1 { // what has scrolled away cannot be redrawn
			break
		}
		frame.WriteString(ansi.Truncate(strings.TrimSuffix(line, "\n"), width-1, "…") + "\n")
		d.lines++
	}
	os.Stderr.WriteString(frame.String())
}

// bar draws a fraction.
func bar[N int | int32 | int64](done, all N) string {
	const width = 16
	full := 0
	if all > 0 {
		full = int(min(1, float64(max(0, done))/float64(all)) * width)
	}
	return strings.Repeat("█", full) + strings.Repeat("░", width-full)
}

// headline is one sentence on where a job stands.
func headline(status *api.JobStatus) string {
	job := cmp.Or(status.Job, new(api.Job))
	line := fmt.Sprintf("%s is %s, after %v", label(job), job.State.Word(), age(job))
	switch job.State {
	case api.State_FINISHED:
		if len(job.Partial) > 0 {
			return fmt.Sprintf("%s finished in %v, but is partial: %s", label(job), age(job), job.Shortfalls())
		}
		return fmt.Sprintf("%s finished in %v", label(job), age(job))
	case api.State_FAILED:
		return fmt.Sprintf("%s failed: %s", label(job), job.Reason)
	case api.State_CANCELLED:
		return label(job) + " was cancelled"
	}
	if left := status.Left.AsDuration().Round(time.Second); left > 0 {
		line += fmt.Sprintf("; about %v left", left)
	}
	if status.Late != nil {
		line += fmt.Sprintf("; expected to miss its deadline by %v", max(time.Second, status.Late.AsDuration().Round(time.Second)))
	}
	if len(job.Partial) > 0 {
		line += fmt.Sprintf("; it will be partial (%s)", job.Shortfalls())
	}
	if why := cmp.Or(status.Waiting, status.Pace, job.Reason); why != "" {
		line += ": " + why
	}
	return line
}

// progress is a job's headline, and each stage's progress by site. Stages that
// are done, or have not begun, take one line.
func progress(status *api.JobStatus) string {
	text := headline(status) + "\n"
	if status.Remedy != "" {
		text += strings.ReplaceAll(status.Remedy, "; ", ";\n") + "\n" // a terminal cuts long lines
	}
	for i, stage := range status.Stages {
		text += fmt.Sprintf("stage %d: %s", i+1, stage.Title)
		if stage.GroupCount > 0 {
			text += fmt.Sprintf(" (%d of %s done)", stage.GroupsDone, count(stage.GroupCount, "group"))
		}
		text += "\n" + render.Reuse(slices.DeleteFunc(slices.Clone(stage.Reuse), func(r *api.Reuse) bool { return r.InputBytes == 0 }))
		if stage.GroupCount > 0 && stage.GroupsDone == stage.GroupCount {
			continue
		}
		var rows [][]string
		for _, site := range stage.Sites {
			rows = append(rows, []string{"", site.Site,
				"map " + bar(site.BatchesMapped, site.Batches), fmt.Sprintf("%d/%d", site.BatchesMapped, site.Batches),
				"holds " + size(site.BytesHeld),
				"reduce " + bar(site.GroupsReduced, site.GroupsPlaced), fmt.Sprintf("%d/%d", site.GroupsReduced, site.GroupsPlaced)})
		}
		text += align(rows)
	}
	return text
}
