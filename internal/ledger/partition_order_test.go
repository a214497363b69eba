package ledger_test

import (
	"fmt"
	"testing"

	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// inBothOrders runs a test whose old rows lie in day=/port=, and again with them in port=/day=. The outcome must be the same.
func inBothOrders(t *testing.T, test func(f fixture, old func(day int, port string) string)) {
	for _, format := range []string{"day=2027-01-0%[1]d/port=%[2]s", "port=%[2]s/day=2027-01-0%[1]d"} {
		t.Run(format, func(t *testing.T) {
			test(setUp(t), func(day int, port string) string { return fmt.Sprintf(format, day, port) })
		})
	}
}

func TestADaysFolderReplacesTheDayInAnyOrderOfItsColumns(t *testing.T) {
	const day = "day=2027-01-04"
	for _, ports := range [][]string{{"eu", "us"}, {"de", "fr"}, {"eu"}} {
		inBothOrders(t, func(f fixture, old func(int, string) string) {
			ok(f.loadInto("a", plainly, old(4, "eu"), old(4, "us"), old(3, "eu")))
			ok(f.loadInto("a", plainly, "day=2027-01-05/port=eu"))
			var corrected []string
			for _, port := range ports {
				corrected = append(corrected, day+"/port="+port)
			}
			if fmt.Sprint(ports) != "[eu us]" {
				f.is(errOf(f.loadInto("a", tabledb.Intent{Replace: []string{day}}, corrected...)), core.ErrInvalid)
			}
			load := ok(f.loadInto("a", replacingAll(day), corrected...))
			f.same(f.rows("t"), int64(2+len(ports)))
			f.same(ok(f.at("a").Revert(f.ctx, "t", load.ID, "a/0", true)).Rows, 2)
			f.same(f.rows("t"), 4)
		})
	}
}

func TestAReplacedFileStaysOutInAnyOrderOfItsFolders(t *testing.T) {
	inBothOrders(t, func(f fixture, old func(int, string) string) {
		eu, us := at(1, old(4, "eu"), "eu"), at(2, old(4, "us"), "us")
		ok(f.commit(ok(f.offer("a", plainly, eu, us)), spelledColumns))
		ok(f.loadInto("a", replacingAll("day=2027-01-04"), "day=2027-01-04/port=eu"))
		for i, again := range []tabledb.Source{eu, us, at(3, "day=2027-01-04/port=eu", "eu"), at(4, "day=2027-01-04/port=us", "us")} {
			if isAtOldPath := i < 2; isAtOldPath {
				f.same(len(ok(f.offer("a", plainly, again)).Sources), 0)
			} else {
				f.is(errOf(f.offer("a", plainly, again)), core.ErrInvalid)
			}
			f.same(len(ok(f.offer("a", tabledb.Intent{SkipLoaded: true}, again)).Sources), 0)
		}
	})
}

func TestARegionsNewFolderDoesNotTakeTheDaysFromBeforeIt(t *testing.T) {
	f := setUp(t)
	ok(f.loadInto("a", plainly, "day=2027-01-03/port=eu", "day=2027-01-04/port=eu"))
	f.is(errOf(f.loadInto("a", replacingAll("port=eu"), "port=eu/day=2027-01-04")), core.ErrInvalid)
	ok(f.loadInto("a", replacingAll("port=eu"), "port=eu/day=2027-01-03", "port=eu/day=2027-01-04"))
	f.same(f.rows("t"), 2)
}

func TestFilesThatLackAColumnDoNotTakeOtherFoldersRowsEvenWithAppend(t *testing.T) {
	for has, comes := range map[string]string{"port=eu/day=2027-01-04": "day=2027-01-04", "day=2027-01-04": "port=eu/day=2027-01-04"} {
		t.Run(comes, func(t *testing.T) {
			f, intent := setUp(t), replacingAll(comes)
			ok(f.loadInto("a", plainly, has, "day=2027-01-05", "port=eu/day=2027-01-06"))
			intent.Append = true
			f.is(errOf(f.loadInto("a", intent, comes)), core.ErrInvalid)
		})
	}
}
