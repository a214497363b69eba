package ledger_test

import (
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestExpiryLeavesNothingThatGrows(t *testing.T) {
	f := setUp(t)
	first := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	var oldest tabledb.Load
	var givenUp tabledb.Loading
	night := func(n int) (keys int64) {
		day := "day=" + first.AddDate(0, 0, n).Format(time.DateOnly)
		abandoned := ok(f.begin("t", "a", file{fmt.Sprint("failed", n), day}))
		ok(0, f.AbandonLoad(f.ctx, abandoned.ID))
		if load := f.load("t", "a", file{fmt.Sprint(n), day}); n == 0 {
			oldest, givenUp = load, abandoned
			ok(0, f.Retain(f.ctx, "t", 3, false))
		}
		ok(0, f.SealDespiteFailure(f.ctx, "t", tabledb.Seal{Site: "a", Partition: day}))
		ok(f.Expire(f.ctx, first.AddDate(0, 0, n+1).Add(time.Hour)))
		ok(f.Tidy(f.ctx))
		ok(0, f.tidyLogs("t", time.Time{}))
		f.trimLogs()
		return ok(f.kv.Get(f.ctx, "", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count
	}
	var keys []int64
	for n := range 40 {
		keys = append(keys, night(n))
	}
	f.same(keys[39], keys[10])
	f.same(ok(f.Table(f.ctx, "t")).PartitionsAt("a"), "[day=2024-02-07 day=2024-02-08 day=2024-02-09]")
	// A node that comes back after all that still learns that their files may go.
	f.same([]any{f.life(oldest.ID), f.life(givenUp.ID)}, []any{ledger.Dead, ledger.Dead})
	f.is(errOf(f.commit(givenUp, numbers)), core.ErrFenced)
}

func TestExpirySparesWhatIsPinnedUndatedOrNewest(t *testing.T) {
	f := setUp(t)
	slow := ok(f.begin("t", "b", file{"slow", "day=2024-01-03"}))
	old := f.load("t", "a", file{"x", "day=2024-01-01"})
	f.load("t", "a", file{"y", "day=2024-01-02"}, file{"z", "day=2024-01-03"}, file{"stray", "day=2124-01-03"})
	f.load("t", "c", file{"u", "day=unknown"})
	reader := f.submit("r", "", "t")
	f.is(f.Retain(f.ctx, "t", 1, false), core.ErrInvalid)
	ok(0, f.Retain(f.ctx, "t", 1, true))
	f.same(ok(f.Expire(f.ctx, time.Now().AddDate(20, 0, 0)))["t"].Rows, 2) // a clock that is far ahead
	ok(f.Tidy(f.ctx))
	f.same([]any{f.rows("t"), rowsOf(ok(f.Pinned(f.ctx, reader.Pin...))[0]), f.life(old.ID), ok(f.at("b").Fate(f.ctx, slow.ID)).Life}, []any{3, 5, ledger.Kept, ledger.Alive})
	ok(f.commit(slow, numbers))
	ok(f.Cancel(f.ctx, reader.Attempt, ""))
	f.same(f.life(old.ID), ledger.Dead)

	again := ok(f.begin("t", "a", file{"x", "day=2024-01-01"}, file{"new", "day=2024-01-04"}))
	f.same([]any{len(again.Sources), again.Sources[0].ID, len(again.Notes)}, []any{1, piece.Name("new"), 1})
	f.is(errOf(f.begin("t", "a", file{"x", "day=2024-01-01"})), core.ErrInvalid)
}

func TestAPartitionExpiresOnlyIfAllItsDatesAreOld(t *testing.T) {
	f := setUp(t)
	for i, kept := range []string{
		"year=2024/month=3/day=9/store=20100315", "year=2024/month=3/day=9/cohort=2019-03-01", "model_year=2019/year=2024/month=3/day=9",
		"day=2024-03-09/departed=2019-03-01T05", "born=1990-01-01/seen=2024-03-09", "day=2024-01-01/billed=2024-03-09",
	} {
		table := fmt.Sprint("t", i)
		f.load(table, "a", file{"kept", kept})
		f.load(table, "b", file{"newest", "day=2024-03-10"}, file{"old", "day=2024-01-02"})
		ok(0, f.Retain(f.ctx, table, 30, true))
		ok(f.Expire(f.ctx, time.Now()))
		f.same(ok(f.Table(f.ctx, table)).PartitionsAt("a"), "["+kept+"]")
		f.same(ok(f.Table(f.ctx, table)).PartitionsAt("b"), "[day=2024-03-10]")
	}
}

func TestNumbersThatLookLikeDatesDoNotExpire(t *testing.T) {
	f := setUp(t)
	f.load("stores", "a", file{"x", "store=20100315"}, file{"y", "store=20240101"}, file{"z", "store=55500001"})
	f.is(f.Retain(f.ctx, "stores", 30, true), core.ErrInvalid)

	f.load("t", "a", file{"x", "day=2024-03-10"})
	ok(0, f.Retain(f.ctx, "t", 30, false))
	f.load("t", "b", file{"y", "store=20100315"})
	f.same(len(ok(f.Expire(f.ctx, time.Now()))), 0)
}

func TestASealCoversItsDayWhateverElseThePartitionNames(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=2027-01-01/run=2027010202"})
	ok(0, f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: "day=2027-01-01"}))
	sealed := ok(f.Table(f.ctx, "t")).SealedAt("a")
	f.same([]bool{sealed("day=2027-01-01/run=2027010203"), sealed("day=2026-12-31/run=2027010102")}, []bool{true, false})
}

func TestADateThatIsLoadedAgainIsNoLongerExpired(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"1", "day=2024-01-01"}, file{"2", "day=2024-01-02"}, file{"3", "day=2024-01-03"})
	ok(0, f.Retain(f.ctx, "t", 1, true))
	ok(f.Expire(f.ctx, time.Now()))
	ok(0, f.Retain(f.ctx, "t", 0, false))
	f.load("t", "a", file{"2", "day=2024-01-02"})
	r := ok(f.Table(f.ctx, "t")).Retention
	f.same([]bool{r.HasExpired("day=2024-01-01"), r.HasExpired("day=2024-01-02")}, []bool{true, false})
}

// The ledger's time is ahead of this machine's, as it is of one whose clock is behind.
func TestASlowClockDoesNotLetAPolicyDropRowsUnasked(t *testing.T) {
	f := setUp(t)
	now := time.Now().AddDate(0, 0, 40)
	f.load("t", "a", file{"old", now.AddDate(0, 0, -30).Format("day=2006-01-02")}, file{"new", now.Format("day=2006-01-02")})
	f.is(f.SetClock(f.ctx, core.Clock{At: now}), nil)
	f.is(f.Retain(f.ctx, "t", 9, false), core.ErrInvalid)
}

func TestAPartitionWithoutItsDateDoesNotExpireByAnother(t *testing.T) {
	f := setUp(t)
	for i, column := range []string{"day", "shipped"} {
		for j, none := range []string{"__HIVE_DEFAULT_PARTITION__", "09.03.2024"} {
			table, kept := fmt.Sprint("t", i, j), column+"="+none+"/cohort=2019-03-01"
			f.load(table, "a", file{"kept", kept})
			f.load(table, "b", file{"newest", column + "=2024-03-10/cohort=2019-03-01"}, file{"old", column + "=2024-01-02/cohort=2019-03-01"})
			ok(0, f.Retain(f.ctx, table, 30, true))
			f.same(ok(f.Expire(f.ctx, time.Now()))[table].Rows, 1)
			f.same(ok(f.Table(f.ctx, table)).PartitionsAt("a"), "["+kept+"]")
		}
	}
}

func TestAMonthThatIsNamedByItsFirstDayExpiresByItsLast(t *testing.T) {
	f := setUp(t)
	for i, names := range [][3]string{
		{"month=2023-11-01", "month=2023-12-01", "month=2024-01-01"}, {"week=2023-12-11", "week=2023-12-25", "week=2024-01-01"},
		{"quarter=2023-07-01", "quarter=2023-10-01", "quarter=2024-01-01"}, {"quarter=202303", "quarter=202304", "quarter=202401"},
		{"year=2022-01-01", "year=2023-01-01", "year=2024-01-01"},
		{"year=2023/month=2023-11-01", "year=2023/month=2023-12-01", "year=2024/month=2024-01-01"},
		{"year=2023/week=2023-12-11", "year=2023/week=2023-12-25", "year=2024/week=2024-01-01"},
		{"first_day_of_month=2023-11-01", "first_day_of_month=2023-12-01", "first_day_of_month=2024-01-01"},
		{"week_monday=2023-12-11", "week_monday=2023-12-25", "week_monday=2024-01-01"},
		{"week=2023-12-11/hour=5", "week=2023-12-25/hour=5", "week=2024-01-01/hour=0"},
		{"ym=2023-11-01", "ym=2023-12-01", "ym=2024-01-01"},
		{"year=2023/month=12/week_start_day=11", "year=2023/month=12/week_start_day=25", "year=2024/month=1/week_start_day=1"},
	} {
		table := fmt.Sprint("t", i)
		f.load(table, "a", file{"kept", names[1]})
		f.load(table, "b", file{"old", names[0]}, file{"newest", names[2]})
		ok(0, f.Retain(f.ctx, table, 3, true))
		ok(f.Expire(f.ctx, time.Date(2024, 1, 2, 1, 0, 0, 0, time.UTC)))
		f.same([]any{ok(f.Table(f.ctx, table)).PartitionsAt("a"), ok(f.Table(f.ctx, table)).PartitionsAt("b")}, "[["+names[1]+"] ["+names[2]+"]]")
	}
}

func TestAPartitionWhoseSecondDateIsTheEndOfTimeIsKept(t *testing.T) {
	f := setUp(t)
	for i, end := range []string{"9999-12-31", "99991231", "2999-12-31", "29991231", "2262-04-11", "9999-12-31 23%3A59%3A59.999", "9999-12", "infinity"} {
		table, kept := fmt.Sprint("t", i), "valid_from=2024-01-02/valid_to="+end
		f.load(table, "a", file{"kept", kept})
		f.load(table, "b", file{"newest", "valid_from=2024-03-10/valid_to=" + end}, file{"old", "valid_from=2024-01-02/valid_to=2024-01-03"})
		ok(0, f.Retain(f.ctx, table, 30, true))
		f.same(ok(f.Expire(f.ctx, time.Now()))[table].Rows, 1)
		f.same(ok(f.Table(f.ctx, table)).PartitionsAt("a"), "["+kept+"]")
	}
}

func TestAnIDThatBeginsLikeAFarYearKeepsNoPartition(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"newest", "day=2024-03-10/run=24031002"}, file{"run", "day=2024-01-02/run=24010202"}, file{"part", "day=2024-01-02/run=4500-12"})
	ok(0, f.Retain(f.ctx, "t", 30, true))
	f.same(ok(f.Expire(f.ctx, time.Now()))["t"].Rows, 2)
}

func TestRowsThatExpireAtAnHeirStayInTheHistoryOfTheSiteThatLoadedThem(t *testing.T) {
	f := setUp(t)
	f.load("t", "c", file{"old", "day=2024-01-02"})
	f.load("t", "a", file{"newest", "day=2024-03-10"})
	f.handOverAll("c", "b", 1)
	ok(0, f.Retain(f.ctx, "t", 30, true))
	ok(f.Expire(f.ctx, time.Now()))
	table := ok(f.Table(f.ctx, "t"))
	f.same([]any{table.LastDropped, table.Retention.Began}, "[map[c:day=2024-01-02] map[c:day=2024-01-02]]")
}

func TestASealStaysWhileASecondDateKeepsSomeOfItsRows(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"old", "day=2024-01-02/billed=2024-01-03"}, file{"kept", "day=2024-01-02/billed=2024-03-09"},
		file{"older", "day=2024-01-01/billed=2024-01-03"}, file{"newest", "day=2024-03-10/billed=2024-03-10"})
	f.seal("a", "day=2024-01-01")
	f.seal("a", "day=2024-01-02")
	f.load("t", "b", file{"all that it has of the day", "day=2024-01-02/billed=2024-01-03"})
	f.seal("b", "day=2024-01-02")
	ok(0, f.Retain(f.ctx, "t", 30, true))
	f.same(ok(f.Expire(f.ctx, time.Now()))["t"].Rows, 3)
	f.same(f.table().Seals, "[{a day=2024-01-02} {b day=2024-01-02}]")
}
