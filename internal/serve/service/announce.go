package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/serve/auth"
	"braid/internal/storage/outbox"
)

const (
	// announcePatience is how long a notice waits for the ledger before the site keeps it. That loses nothing, so it can be short.
	announcePatience = 3 * time.Second
	// idPatience is all that a loader's first request waits for a voter, since its command cannot be recorded until it has an id.
	idPatience = 300 * time.Millisecond
)

// earliestNow is a time before which no node of the site will say that a later load was committed.
// A node that cannot tell whether its clock is ahead of theirs gives one from long ago.
func earliestNow(ctx context.Context, s *Service) time.Time {
	if len(s.Mesh.Roster()) > 1 {
		_ = s.Ledger.CheckClock(ctx) // an earlier comparison still holds
		if !s.Ledger.IsSureOfTime() {
			return time.Unix(1, 0)
		}
	}
	return s.Ledger.Now()
}

// AnnounceLoad records how far a loader's command has come. Neither a full ledger nor a drain refuses that: the
// record is small, and those are just when a load fails and jobs must hear of it.
func (s *Service) AnnounceLoad(ctx context.Context, req *api.AnnounceLoadRequest) (*api.Load, error) {
	run, badRun := parseRun(req.Table, req.Command)
	found, badFinding := parseAll(req.Found, parseFinding)
	if err := cmp.Or(s.checkSite(req.Site), checkName("table", req.Table), badRun, badFinding); err != nil {
		return nil, err
	}
	if _, known := api.LoadStage_name[int32(req.Stage)]; !known {
		return nil, invalid("%d is no stage of a load", req.Stage)
	}
	if run.Announcement == "" {
		briefly, cancel := context.WithTimeout(ctx, idPatience)
		defer cancel()
		started := make(chan time.Time, 1)
		go func() { started <- earliestNow(briefly, s) }()
		id := s.Ledger.NewRun(briefly, req.Table)
		return &api.Load{Id: string(id), Table: req.Table, Site: req.Site, Started: timeOf(<-started)}, nil
	}
	patience := cmp.Or(s.AnnouncePatience, announcePatience)
	if req.Stage == api.LoadStage_LOADED {
		// Earlier commands' notices come first, so that the answer tells of them. If they are slow, they may hold jobs until the next command.
		flushing, cancel := context.WithTimeout(ctx, patience)
		if errors.Is(outbox.Ask(flushing, s.Mesh, s.site, req.Table), outbox.ErrKept) {
			_ = outbox.Flush(flushing, s.Mesh, s.site, req.Table)
		}
		cancel()
	}
	briefly, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	user := auth.From(ctx)
	pendingNotice := outbox.PendingNotice{User: user.Name, Administrator: user.May(auth.Administer), Notice: tabledb.Notice{
		Run: run, Table: req.Table, Loader: s.Mesh.Self(), Stage: tabledb.Stage(req.Stage), Found: found, Covered: req.Covered,
	}}
	var left tabledb.Balance
	err := s.recordAs(briefly, pendingNotice, func() (err error) {
		left, err = s.Ledger.Announce(briefly, pendingNotice.Notice)
		return err
	})
	if err != nil && !errors.As(err, new(outbox.Refusal)) {
		// Nobody hears the answer to a kept notice, so this is the only chance to ask for one more run.
		left, err = tabledb.Balance{Again: left.Again}, s.Outbox.Keep(context.WithoutCancel(ctx), pendingNotice)
	}
	if refusal, refused := errors.AsType[outbox.Refusal](err); refused {
		err = refusal.Err
	}
	if err == nil && req.Stage == api.LoadStage_GAVE_UP && s.Outbox.IsScarce(pendingNotice) {
		err = connect.NewError(connect.CodeDataLoss, fmt.Errorf("this failure could not be recorded on enough of the site's nodes, so while %s "+
			"is out of their reach it may hold no job and stop no seal; hold both back until this command has succeeded", s.Mesh.Self()))
	}
	notes := each(left.Owing, func(o tabledb.Owing) string {
		return fmt.Sprintf("jobs still wait for a failed load: %s; to do without that, run `%s`", o, tabledb.ForgoCommand(req.Table, o.Loader, o.Partition))
	})
	return &api.Load{Id: string(run.Announcement), Table: req.Table, Site: req.Site, Notes: slices.Compact(notes), Again: string(left.Again)}, err
}

// recordAs has notices recorded once it has checked the table's name for the user who sent them, however long ago, since an announcement takes the name.
//
// A table's failures take little room, but there is no end of new tables. So a full ledger leaves a first load's notice
// with its site, which keeps only so many, until there is room.
func (s *Service) recordAs(ctx context.Context, pendingNotice outbox.PendingNotice, record func() error) error {
	if known, err := s.Ledger.Local().HasTable(ctx, pendingNotice.Table); err == nil && !known {
		if err := s.checkLedgerQuota(ctx); err != nil {
			return err
		}
	}
	user := auth.User{Name: pendingNotice.User}
	if pendingNotice.Administrator {
		user.Roles = []auth.Role{auth.Administer}
	}
	err := checkFreeForTable(auth.With(ctx, user), s, pendingNotice.Table) // a load that is refused for its spelling still owes its rows
	if err == nil {
		err = record()
	}
	if err != nil && connect.CodeOf(coded(err)) != connect.CodeUnavailable {
		return outbox.Refusal{Err: err}
	}
	return err
}

func parseRun(table string, command *api.LoadCommand) (tabledb.Run, error) {
	run := tabledb.Run{Announcement: piece.Owner(command.GetId()), LoaderName: command.GetLoader(), Appends: command.GetAppends(), Replaces: command.GetReplaces()}
	if run.Announcement != "" && !tabledb.IsRunOf(run.Announcement, table) {
		return run, invalid("a load's command needs an id that AnnounceLoad gave for its table")
	}
	if started := command.GetStarted(); started != nil {
		run.Started = started.AsTime()
	}
	return run, tabledb.CheckLoaderName(run.LoaderName)
}

// parseFinding accepts a partition without files or paths, as a loader of another release sends. Its failure then needs `braid forgo`.
func parseFinding(f *api.FoundPartition) (tabledb.Finding, error) {
	found := tabledb.Finding{Partition: f.Name, Folder: f.Folder}
	for _, file := range f.Files {
		parsed := tabledb.FoundFile{Path: file.Path, Stamp: file.Stamp, Name: file.Name}
		if len(file.Content) != 0 && len(file.Content) != len(parsed.Content) {
			return found, invalid("a file's content must have %d bytes, or none", len(parsed.Content))
		}
		copy(parsed.Content[:], file.Content)
		found.Listed = append(found.Listed, parsed)
	}
	for _, u := range f.Unsearched {
		if len(u.Within) > tabledb.MostWithin {
			return found, invalid("a path that was not searched may have at most %d hashes", tabledb.MostWithin)
		}
		found.Unsearched = append(found.Unsearched, tabledb.Unsearched{Within: u.Within, Name: u.Name, Present: u.Present})
	}
	return found, checkPartition(f.Name)
}
