package chaos

import (
	"context"
	"fmt"
	"strings"
	"time"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/lab/cluster"
)

// mistakeStream is the random stream of the bad jobs. It is apart from those of
// the faults and the analysts, so these are the same for a seed with or without them.
const mistakeStream = 1 << 32

// A mistake is a job that never ends by itself, or makes far too much. Its limit is
// low, since the lab's disks are in memory and its runs are short.
type mistake struct {
	kind        string
	sql, mapper string
	resource    piece.Resource
	limit       int64
}

var mistakes = []mistake{
	{kind: "exploding-join", resource: piece.Spill, limit: 20e6,
		sql: "SELECT a.shipment, hash(a.shipment, b.shipment) AS pair FROM shipments a JOIN shipments b ON a.route % 4 = b.route % 4"},
	{kind: "cross-join", resource: piece.Time, limit: int64(time.Second),
		sql: "SELECT max(md5(concat(grams, range))) FROM shipments, range(100000)"},
	{kind: "endless-recursion", resource: piece.Time, limit: int64(2 * time.Second),
		sql: "WITH RECURSIVE r(n) AS (SELECT max(route) FROM shipments UNION ALL SELECT n + 1 FROM r) SELECT max(n) FROM r"},
	{kind: "too-much-output", resource: piece.Output, limit: 10e3, sql: "SELECT * FROM payments WHERE shipment % 10 = 0"},
	{kind: "too-much-scratch", resource: piece.Scratch, limit: 10e3, sql: "SELECT * FROM payments ORDER BY card"},
	{kind: "looping-mapper", resource: piece.Time, limit: int64(time.Second), mapper: "while :; do :; done"},
	// This one runs for long enough that faults strike in the middle of its count.
	{kind: "sleeping-mapper", resource: piece.Time, limit: int64(6 * time.Second), mapper: "sleep 100000"},
	{kind: "flooding-mapper", resource: piece.Spill, limit: 20e6, mapper: "base64 /dev/urandom"},
}

// blunder submits one bad job at a low priority, and demands that its limit ends it and that it publishes nothing.
func (a *analyst) blunder(ctx context.Context) error {
	a.jobs++
	m := mistakes[a.draw.IntN(len(mistakes))]
	request := &api.SubmitRequest{RequestId: fmt.Sprint(a.name, "-", a.jobs), Sql: m.sql, Priority: -1, Limits: new(api.Limits)}
	request.Limits.Set(m.resource, m.limit)
	if m.mapper != "" {
		request.Program = &api.Program{Table: "stock", Mapper: m.mapper, Reducer: "cat"}
	}
	job, err := call(ctx, a.run, a.name, a.draw.IntN(len(a.sites)), "submit", request, func(ctx context.Context, c *client.Client) (*api.Job, error) {
		return c.Submit(ctx, request)
	})
	if err != nil {
		return fmt.Errorf("%s cannot submit the %s: %w", a.name, m.kind, err)
	}
	ended, err := ask(ctx, a, "wait", job.Id, wait)
	if err != nil {
		return fmt.Errorf("job %s, the %s, does not end: %w%s", job.Id, m.kind, err, a.status(&question{job: job}))
	}
	if ended.State != api.State_FAILED || !strings.Contains(ended.Reason, fmt.Sprintf("over its %v limit", m.resource)) {
		return fmt.Errorf("job %s, the %s, should have gone over its %v limit, but is %s: %s", job.Id, m.kind, m.resource, ended.State.Word(), ended.Reason)
	}
	if _, err := ask(ctx, a, "output", job.Id, (*client.Client).Output); err == nil {
		return fmt.Errorf("job %s, the %s, has failed, and yet it has an output", job.Id, m.kind)
	}
	a.countMistake(m.kind)
	cluster.Sleep(ctx, time.Duration(a.draw.IntN(3000))*time.Millisecond)
	return nil
}
