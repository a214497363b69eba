package ledger_test

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// offerFolder offers all the files of a folder that its writer overwrites whole. Each has its path for its bytes.
func (f fixture) offerFolder(site piece.Site, intent tabledb.Intent, folder uint64, paths ...uint64) (tabledb.Loading, error) {
	offer := tabledb.Offer{Intent: intent, Present: paths}
	for _, path := range paths {
		s := at(path, "day=1", string(rune(path)))
		s.Fingerprint.Folder = folder
		offer.Sources = append(offer.Sources, s)
	}
	return f.BeginLoad(f.ctx, "t", piece.Node(site+"/0"), offer)
}

func (f fixture) addFolder(site piece.Site, intent tabledb.Intent, folder uint64, paths ...uint64) tabledb.Load {
	return ok(f.commit(ok(f.offerFolder(site, intent, folder, paths...)), numbers))
}

func (f fixture) advisesADrop(_ tabledb.Loading, err error) {
	f.is(err, core.ErrInvalid)
	f.same(err != nil && strings.Contains(err.Error(), "braid drop"), true)
}

func TestAnHeirRefusesAnInheritedFolderThatWasWrittenAgain(t *testing.T) {
	f := setUp(t)
	const own, inherited = 100, 200
	f.addFolder("b", plainly, own, 1)
	f.handOver(f.addFolder("a", plainly, inherited, 2), "b")
	f.advisesADrop(f.offerFolder("b", plainly, inherited, 3))
	f.advisesADrop(f.offerFolder("b", replacing, inherited, 3))
	f.addFolder("b", replacing, own, 4)

	f.addFolder("b", plainly, inherited, 2, 5) // which does not make the folder the heir's own
	f.advisesADrop(f.offerFolder("b", plainly, inherited, 6))
	f.advisesADrop(f.offerFolder("b", replacing, inherited, 6))
	f.same(f.rows("t"), 3)
}

func TestAnHeirReplacesItsOwnFolderThoughAnInheritedOneHadTheSamePath(t *testing.T) {
	f := setUp(t)
	f.addFolder("b", plainly, 100, 1)
	f.handOver(f.addFolder("a", plainly, 100, 2), "b")
	f.addFolder("b", replacing, 100, 3)
	f.addFolder("b", replacing, 100, 4)
	f.same(f.rows("t"), 2)
}

func TestAnInheritedFileIsKnownByItsPathThoughTheHeirHasOneOfItsName(t *testing.T) {
	f := setUp(t)
	named := func(path uint64, content string) tabledb.Source {
		s := at(path, "day=1", content)
		s.Fingerprint.Name = 100
		return s
	}
	f.add("b", plainly, named(1, "of b"))
	f.handOver(f.add("a", plainly, named(2, "of a")), "b")
	f.advisesADrop(f.offer("b", replacing, named(2, "of a, fixed")))
}

func TestALateFileDoesNotMakeAnInheritedFolderTheHeirsOwn(t *testing.T) {
	f := setUp(t)
	theirs, late := f.addFolder("a", plainly, 100, 1), at(2, "day=1", "late")
	late.Fingerprint.Folder = 100
	ok(f.commit(ok(f.BeginLoad(f.ctx, "t", "b/0", tabledb.Offer{Sources: []tabledb.Source{late}, Present: []uint64{1, 2}})), numbers))
	f.handOver(theirs, "b")
	f.advisesADrop(f.offerFolder("b", replacing, 100, 3))
}

func TestARefusalNamesEachSiteThatLoadedFromThePath(t *testing.T) {
	f := setUp(t)
	first, second := f.addFolder("a", plainly, 100, 1), f.addFolder("c", plainly, 100, 2)
	moved := []piece.Owner{f.handOver(first, "b"), f.handOver(second, "b")}
	_, err := f.offerFolder("b", plainly, 100, 3)
	for _, id := range moved {
		f.same(err != nil && strings.Contains(err.Error(), "--load "+string(id)), true)
	}
}
