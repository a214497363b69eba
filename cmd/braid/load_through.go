package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/client"
	"braid/internal/base/period"
	"braid/internal/run/load"
)

// A throughFlag is `braid load --through`, with which a site states its watermark.
type throughFlag struct {
	cmd  *cobra.Command
	text string
}

// addThroughFlag also sets the command's rule for arguments, since the flag needs no files.
func addThroughFlag(cmd *cobra.Command) *throughFlag {
	f := &throughFlag{cmd: cmd}
	cmd.Flags().StringVar(&f.text, "through", "", "this site has now delivered every row from before this `time`, such as 2027-01-05T00:00 (UTC, unless it has an offset)")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if f.given() {
			return cobra.MinimumNArgs(1)(cmd, args)
		}
		return cobra.MinimumNArgs(2)(cmd, args)
	}
	return f
}

func (f *throughFlag) given() bool { return f.cmd.Flags().Changed("through") }

// time takes a date for its first instant. To take it for its last could release a job a day too soon.
func (f *throughFlag) time() (time.Time, bool) {
	if at, err := time.Parse("2006-01-02T15:04Z07:00", f.text); err == nil { // no partition is spelled so
		return at, true
	}
	p, ok := period.Parse("through=" + f.text)
	return p.Start, ok && !strings.ContainsAny(f.text, "=/")
}

func (f *throughFlag) check() error {
	if _, ok := f.time(); f.given() && !ok {
		return usageError("--through %q is not a time; write it as 2027-01-05T00:00 or 2027-01-05T01:00:00+01:00", f.text)
	}
	return nil
}

// after loads the files, if there are any, and states the time only once they are in.
func (f *throughFlag) after(ctx context.Context, s *session, spec load.Spec, loadFiles func() error) error {
	if len(spec.Paths) > 0 {
		if err := loadFiles(); err != nil || !f.given() {
			return err
		}
	}
	through, _ := f.time()
	if err := (client.Watermarks{Client: s.Client}).State(ctx, spec.Table, through); err != nil {
		return fmt.Errorf("state --through: %w", err)
	} else if s.json && len(spec.Paths) > 0 { // the load has printed its one line
		return nil
	}
	stated := &api.SealRequest{Table: spec.Table, Site: s.Site(), Through: timestamppb.New(through)}
	return s.say(stated, "%s has delivered every row of %s from before %s", s.Site(), spec.Table, inUTC(through))
}

// inUTC spells a time of the rows. Those are compared without the reader's zone.
func inUTC(at time.Time) string { return at.UTC().Format(time.DateTime) + " UTC" }
