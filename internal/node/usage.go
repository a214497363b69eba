package node

// At the debug level a node logs what it and its machine are doing. bench/where.py makes a table of where the time went from that.

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"braid/internal/base/ctxtime"
	"braid/internal/run/site"
	"braid/internal/run/wan"
)

const usageEvery = 500 * time.Millisecond

func logUsage(worker *site.Worker, leading *site.LeadService) func(context.Context) {
	return func(ctx context.Context) {
		for slog.Default().Enabled(ctx, slog.LevelDebug) && ctx.Err() == nil {
			logProcessors()
			logLinks(worker.Carrier())
			if slots, leads := leading.Slots(); leads {
				slog.Debug("site state", "slots", slots.All, "idle", slots.Idle, "waiting", slots.Waiting)
			}
			ctxtime.Sleep(ctx, usageEvery)
		}
	}
}

// logProcessors gives running totals, in seconds. The host's name tells which nodes share a machine.
func logProcessors() {
	host, errHost := os.Hostname()
	proc, errProc := procfs.NewDefaultFS()
	machine, errMachine := proc.Stat()
	self, errSelf := proc.Self()
	own, errOwn := self.Stat()
	if err := errors.Join(errHost, errProc, errMachine, errSelf, errOwn); err != nil {
		slog.Debug("cannot read the use of processors", "err", err)
		return
	}
	all := machine.CPUTotal
	slog.Debug("processors", "host", host, "cores", len(machine.CPU), "node_s", own.CPUTime(),
		"busy_s", all.User+all.Nice+all.System+all.IRQ+all.SoftIRQ, "idle_s", all.Idle, "disk_s", all.Iowait, "stolen_s", all.Steal)
}

func logLinks(carrier *wan.Carrier) {
	for to, link := range carrier.Stats() {
		fields := []any{"to", to, "rate", int64(link.Rate), "queued", link.Queued, "delivered", link.Delivered}
		for holdup, spent := range link.Held {
			fields = append(fields, wan.Holdup(holdup).String()+"_s", spent.Seconds())
		}
		slog.Debug("link state", fields...)
	}
}
