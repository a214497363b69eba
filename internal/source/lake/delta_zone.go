package lake

// This file reads a Delta partition's time that has no offset. The protocol has it in the writer's zone, which the log does not record.
// That is always UTC for delta-rs, and the session's zone for Spark.

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"braid/internal/base/lazy"
	"braid/internal/source/origin"
)

// Spark puts a dot before the counter of a partition's files, where other writers put a dash. A checkpoint has no other sign of the writer.
var sparkFileName = lazy.Regexp(`^part-.*\.c\d{3,}\.`)

func isBySpark(commit []action) bool {
	return slices.ContainsFunc(commit, func(a action) bool {
		return bytes.Contains(a.CommitInfo, []byte(`"Apache-Spark/`)) || bytes.Contains(a.CommitInfo, []byte(`"Databricks-Runtime/`))
	})
}

// withOffset spells a partition's instant with its offset, if the log left that out.
func (t *deltaTable) withOffset(text, file string, bySpark bool) (string, error) {
	zone, err := time.LoadLocation(t.writerZone) // none is UTC
	if err != nil {
		return "", err
	}
	local, err := time.ParseInLocation(time.DateTime, strings.Replace(text, "T", " ", 1), zone)
	if hasOffset := err != nil; hasOffset {
		return text, nil
	}
	if t.writerZone == "" && (bySpark || sparkFileName.MatchString(path.Base(file))) {
		return "", fmt.Errorf("%s %w: Spark wrote the partition time %q in its session's zone, which the log does not name; "+
			"attach the table with that zone, as in --writer-zone UTC or --writer-zone Europe/Berlin", t.location, origin.ErrRefused, text)
	}
	if changed, _ := local.ZoneBounds(); !changed.IsZero() { // Java takes the first instant of an hour that repeats, and Go either
		_, offset := local.Zone()
		_, before := changed.Add(-time.Second).Zone()
		if first := local.Add(time.Duration(offset-before) * time.Second); first.Before(changed) {
			local = first
		}
	}
	return local.UTC().Format(time.RFC3339Nano), nil
}
