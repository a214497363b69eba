package load

// This file tells the site how a command is going. Its files are owed from before it looks for them, so a command
// that fails in any way, or is killed, holds the jobs that may read them without having to say anything more.
// What it says later only narrows that: to the partitions that it has found, and to nothing once it has loaded them.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"braid/api"
	"braid/client"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/origin"
	"braid/internal/period"
)

// lastWordLimit gives a node time to find the ledger out of reach, and to keep the outcome on the site's disks instead.
const lastWordLimit = 20 * time.Second

// A notice speaks for one command.
type notice struct {
	client  *client.Client
	table   string
	paths   []string // absolute, and sorted
	found   *finder
	command *api.LoadCommand
	release context.CancelFunc
	// wider are the places that it claims only once it has succeeded.
	wider []uint32
}

// announce makes jobs wait until end is called.
func announce(ctx context.Context, c *client.Client, spec Spec, found *finder) (*notice, error) {
	n := &notice{client: c, table: spec.Table, found: found}
	for _, path := range spec.Paths {
		path, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		n.paths = append(n.paths, path)
	}
	n.paths = slices.Compact(slices.Sorted(slices.Values(n.paths)))
	meant := lessPassedOver(n.paths)
	at := placesOf(meant)
	n.wider = at.wider
	open, err := c.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: n.table})
	if err == nil {
		n.command = &api.LoadCommand{Id: open.Load.Id, Began: open.Load.Time, Places: at.places, Roots: hashPaths(rootsOf(meant)), Arguments: uint32(PathHash(strings.Join(n.paths, "\x00")))}
		n.command.Replaces, n.command.Disks = spec.Replace, at.disks
		if !spec.Append { // only with that may two machines load different files from one path
			n.command.Likeness = at.likeness
		}
		err = n.tell(ctx, api.LoadStage_SEARCHING)
	}
	if client.IsUnavailable(err) {
		return nil, fmt.Errorf("%w\nthis failure could not be recorded, so it may hold no job and stop no seal; repeat the command when the site's nodes are in reach", err)
	} else if err != nil {
		return nil, err
	}
	ctx, n.release = context.WithCancel(ctx)
	go open.Hold(ctx)
	if open.Load.Hurried {
		if err := n.correctTime(ctx); err != nil {
			n.release()
			return nil, fmt.Errorf("%w\nthe site counts this load as open, and then as failed, until the command is repeated or `braid forgo %s` is run here", err, n.table)
		}
	}
	return n, nil
}

// correctTime waits for the site's time, which is safe once the command is recorded. With one that is too early, the command would
// not make good the failures before it, and an earlier command's success would make it good.
func (n *notice) correctTime(ctx context.Context) (err error) {
	if n.command.Began, err = n.siteTime(ctx); err != nil {
		return err
	}
	return n.tell(ctx, api.LoadStage_SEARCHING)
}

func (n *notice) siteTime(ctx context.Context) (*timestamppb.Timestamp, error) {
	now, err := n.client.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: n.table, Stage: api.LoadStage_FOUND})
	if err != nil {
		return nil, err
	}
	return now.Load.Time, nil
}

func (n *notice) tell(ctx context.Context, stage api.LoadStage) error {
	if stage != api.LoadStage_SEARCHING && n.command.SearchEnded == nil { // only a command that begins after this is sure to see the same files
		now, err := n.siteTime(ctx)
		if err != nil {
			return err
		}
		n.command.SearchEnded = now
	}
	req := &api.AnnounceLoadRequest{Table: n.table, Command: n.command, Stage: stage}
	found := findings{}
	if stage == api.LoadStage_SEARCHING {
		for _, path := range n.paths {
			found.addUnsure(path, partitionsOf(path, partitionsAbove(path)))
		}
	} else {
		found.addSearch(n.found)
	}
	if stage == api.LoadStage_LOADED {
		req.Searched = hashPaths(slices.Concat(n.found.searched, filledBy(n.paths)))
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		req.Found = append(req.Found, found[name])
	}
	_, err := n.client.AnnounceLoad(ctx, req)
	return err
}

// end returns the command's outcome. If the site cannot be told, it gives the command up once that is no longer renewed.
func (n *notice) end(ctx context.Context, failure error) error {
	defer n.release()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastWordLimit)
	defer cancel()
	if failure == nil || errors.As(failure, new(noFiles)) {
		n.command.Places = slices.Concat(n.command.Places, n.wider)
		_ = n.insist(ctx, api.LoadStage_LOADED) // the rows are in, and at worst a job asks for the command to be repeated
		return failure
	}
	if err := n.insist(ctx, api.LoadStage_GAVE_UP); connect.CodeOf(err) == connect.CodeDataLoss {
		failure = fmt.Errorf("%w\n%v", failure, err) // the exit code is the failure's
	} else if err != nil {
		failure = fmt.Errorf("%w\nthe site could not be told, so it counts this load as open until it is forgone, or the policy's idle-load has passed", failure)
	}
	return fmt.Errorf("%w\nif table %s lacks any of these files, jobs that may read them wait until this command succeeds, or until `braid forgo %[2]s` is run here;\n"+
		"but none waits for a partition that this site has sealed, or for a site that is removed or that the table's --sites leave out", failure, n.table)
}

// insist outlasts the client's patience, which may have just run out on a node that is restarting.
func (n *notice) insist(ctx context.Context, stage api.LoadStage) error {
	for {
		err := n.tell(ctx, stage)
		if !client.IsUnavailable(err) {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(time.Second):
		}
	}
}

// findings are by partition.
type findings map[string]*api.FoundPartition

func (f findings) add(s *source, changed int64) *api.FoundPartition {
	name := s.partition
	if !validPartition(name) { // the site would refuse the notice, as it will the load
		name = ""
	}
	if f[name] == nil {
		f[name] = &api.FoundPartition{Name: name}
	}
	f[name].Folder = ledger.CommonFolder(f[name].Folder, strings.ToValidUTF8(s.path, "?"))
	f[name].Files = append(f[name].Files, ledger.OwedName(s.partition, s.nameInPartition(), PathHash(s.real)))
	f[name].Paths, f[name].Changed = append(f[name].Paths, uint32(PathHash(s.real))), append(f[name].Changed, changed)
	return f[name]
}

// addUnsure stands for rows that no file accounts for, so that loading just the good files beside them makes up for nothing.
// It is newer than any load.
func (f findings) addUnsure(path string, partitions []string) {
	f.add(&source{path: path, real: path, partition: strings.Join(partitions, "/")}, math.MaxInt64).Unsure = true
}

func (f findings) addSearch(found *finder) {
	for _, s := range found.sources {
		if p := f.add(s, s.changed().UnixNano()); p.Written == nil || s.changed().After(p.Written.AsTime()) {
			p.Written = timestamppb.New(s.changed())
		}
	}
	newest := map[string][]string{} // by folder, since one may have any number of strays
	for _, t := range found.troubles {
		switch info, err := os.Stat(t.path); {
		case filepath.Base(t.path) == origin.Attempts:
			for _, below := range attemptedIn(t.path) {
				f.addUnsure(t.path, slices.Concat(t.partitions, below))
			}
		case err == nil && !info.IsDir(), err != nil && kernel.Loadable(t.path):
			folder := filepath.Dir(t.path)
			if _, known := newest[folder]; !known {
				newest[folder] = newestBelow(folder, t.partitions, found.sources)
			}
			f.addUnsure(t.path, newest[folder])
		default:
			f.addUnsure(t.path, partitionsOf(t.path, t.partitions))
		}
	}
}

// validPartition is false for a name that no request can carry.
func validPartition(name string) bool {
	return len(name) <= ledger.LongestPartition && strings.ToValidUTF8(name, "") == name
}

// partitionsOf adds a path's own name to the partitions above it, unless it is known to be a file.
func partitionsOf(path string, above []string) []string {
	if info, err := os.Stat(path); IsPartition(filepath.Base(path)) && (err != nil || info.IsDir()) {
		return append(slices.Clip(above), filepath.Base(path))
	}
	return above
}

// attemptedIn lists the partitions, below the folder of its output, that an unfinished job was writing.
func attemptedIn(attempts string) (all [][]string) {
	_ = fs.WalkDir(os.DirFS(attempts), ".", func(below string, entry fs.DirEntry, err error) error { // it is given no error to return
		if err != nil || !entry.IsDir() && !IsHiddenFile(entry.Name()) {
			all = append(all, slices.DeleteFunc(strings.Split(filepath.Dir(below), "/"), func(name string) bool { return !IsPartition(name) }))
		}
		return nil
	})
	if len(all) == 0 {
		return [][]string{nil}
	}
	return all
}

// newestBelow gives the partitions of a stray file, such as a README, in a folder that has some partitions above it. If
// the folder has folders of dates, the file is in none of them, and is counted with the newest and not with all of history.
func newestBelow(folder string, above []string, sources []*source) []string {
	own := strings.Join(above, "/")
	if _, dated := period.Parse(own); dated {
		return above
	}
	newest, start := above, time.Time{}
	for _, s := range sources {
		if !strings.HasPrefix(s.path, folder+"/") {
			continue
		} else if s.partition == own {
			return above
		}
		if p, dated := period.Parse(s.partition); dated && p.Start.After(start) {
			newest, start = strings.Split(s.partition, "/"), p.Start
		}
	}
	return newest
}

// lessPassedOver leaves out the hidden folders that a shell has put among some paths, since a repeat will not search them either.
func lessPassedOver(paths []string) []string {
	rest := slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		return hidesArgument(path, len(paths) == 1) && isLeftUnsearched(path)
	})
	if len(rest) == 0 {
		return paths
	}
	return rest
}

// rootsOf gives sorted paths or, if a record cannot hold them all, as after a shell's day=*/*.csv, folders above them.
func rootsOf(paths []string) []string {
	for len(paths) > ledger.MostRoots {
		above := make([]string, len(paths))
		for i, path := range paths {
			above[i] = filepath.Dir(path)
		}
		paths = slices.Compact(slices.Sorted(slices.Values(above)))
	}
	return paths
}

// filledBy lists the folders that hold nothing but the paths and other such folders. To load the paths is to load those.
func filledBy(paths []string) (folders []string) {
	filled := map[string]bool{}
	for len(paths) > 0 {
		above := map[string]bool{}
		for _, path := range paths {
			filled[path], above[filepath.Dir(path)] = true, true
		}
		paths = nil
		for folder := range above {
			leftOut := func(entry fs.DirEntry) bool {
				path := filepath.Join(folder, entry.Name())
				return !filled[path] && (!isHiddenAt(path) || origin.CheckFinished(path) != nil)
			}
			if entries, err := os.ReadDir(folder); err == nil && !filled[folder] && !slices.ContainsFunc(entries, leftOut) {
				paths = append(paths, folder)
			}
		}
		folders = append(folders, paths...)
	}
	return folders
}

func hashPaths(paths []string) (hashes []uint32) {
	for _, path := range paths {
		hashes = append(hashes, uint32(PathHash(path)))
	}
	return hashes
}
