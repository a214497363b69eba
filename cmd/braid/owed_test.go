package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"braid/internal/lab/labtest"
)

// A seal is refused just while its partition is owed, and so shows what the ledger has, whichever jobs wait for that.
func TestAFailedLoadOwesThePartitionsOfItsNewFilesAndNoOthers(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	for name, story := range failedLoads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(operator{c, t, t.TempDir()})
		})
	}
}

const secondDay = "day=2024-03-02"

func (o operator) owes(table, partition string) {
	o.t.Helper()
	o.says("seal "+table+" "+partition, "--despite-failure")
}

func (o operator) seals(table, partition string) {
	o.t.Helper()
	o.says("seal "+table+" "+partition, "^sealed")
}

// spoiled is the story of a nightly load of a whole folder, in which something is wrong with the second day.
func spoiled(table, failure string, spoil func(o operator, day string) (debris string)) func(operator) {
	return func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 1), "in/"+secondDay+"/a.csv", numbers(2, 2))
		o.says("load "+table+" ./in", "^loaded 2 rows")
		debris := spoil(o, "in/"+secondDay)
		o.says("load "+table+" ./in", "(?s)"+failure+".*`braid forgo "+table+"`")
		o.seals(table, firstDay)
		o.owes(table, secondDay)
		o.Must(os.RemoveAll(o.dir + "/" + debris))
		o.says("load "+table+" ./in", "^nothing to load")
		o.seals(table, secondDay)
	}
}

var failedLoads = map[string]func(o operator){
	"a crashed Spark job": spoiled("crashed", "has crashed", func(o operator, day string) string {
		o.write(day+"/_temporary/0/task/part-1.csv", numbers(3, 3))
		return day + "/_temporary"
	}),
	"a crashed Spark job that wrote partitions": spoiled("above", "has crashed", func(o operator, _ string) string {
		o.write("in/_temporary/0/task/"+secondDay+"/part-1.csv", numbers(3, 3))
		return "in/_temporary"
	}),
	"a dangling link": spoiled("dangling", "there is no file", func(o operator, day string) string {
		o.Must(os.Symlink("gone.csv", o.dir+"/"+day+"/0.csv"))
		return day + "/0.csv"
	}),
	"a pipe": spoiled("piped", "is a pipe", func(o operator, day string) string {
		o.Must(syscall.Mkfifo(o.dir+"/"+day+"/0.csv", 0o600))
		return day + "/0.csv"
	}),
	"a truncated file": func(o operator) {
		bad := "in/" + secondDay + "/b.csv.gz"
		o.write("in/"+firstDay+"/a.csv", numbers(1, 1), "in/"+secondDay+"/a.csv", numbers(2, 2), bad, "\x1f\x8b\x08")
		o.says("load truncated ./in/"+firstDay, "^loaded 1 row")
		o.says("load truncated ./in --loader dock", "(?s)b.csv.gz.*`braid forgo truncated`")
		o.seals("truncated", firstDay)
		o.Must(os.Remove(o.dir + "/" + bad))
		o.says("load truncated ./in --loader dock", "(?s)^loaded 1 row.*loader dock owes 1 file of "+secondDay+", /\\S+/b.csv.gz; .*`braid forgo truncated "+secondDay+" --loader dock`")
		o.owes("truncated", secondDay)
		o.says("forgo truncated --loader yard", "no load by loader yard has failed")
		o.says("forgo truncated --loader=", "--loader is empty")
		o.says("forgo truncated "+secondDay+" --loader dock", "^jobs no longer wait")
		o.seals("truncated", secondDay)
	},
	"a file of an unknown format that leaves a spool": func(o operator) {
		o.write("in/"+firstDay+"/01.csv.zip", "PK")
		o.says("load spooled ./in", "does not say its format")
		o.Must(os.RemoveAll(o.dir + "/in"))
		o.write("in/"+firstDay+"/02.csv", numbers(1, 1))
		o.says("load spooled ./in", "(?s)^loaded 1 row.*01.csv.zip")
		o.owes("spooled", firstDay)
	},
	"another loader's file at the same path": func(o operator) {
		path := "in/" + firstDay + "/a.csv"
		o.write(path, badRow)
		o.says("load twins ./in --loader dock", "line 2")
		o.write(path, numbers(1, 1))
		o.says("load twins ./in --loader yard", "^loaded 1 row")
		o.owes("twins", firstDay)
		o.says("load twins ./in --loader dock", "^nothing to load")
		o.seals("twins", firstDay)
	},
	"a loader's name that is too long": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 1), "in/"+secondDay+"/a.csv", numbers(2, 2))
		o.says("load misnamed ./in/"+firstDay, "^loaded 1 row")
		o.says("load misnamed ./in --loader "+strings.Repeat("x", 129), "at most 128 bytes")
		o.owes("misnamed", secondDay)
	},
	"a bad file in a folder that has moved": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 1))
		o.says("load moved ./in", "^loaded 1 row")
		o.Must(os.Rename(o.dir+"/in", o.dir+"/moved"))
		o.write("moved/day=2024-02-28/a.csv.gz", "\x1f\x8b\x08") // which is read first
		o.says("load moved ./moved --skip-loaded", "a.csv.gz")
		o.owes("moved", "day=2024-02-28")
		o.seals("moved", firstDay)
	},
	"a folder that is not mounted": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 1))
		o.says("load unmounted ./in", "^loaded 1 row")
		o.says("load unmounted ./other/"+secondDay, "there is no file")
		o.owes("unmounted", secondDay)
		o.says("load unmounted ./other", "there is no file")
		o.owes("unmounted", firstDay)
		o.says("forgo unmounted", "^jobs no longer wait")
		o.Must(os.Mkdir(o.dir+"/other", 0o700))
		o.says("load unmounted ./other", "there are no files")
		o.seals("unmounted", firstDay)
	},
	"a straggler in a sealed day": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 1), "in/"+secondDay+"/a.csv", numbers(2, 2))
		o.says("load straggling ./in", "^loaded 2 rows")
		o.seals("straggling", firstDay)
		o.write("in/"+firstDay+"/b.csv", numbers(3, 3), "in/"+secondDay+"/b.csv", numbers(4, 4))
		o.says("load straggling ./in", "has sealed")
		o.owes("straggling", secondDay)
		o.says("load straggling ./in/"+secondDay, "^loaded 1 row")
		o.seals("straggling", secondDay)
	},
	"a refusal in a partition without a date": func(o operator) {
		o.says("declare batches --sites c --seal-by batch", "")
		o.write("batch=7/a.csv", numbers(1, 1))
		o.says("load batches ./batch=7", "^loaded 1 row")
		o.write("batch=7/a.csv", numbers(2, 2))
		o.says("load batches ./batch=7", "has the path, but not the bytes")
		o.owes("batches", "batch=7")
	},
	"the good files of many that were named": func(o operator) {
		for _, table := range []string{"named", "listed", "globbed"} { // a sample of the paths would miss the bad one in most
			good, bad := "load "+table, table+"/"+firstDay+"/bad.csv"
			for depot := range 40 {
				path := fmt.Sprintf("%s/%s/%d.csv", table, firstDay, depot)
				o.write(path, numbers(depot, depot))
				good += " ./" + path
			}
			o.write(bad, badRow)
			o.says(good+" ./"+bad, "line 2")
			more := table + "/" + firstDay + "/more.csv"
			o.write(more, numbers(100, 100))
			o.says(good+" ./"+more, "^loaded 41 rows")
			o.owes(table, firstDay)
			o.write(bad, numbers(200, 200))
			o.says(good+" ./"+more+" ./"+bad, "^loaded 1 row")
			o.seals(table, firstDay)
		}
	},
	"the good files of many, after a failure of their own": func(o operator) {
		good := "load twice"
		for depot := range 40 {
			path := fmt.Sprintf("%s/%d.csv", firstDay, depot)
			o.write(path, numbers(depot, depot))
			good += " ./" + path
		}
		o.write(firstDay+"/bad.csv", badRow, firstDay+"/0.csv", badRow)
		o.says("load twice ./"+firstDay, "line 2")
		o.says(good, "line 2")
		o.write(firstDay+"/0.csv", numbers(0, 0))
		o.says(good, "^loaded 40 rows")
		o.owes("twice", firstDay)
		o.says(good+" --null NA", "--skip-loaded") // refused, for files that the table has
		o.owes("twice", firstDay)
	},
	"a correction that has kept its time": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 1))
		o.says("load corrected ./in", "^loaded 1 row")
		o.write("in/"+firstDay+"/a.csv", numbers(1, 2), "in/"+secondDay+"/b.txt", "")
		o.Must(os.Chtimes(o.dir+"/in/"+firstDay+"/a.csv", time.Time{}, time.Now().Add(-time.Hour))) // as rsync does
		o.says("load corrected --replace ./in", "b.txt")
		o.owes("corrected", firstDay)
	},
	"the good file beside a rewritten one": func(o operator) {
		day := "in/" + firstDay
		o.write(day+"/old.csv", numbers(1, 1), day+"/latest.csv", numbers(2, 2))
		o.says("load rewritten ./in", "^loaded 2 rows")
		o.Must(os.Remove(o.dir + "/" + day + "/latest.csv"))
		o.write(day+"/latest.csv.gz", "\x1f\x8b\x08")
		for i, good := range []string{day + "/new.csv", day + "/newer.csv"} { // the second time, it is older than the partition's last load
			o.write(good, numbers(3+i, 3+i))
			o.says("load rewritten --append ./in", "latest.csv.gz")
			o.says("load rewritten ./"+good, "^loaded 1 row")
			o.owes("rewritten", firstDay)
		}
		o.write(day+"/latest.csv", numbers(5, 5), day+"/newer.csv", numbers(6, 6))
		o.says("load rewritten --append ./"+day+"/latest.csv ./"+day+"/newer.csv", "^loaded 2 rows")
		o.owes("rewritten", firstDay) // with --append, those may be the next night's
		o.says("forgo rewritten "+firstDay, "^jobs no longer wait")
		o.seals("rewritten", firstDay)
	},
	"a truncated file with the name of another folder's loaded one": func(o operator) {
		o.write("south/"+firstDay+"/scans.csv.gz", "\x1f\x8b\x08", "north/"+firstDay+"/scans.csv", numbers(1, 1))
		o.says("load depots ./north", "^loaded 1 row")
		o.says("load depots ./south", "scans.csv.gz")
		o.owes("depots", firstDay)
	},
	"the good file beside its namesake": func(o operator) {
		for i, bad := range []string{badRow, "\x1f\x8b\x08"} { // which fail after and before the load has begun
			table := fmt.Sprint("namesakes", i)
			north := table + "/north/" + firstDay + "/scans.csv"
			o.write(north, numbers(1, 1), table+"/south/"+firstDay+"/scans.csv"+[]string{"", ".gz"}[i], bad)
			o.says("load "+table+" ./"+table, "braid forgo")
			o.says("load "+table+" ./"+table+"/north", "^loaded 1 row")
			o.owes(table, firstDay)
			o.write(north, numbers(2, 2))
			o.says("load "+table+" --append ./"+table+"/north", "^loaded 1 row")
			o.owes(table, firstDay)
			south := table + "/south/" + firstDay + "/scans.csv"
			o.write(south, numbers(3, 3))
			o.says("load "+table+" --append ./"+south, "^loaded 1 row")
			o.owes(table, firstDay)
			o.says("load "+table+" ./"+south, "^nothing to load")
			o.seals(table, firstDay)
		}
	},
	"a namesake that draws on the same few rows": func(o operator) {
		rows := "n\n" + strings.Repeat("1\n2\n3\n", 2)
		o.write("south/"+firstDay+"/scans.csv", rows+"4,5\n", "north/"+firstDay+"/scans.csv", rows+"3\n")
		o.says("load few ./south", "braid forgo")
		o.says("load few ./north", "^loaded 7 rows")
		o.owes("few", firstDay)
		o.write("south/"+firstDay+"/scans.csv", rows+"4\n")
		o.says("load few --append ./south", "^loaded 7 rows")
		o.owes("few", firstDay)
		o.says("load few ./south", "^nothing to load")
		o.seals("few", firstDay)
	},
	"a day that is rotated away before the repeat": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", badRow, "in/"+secondDay+"/a.csv", numbers(2, 2))
		o.says("load rotated ./in", "line 2")
		o.Must(os.RemoveAll(o.dir + "/in/" + firstDay))
		o.says("load rotated ./in", "^loaded 1 row")
		o.owes("rotated", firstDay)
		o.seals("rotated", secondDay)
	},
}
