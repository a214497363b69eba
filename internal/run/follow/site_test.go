package follow

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"braid/api"
	"braid/internal/base/fileformat"
	"braid/internal/base/textfile"
	"braid/internal/kernel"
	"braid/internal/run/load"
)

// A fakeSite keeps what a real one does of a table's files and of a follower's debts.
type fakeSite struct {
	files []*fakeFile
	epoch uint64
	// version rises with each load.
	version int64
	// revised is the version with which rows were last dropped.
	revised int64
	// lacks has the paths that are owed, by their keys, and failed the partitions of refused copies.
	lacks  map[uint64]string
	failed map[string]bool
	// standby is what is owed if the follower dies.
	standby []*api.FoundPartition
}

// A fakeFile is a loaded copy, or a file that was loaded by hand.
type fakeFile struct {
	*api.LoadedFile
	path, text string
}

func (s *fakeSite) holdsJobs() bool { return len(s.lacks)+len(s.failed) > 0 }

func (s *fakeSite) owe(found []*api.FoundPartition) {
	for _, p := range found {
		s.lacks[p.Unsearched[0].Within[0]] = p.Unsearched[0].Name
	}
}

func (s *fakeSite) Report(_ context.Context, req *api.FollowRequest) (func(context.Context), error) {
	for key := range s.lacks {
		if req.Epoch == s.epoch && !slices.Contains(req.KeptPaths, key) {
			delete(s.lacks, key)
		}
	}
	for partition := range s.failed {
		if req.Epoch == s.epoch && !slices.Contains(req.KeptPartitions, partition) {
			delete(s.failed, partition)
		}
	}
	s.owe(req.Lacks)
	s.standby = req.Folders
	return func(context.Context) {}, nil
}

func (s *fakeSite) LoadedFiles(_ context.Context, req *api.LoadedFilesRequest) (*api.LoadedFilesResponse, error) {
	res := &api.LoadedFilesResponse{Moment: &api.SiteMoment{Version: s.version, Epoch: s.epoch}, Revised: s.revised}
	withParts := req.Parts || req.Lost && slices.ContainsFunc(s.files, func(f *fakeFile) bool { return f.Lost })
	for _, f := range s.files {
		if slices.ContainsFunc(req.Files, func(asked *api.FollowedFile) bool {
			isLike := asked.Partition == f.Partition && (asked.FirstRow == f.FirstRow || f.Part == nil && hasPath(f.LoadedFile, asked.Paths))
			return f.Part == nil && isLike || f.Part.GetStream() != 0 && withParts && (isLike || asked.Stream == f.Part.Stream)
		}) {
			res.Files = append(res.Files, f.LoadedFile)
		}
	}
	slices.SortStableFunc(res.Files, func(a, b *api.LoadedFile) int {
		return cmp.Or(cmp.Compare(a.Part.GetStream(), b.Part.GetStream()), cmp.Compare(a.Part.GetFrom(), b.Part.GetFrom()))
	})
	return res, nil
}

// describe reads a file as a loader does.
func describe(path string, text textfile.Options) *fakeFile {
	stored := must(os.Open(path))
	defer stored.Close()
	plain, _, err := fileformat.Decompress(path, stored)
	must(0, err)
	content := must(io.ReadAll(plain))
	sum, format := sha256.Sum256(content), fileformat.ByName(unrotated(path))
	folders := slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return !load.IsPartition(name) })
	return &fakeFile{path: path, text: string(content), LoadedFile: &api.LoadedFile{
		Partition: strings.Join(folders, "/"), Paths: []uint64{load.PathHash(path)}, Content: sum[:12],
		Size: int64(len(content)), FirstRow: load.FirstRow(content, format, text),
	}}
}

// replace loads all the files of a partition by hand.
func (s *fakeSite) replace(partition string, paths ...string) {
	s.version++
	s.files = slices.DeleteFunc(s.files, func(f *fakeFile) bool { return f.Partition == partition })
	for _, path := range paths {
		f := describe(path, textfile.Options{})
		f.Replacing, s.files = s.version, append(s.files, f)
	}
}

// load takes a copy once however often it is offered. It refuses all if one has the word BAD.
func (s *fakeSite) load(spec load.Spec) error {
	var fresh []*fakeFile
	for _, path := range spec.Paths {
		f := describe(path, spec.Text)
		f.Part, f.FirstRow = spec.Originals[path].Part, spec.Originals[path].Part.FirstRow
		f.Paths = []uint64{f.Part.Path}
		same := slices.IndexFunc(s.files, func(old *fakeFile) bool {
			return old.text == f.text && (old.path == path || spec.SkipLoaded && old.Partition == f.Partition)
		})
		if strings.Contains(f.text, "BAD") {
			s.failed[f.Partition] = true
			return &kernel.Error{Class: kernel.Input, Text: path + ": line 1: it is bad"}
		} else if same >= 0 {
			s.files[same].Lost = s.files[same].Lost && !spec.SkipLoaded
		} else if slices.ContainsFunc(s.files, func(old *fakeFile) bool { return old.path == path }) {
			panic(errors.New(path + " was offered with other bytes before"))
		} else {
			fresh = append(fresh, f)
		}
	}
	s.files, s.version = append(s.files, fresh...), s.version+1
	return nil
}
