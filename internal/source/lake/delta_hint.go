package lake

// This file shortens the listing of a Delta log, which has a file for every commit of the last month.
// _last_checkpoint is only a hint of where to begin. The version and its checkpoint are still chosen from the files that are listed.

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"braid/internal/source/origin"
)

// mostHint bounds _last_checkpoint, which may have its checkpoint's schema.
const mostHint = 4 << 20

// hint gives the text after which the names of the last checkpoint's files sort. It is empty if the table has no sound hint.
func (l *deltaLog) hint(ctx context.Context) string {
	var last struct{ Version int64 }
	data, err := l.fetch(ctx, l.folder()+"/_last_checkpoint", &allowance{limit: mostHint})
	if err != nil || json.Unmarshal(data, &last) != nil || last.Version <= 0 {
		return ""
	}
	return fmt.Sprintf("%020d", last.Version)
}

func (l *deltaLog) listAfter(ctx context.Context, after string) (err error) {
	l.after = after
	l.entries, err = l.outside.Entries(ctx, l.folder(), after)
	slices.SortFunc(l.entries, func(a, b origin.Entry) int { return strings.Compare(a.Name, b.Name) })
	return err
}
