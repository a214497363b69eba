package piece

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
)

// A Resource is something of which a job may use only so much. Amounts are in
// bytes, but those of Time are in nanoseconds.
type Resource uint8

const (
	// Scratch is a job's intermediate files at any one site.
	Scratch Resource = iota
	// Spill is what any one task writes to its node's disk: spilled rows and results together.
	Spill
	// Output is one copy of what a job publishes.
	Output
	// Time is a job's running time, which leaves out all waiting.
	Time
	// Egress is what one attempt at a job sends between sites.
	Egress
)

// Resources lists them all.
var Resources = []Resource{Scratch, Spill, Output, Time, Egress}

func (r Resource) String() string {
	return [...]string{"scratch", "spill", "output", "time", "egress"}[r]
}

// Flag is the name of the resource's limit in `braid submit`, in `braid policy` and in a job's file.
func (r Resource) Flag() string { return "max-" + r.String() }

// Format writes an amount for people.
func (r Resource) Format(amount int64) string {
	if r != Time {
		return humanize.Bytes(uint64(amount))
	}
	if d := time.Duration(amount); d >= time.Second {
		return d.Round(100 * time.Millisecond).String()
	}
	return time.Duration(amount).String()
}

// Parse reads a limit such as "500GB" or, for Time, "90m". The word "default" gives 0.
func (r Resource) Parse(text string) (int64, error) {
	if text == "default" {
		return 0, nil
	}
	if r == Time {
		if d, err := time.ParseDuration(text); err == nil && d > 0 {
			return int64(d), nil
		}
		return 0, fmt.Errorf("%q is not a time above zero, such as 90m", text)
	}
	if bytes, err := humanize.ParseBytes(text); err == nil && bytes > 0 && bytes <= math.MaxInt64 {
		return int64(bytes), nil
	}
	return 0, fmt.Errorf("%q is not a size above zero, such as 500GB", text)
}

// Limits has an amount for each Resource. Zero means that none is set. A stored one that is shorter is filled with zeros.
type Limits [Egress + 1]int64

// An Allowance is the limits that people have set for one job. Where they have set
// none, whoever enforces a limit applies its default, as only it knows its disks.
type Allowance struct {
	// Own came with the job, and Policy is the administrator's, for all jobs.
	Own, Policy Limits `cbor:",omitzero"`
}

// Limit is the lower of the job's own and the policy's, or 0 if neither is set.
func (a Allowance) Limit(r Resource) int64 {
	return min(cmp.Or(a.Own[r], a.Policy[r]), cmp.Or(a.Policy[r], a.Own[r]))
}

// Check says why a job may not ask for its own limits.
func (a Allowance) Check() error {
	for _, r := range Resources {
		if a.Own[r] < 0 {
			return fmt.Errorf("--%s must be more than 0", r.Flag())
		}
		if a.Limit(r) < a.Own[r] {
			return fmt.Errorf("--%s %s is more than the %s that the cluster's policy allows; ask for less, or ask an administrator to run `braid policy --%[1]s`",
				r.Flag(), r.Format(a.Own[r]), r.Format(a.Policy[r]))
		}
	}
	return nil
}

// Exceeded is the reason why a job fails that has gone over a limit, with who set
// that limit and how to raise it. Usage is a clause that says how much was used,
// and where. ByDefault describes the default, in case that is what applied.
func (a Allowance) Exceeded(r Resource, limit int64, usage, byDefault string) string {
	source := fmt.Sprintf("That is the default, %s; if the job is right, submit it again with a higher --%s", byDefault, r.Flag())
	switch {
	case a.Policy[r] != 0 && a.Limit(r) == a.Policy[r]:
		source = fmt.Sprintf("The cluster's policy sets that; an administrator can raise it with `braid policy --%s`, and then retry the job", r.Flag())
	case a.Own[r] != 0:
		source = fmt.Sprintf("The job set that itself; submit it again with a higher --%s", r.Flag())
	}
	return fmt.Sprintf("it went over its %v limit of %s: %s. %s", r, r.Format(limit), usage, source)
}
