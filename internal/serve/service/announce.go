package service

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// announcePatience is all that a notice waits for the ledger, which has the last word only on the name of a new table.
const announcePatience = 3 * time.Second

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
	if req.Stage == api.LoadStage_SEARCHING { // later notices free jobs, and the loader waits for them only so long
		leave, err := s.announcing.enter(ctx, req.Table)
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	files := 0
	for _, f := range found {
		files += len(f.Listed)
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience+time.Duration(files)*patiencePerEntry) // each is compared with the table
	defer cancel()
	if run.Announcement == "" {
		id, err := s.Ledger.Log.NewRun(ctx, req.Table, run.Replaces)
		return &api.Load{Id: string(id), Table: req.Table, Site: req.Site}, err
	}
	if err := checkAnnouncedName(ctx, s, req); err != nil {
		return nil, err
	}
	left, err := s.Ledger.Log.Announce(ctx, tabledb.Notice{Run: run, Table: req.Table, Loader: s.Mesh.Self(), Stage: tabledb.Stage(req.Stage), Found: found, Covered: req.Covered})
	if err == nil && (left.Paid || req.Stage == api.LoadStage_GAVE_UP) {
		awaitPublisher(ctx, s.Ledger, req.Table)
	}
	notes := each(left.Owing, func(o tabledb.Owing) string {
		return fmt.Sprintf("jobs still wait for a failed load: %s; to do without that, run `%s`", o, tabledb.ForgoCommand(req.Table, o.Loader, o.Partition))
	})
	return &api.Load{Id: string(run.Announcement), Table: req.Table, Site: req.Site, Notes: slices.Compact(notes), Again: string(left.Again)}, err
}

// checkAnnouncedName refuses a name that no load may have. If the ledger does not answer, the notice is recorded all the same,
// since the command will then fail, and must owe its files. So is one whose load will be refused for the name's spelling.
func checkAnnouncedName(ctx context.Context, s *Service, req *api.AnnounceLoadRequest) error {
	if req.Stage == api.LoadStage_FOUND || req.Stage == api.LoadStage_LOADED || !s.Ledger.Log.InReach() { // a command begins with neither
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, announcePatience)
	defer cancel()
	if err := checkFreeForTable(ctx, s, req.Table); err != nil && connect.CodeOf(coded(err)) != connect.CodeUnavailable {
		return err
	}
	return nil
}

func parseRun(table string, command *api.LoadCommand) (tabledb.Run, error) {
	run := tabledb.Run{Announcement: piece.Owner(command.GetId()), LoaderName: command.GetLoader(), Appends: command.GetAppends(), Replaces: command.GetReplaces()}
	if run.Announcement != "" && !tabledb.IsRunOf(run.Announcement, table) {
		return run, invalid("a load's command needs an id that AnnounceLoad gave for its table")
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
