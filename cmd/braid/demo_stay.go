package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"braid/api"
	"braid/internal/lab"
	"braid/internal/lab/cluster"
	"braid/internal/lab/scenario"
)

// In these, LAB stands for the command that reaches the demo, and BRAID for the program as a site finds it.
const (
	demoJobHints = `
The cluster stays up, and runs those jobs again and again. In another terminal, in this folder:

  Run a query, submit a job, and see how it goes:
    LAB exec osaka -- BRAID sql 'SELECT count(*), sum(price) FROM shipments'
    LAB exec osaka -- BRAID submit --name mine 'SELECT card, sum(amount) FROM payments GROUP BY card'
    LAB exec osaka -- BRAID status mine
`
	demoLinkHints = `
  Cut a site off. Jobs wait for its rows, and finish when it is back:
    LAB event 'cut: lagos, for: 45s'

  Slow a link. Work moves away from it:
    LAB event 'link: [hamburg, chicago], mbps: 0.2, for: 60s'
`
	demoUnshapedHints = `
  Freeze a site. Jobs wait for its rows, and finish when it is back. (To cut or slow a link, run the demo as root.)
    LAB event 'pause: lagos, for: 45s'
`
	demoLastHints = `
  Kill a node:
    LAB event 'kill: chicago/1, for: 30s'

Press Ctrl-C to end it all, or run: LAB down
`
)

// stayDeadline outlasts each of the faults that the hints suggest.
const stayDeadline = 3 * time.Minute

func (d *demo) hints(name string) string {
	faults, command := demoLinkHints, os.Args[0]+" lab"
	if d.Network == nil {
		faults = demoUnshapedHints
	}
	if name != defaultLab {
		command = "BRAID_LAB=" + name + " " + command
	}
	if os.Getenv("SUDO_USER") != "" && os.Getuid() == 0 { // only the user who started a lab can reach it
		command = "sudo " + command
	}
	return strings.NewReplacer("LAB", command, "BRAID", filepath.Base(d.Program)).Replace(demoJobHints + faults + demoLastHints)
}

// stay makes the demo a standing lab, and gives its dashboard something to show until it is interrupted or taken down.
func (d *demo) stay(ctx context.Context, name string, control net.Listener) error {
	ctx, down := context.WithCancel(ctx)
	defer down()
	if err := lab.Answer(ctx, down, control, &scenario.Scenario{Sites: demoSites}, d.Cluster); err != nil {
		return err
	}
	fmt.Printf("%sWatch at %s\n", d.hints(name), d.dashboard)
	for {
		var round sync.WaitGroup
		for i, spec := range demoJobs {
			round.Go(func() {
				cluster.Sleep(ctx, time.Duration(i)*3*time.Second)
				if err := d.repeat(ctx, spec); err != nil && ctx.Err() == nil {
					fmt.Printf("%s: %v\n", spec.Name, err) // the user may have broken anything, so the demo goes on
				}
			})
		}
		if round.Wait(); !cluster.Sleep(ctx, 5*time.Second) {
			return nil
		}
	}
}

func (d *demo) repeat(ctx context.Context, spec scenario.Job) error {
	job, err := d.session.Submit(ctx, &api.SubmitRequest{Name: spec.Name, Sql: spec.SQL, Deadline: durationpb.New(stayDeadline)})
	if err == nil {
		_, err = d.session.Wait(ctx, job.Id, nil)
	}
	return err
}
