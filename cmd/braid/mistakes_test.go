package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
)

// numbers is a CSV file of the numbers in a range.
func numbers(from, to int) string {
	lines := "n\n"
	for n := from; n <= to; n++ {
		lines += fmt.Sprintln(n)
	}
	return lines
}

// Each of these once gave a wrong answer with exit code 0 (journal/second-tester.md).
func TestOrdinaryMistakesGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, labtest.Sites(3, 1))
	for name, mistake := range mistakes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mistake(operator{c, t, t.TempDir()})
		})
	}
}

const firstDay = "day=2024-03-01"

// heldByFailure submits a job, and demands that it be told at once of a failed load, or not.
func (o operator) heldByFailure(sql string, want bool) *api.Job {
	o.t.Helper()
	job := o.Submit("a", sql)
	if strings.Contains(job.Reason, "gave up a load") != want {
		o.t.Fatalf("%s was told %q and %q", sql, job.Reason, job.Warnings)
	}
	return job
}

// gives waits for a job of one value, and demands that and a pattern of how it ended.
func (o operator) gives(job *api.Job, ending, value string) {
	o.t.Helper()
	o.says("wait "+job.Id, ending)
	o.says("get "+job.Id+" -", "\n"+value+"\n")
}

const (
	badRow   = "n\n1,2\n"
	complete = `finished in [^ ]*\n`
)

var mistakes = map[string]func(o operator){
	"a failed load beside other rows of its date": func(o operator) {
		const sum = "SELECT sum(n) FROM held WHERE day = '2024-03-01'"
		o.write("ok/"+firstDay+"/h1.csv", numbers(1, 1), "x/"+firstDay+"/h2.csv", badRow+"300\n", "y/"+firstDay+"/h3.csv", badRow, "next/day=2024-03-02/h2.csv", numbers(7, 7))
		o.says("load held ./ok", "^loaded 1 row")
		o.says("load held ./x", "line 2")
		o.says("load held ./y", "line 2")
		job, impatient := o.heldByFailure(sum, true), o.heldByFailure("SELECT sum(n) FROM held", true)
		o.says(o.says("status "+impatient.Id, "`braid (retry [^`]*)`"), "")
		o.gives(impatient, "but is partial: site c gave up a load of day=2024-03-01", "1")

		// Neither the repair of the later failure, nor the same name on the next day, makes up for the first.
		o.write("y/"+firstDay+"/h3.csv", numbers(20, 20))
		o.says("load held ./y", "^loaded 1 row")
		o.says("load held ./next", "^loaded 1 row")
		o.heldByFailure(sum, true)
		o.write("mended/"+firstDay+"/h2.csv", numbers(300, 300))
		o.says("load held ./mended", "^loaded 1 row")
		o.heldByFailure(sum, true) // nor does its name in another folder, which may be another depot's
		o.says("forgo held "+firstDay, "^jobs no longer wait")
		o.gives(job, complete, "321")
	},
	"a failed load that is given up": func(o operator) {
		const sum = "SELECT sum(n) FROM spent WHERE day = '2024-03-01'"
		o.write("ok/"+firstDay+"/a.csv", numbers(1, 1), "bad/"+firstDay+"/b.csv", badRow, "more/"+firstDay+"/c.csv", numbers(10, 10))
		o.says("load spent ./ok", "^loaded 1 row")
		o.says("load spent ./bad", "line 2")
		job := o.heldByFailure(sum, true)
		o.says("forgo spent day=2024-03-02", "has failed in day=2024-03-01")
		o.says(regexp.MustCompile("forgo [^`]*").FindString(job.Reason), "^jobs no longer wait")
		o.gives(job, complete, "1")
		o.says("load spent ./more", "^loaded 1 row")
		o.says("load spent ./bad", "line 2")
		job = o.heldByFailure(sum, true)
		o.says("seal spent "+firstDay+" --despite-failure", "^sealed")
		o.gives(job, complete, "11")
	},
	"failed loads that a job does not need": func(o operator) {
		for date := 1; date <= 3; date++ {
			o.write(fmt.Sprintf("ok%d/day=2024-03-0%[1]d/a.csv", date), fmt.Sprintf("n,seen\n%d,2024-03-0%[1]d 12:00:00\n", date))
			o.says(fmt.Sprint("load spared ./ok", date), "^loaded 1 row")
		}
		o.write("old/day=2024-03-02/b.csv", badRow, "typo/day=2042-03-03/b.csv", badRow, "stray/day=2025-03-03/b.csv", badRow)
		for _, folder := range []string{"old", "typo", "stray"} {
			o.says("load spared ./"+folder, "line 2")
		}
		o.answer("SELECT sum(n) FROM spared WHERE day = '2024-03-03'", "3")
		o.heldByFailure("FROM spared WHERE day >= '2024-03-03'", true)
		o.says("forgo spared day=2042-03-03 day=2025-03-03", "^jobs no longer wait")
		o.answer("SELECT sum(n) FROM spared WHERE day >= '2024-03-03'", "3")
		o.heldByFailure("SELECT sum(n) FROM spared", true)
		o.heldByFailure("FROM spared WHERE day >= '2024-03-01'", true)
		o.heldByFailure("FROM spared WHERE seen::DATE = '2024-03-02'", true)
	},
	"a failed load of many files, less the bad one": func(o operator) {
		good := "load many"
		for depot := range 40 {
			path := fmt.Sprintf("in/%s/depot=%d/a.csv", firstDay, depot)
			o.write(path, numbers(depot, depot))
			good += " ./" + path
		}
		o.write("in/"+firstDay+"/depot=0/b.csv", badRow)
		o.says("load many ./in", "line 2")
		o.says(good, "^loaded 40 rows")
		o.heldByFailure("FROM many WHERE depot = 0", true)
	},
	"a correction at the wrong site": func(o operator) {
		o.write("a/"+firstDay+"/a.csv", numbers(1, 100), "c/"+firstDay+"/c.csv", numbers(101, 200), "fix/"+firstDay+"/a.csv", numbers(2, 101))
		o.Do("a", "load", "sites", o.dir+"/a")
		o.says("load sites ./c", "^loaded 100 rows")
		o.says("load sites ./fix", "has rows in common with a file that site a loaded")
		o.says("load sites --replace ./fix/"+firstDay, "load it with --replace at site a")
		o.Do("a", "load", "sites", "--replace", o.dir+"/fix/"+firstDay)
		o.heldByFailure("FROM sites", true)
		o.says("forgo sites", "^jobs no longer wait")
		o.answer("SELECT count(*), sum(n) FROM sites", "200,20200")
	},
	"a correction at the wrong site, under a new name": func(o operator) {
		o.write("a/"+firstDay+"/a.csv", numbers(1, 100), "fix/"+firstDay+"/corrected.csv", numbers(2, 101))
		o.Do("a", "load", "renamed", o.dir+"/a")
		o.says("load renamed ./fix", "load it with --replace at site a")
		o.Do("a", "load", "renamed", "--replace", o.dir+"/fix")
		o.heldByFailure("FROM renamed", true)
		o.says("forgo renamed", "^jobs no longer wait")
		o.answer("SELECT count(*), sum(n) FROM renamed", "100,5150")
	},
	"a replacement under the wrong day": func(o operator) {
		const byDay = "SELECT sum(n) FROM astray GROUP BY day ORDER BY day"
		o.write("in/"+firstDay+"/a.csv", numbers(1, 100), "in/day=2024-03-02/a.csv", numbers(201, 300))
		o.says("load astray ./in", "^loaded 200 rows")
		for _, wrong := range []string{"day=2024-03-02", "day=2024-03-03"} {
			o.write("fix/"+wrong+"/a.csv", numbers(2, 101))
			o.says("load astray --replace ./fix/"+wrong, "(?s)has rows in common with a file that site c loaded into day=2024-03-01.*--append")
		}
		o.Must(os.Rename(o.dir+"/fix/day=2024-03-03", o.dir+"/fix/"+firstDay))
		o.says("load astray --replace ./fix/"+firstDay, "replaced 100 rows")
		o.heldByFailure(byDay, true)
		o.says("forgo astray day=2024-03-02 day=2024-03-03", "^jobs no longer wait")
		o.answer(byDay, "5150 25050")
		o.write("new/day=2024-03-03/a.csv", numbers(202, 301))
		o.says("load astray --replace ./new", "has rows in common with")
		o.says("load astray --replace ./new --append", "^loaded 100 rows")
		o.answer(byDay, "5150 25050 25150")
	},
	"a file that is moved to another day and changed": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 100), "in/day=2024-03-02/b.csv", numbers(201, 300))
		o.says("load shifted ./in", "^loaded 200 rows")
		o.Must(os.RemoveAll(o.dir + "/in/day=2024-03-02"))
		o.write("in/day=2024-03-03/b.csv", numbers(201, 301))
		o.says("load shifted ./in/day=2024-03-03", "has rows in common with a file that site c loaded into day=2024-03-02")
		o.says(o.says("load shifted ./in", "`braid (drop [^`]*)`"), "^dropped")
		o.says("load shifted ./in", "^loaded 101 rows")
		o.answer("SELECT count(*) FROM shifted", "201")
	},
	"a file that is moved and changed, after a day too small to show that rows do not recur": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 5), "in/day=2024-03-02/b.csv", numbers(201, 300))
		o.says("load slid ./in", "^loaded 105 rows")
		o.Must(os.RemoveAll(o.dir + "/in/day=2024-03-02"))
		o.write("in/day=2024-03-03/b.csv", numbers(201, 301))
		o.says("load slid ./in/day=2024-03-03", "has gone from its folder")
	},
	"a daily snapshot, which is no mistake": func(o operator) {
		for date := 1; date <= 3; date++ {
			for table, flags := range map[string]string{"kept": "", "swapped": "--replace", "cleaned": ""} {
				o.write(fmt.Sprintf("%s/day=2024-03-0%d/stock.csv", table, date), numbers(1, 100+date))
				o.says(fmt.Sprintf("load %s ./%[1]s/day=2024-03-0%d %s", table, date, flags), "^loaded 10. rows")
			}
			o.Must(os.Remove(fmt.Sprintf("%s/cleaned/day=2024-03-0%d/stock.csv", o.dir, date)))
		}
	},
	"a replacement with only the corrected file": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 2), "in/"+firstDay+"/b.csv", numbers(10, 10), "fix/"+firstDay+"/a.csv", numbers(1, 3))
		o.says("load halved ./in", "^loaded 3 rows")
		o.says("load halved ./fix --replace", "(?s)nothing here stands for.*all the files of the partition.*--drop-unmatched")
		o.write("fix/"+firstDay+"/b.csv", numbers(10, 10))
		o.says("load halved ./fix --replace", "replaced 3 rows")
		o.answer("SELECT sum(n) FROM halved", "16")
		o.Must(os.Remove(o.dir + "/fix/" + firstDay + "/b.csv"))
		o.says("load halved ./fix --replace --drop-unmatched", "replaced 4 rows")
		o.answer("SELECT sum(n) FROM halved", "6")
	},
	"a column that is back in only some rows": func(o operator) {
		o.write("old/"+firstDay+"/a.csv", "n,kg\n1,5\n", "new/day=2024-03-02/a.csv", "n,kg\n2,7\n")
		o.says("load patchy ./old", "^loaded 1 row")
		o.says("drop --table patchy --column kg", "^dropped")
		o.says("load patchy ./new", "^loaded 1 row")
		warns := func(sql string, want bool) {
			o.t.Helper()
			if job := o.Submit("a", sql); strings.Contains(fmt.Sprint(job.Warnings), "column kg") != want {
				o.t.Errorf("%s was warned of %q", sql, job.Warnings)
			}
		}
		warns("SELECT sum(kg) FROM patchy", true)
		warns("SELECT count(*) FROM patchy WHERE kg > 0", true)
		warns("SELECT sum(n) FROM patchy", false)
		warns("SELECT sum(kg) FROM patchy WHERE day = '2024-03-02'", false)
		o.says("load patchy ./old --replace", "replaced 1 row")
		warns("SELECT sum(kg) FROM patchy", false)
		o.answer("SELECT sum(kg) FROM patchy", "12")
	},
	"flags that do not fit a first file": func(o operator) {
		o.write("semi.csv", "city;code\nOslo;x\n", "one.csv", "\"city;code\"\nOslo;x\n", "quoted.csv", "\"City\",\"Code\"\nOslo,x\n")
		o.says("load unfit ./quoted.csv --columns city,code", "it is a header, which --columns says that the file lacks")
		o.says("load unfit ./quoted.csv --columns town,code", "seems to be a header; add --header")
		o.says("load unfit ./quoted.csv --columns town,code --header", "^loaded 1 row")
		o.says("load wide ./semi.csv --delimiter ,", "has ';' but no \",\"")
		o.says("load wide ./semi.csv", "^loaded 1 row")
		o.says("load narrow ./one.csv --delimiter ,", "^loaded 1 row")
		o.answer("SELECT unfit.code, wide.code, narrow.* FROM unfit, wide, narrow", "x,x,Oslo;x")
	},
	"a converted file beside its original": func(o operator) {
		o.write("in/a.csv", numbers(1, 2))
		o.says("load formats ./in", "^loaded 2 rows")
		o.write("in/a.jsonl", "{\"n\": 1}\n{\"n\": 2}\n")
		o.says("load formats ./in", "a.jsonl lies beside, and may be another format of")
		o.says("forgo formats", "")
		o.answer("SELECT count(*) FROM formats", "2")
	},
	"a repeated request whose rows were dropped": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 2), "in/day=2024-03-02/a.csv", numbers(3, 4), "fix/"+firstDay+"/a.csv", numbers(5, 5), "sum.sql", "SELECT sum(n) AS n FROM repeats WHERE day = '2024-03-01'")
		o.says("load repeats ./in", "^loaded 4 rows")
		const submit = "submit ./sum.sql --wait --request-id "
		o.says(submit+"first", "finished")
		o.says("drop --table repeats --partition day=2024-03-02", "dropped")
		o.says(submit+"first", "finished")
		o.says("drop --table repeats --partition "+firstDay, "dropped")
		o.says("load repeats ./fix", "^loaded 1 row")
		o.says(submit+"first", "read rows of repeats that have been dropped or changed since; to run it again, use a new request id")
		o.says(submit+"second", "finished")
		o.answer("FROM sum", "5")
	},
	"a skipped date that a timestamp names": func(o operator) {
		for date := 1; date <= 4; date++ {
			for _, site := range []piece.Site{"a", "c"} {
				if site == "a" || date != 3 {
					o.write(fmt.Sprintf("%s%d/day=2024-03-0%[2]d/x.csv", site, date), fmt.Sprintf("site,seen\n%s,2024-03-0%d 12:00:00\n", site, date))
					o.Do(site, "load", "gaps", fmt.Sprintf("%s/%s%d", o.dir, site, date))
				}
			}
		}
		for filter, want := range map[string]string{
			"seen::DATE = '2024-03-03'":        "site c has not loaded day=2024-03-03",
			"day = (SELECT DATE '2024-03-03')": "site c has not loaded day=2024-03-03",
			"site = 'a'":                       "site c has not loaded day=2024-03-03",
			"seen >= '2024-03-04'":             "site c has not loaded day=2024-03-03",
		} {
			job := o.Submit("a", "SELECT count(*) FROM gaps WHERE "+filter)
			if said := job.Reason; !strings.Contains(said, want) {
				o.t.Errorf("a job with %s was told %q, not %q", filter, said, want)
			}
		}
		if job := o.Submit("a", "SELECT count(*) FROM gaps WHERE day >= '2024-03-04'"); job.Reason != "" || len(job.Warnings) > 0 {
			o.t.Errorf("a job that does not read the gap was told %q and %q", job.Reason, job.Warnings)
		}
	},
	"a file that has only grown, under --append": func(o operator) {
		o.write("in/"+firstDay+"/today.csv", numbers(1, 100))
		o.says("load grown ./in --append", "^loaded 100 rows")
		o.write("in/"+firstDay+"/today.csv", numbers(1, 110))
		o.says("load grown ./in --append", "has the path, the first row and most of the other rows of")
		o.says("load grown ./in --replace", "^loaded 110 rows")
		o.write("in/"+firstDay+"/today.csv", numbers(201, 300))
		o.says("load grown ./in --append", "^loaded 100 rows")
		o.answer("SELECT count(*) FROM grown", "210")
	},
	"odd folders": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 2), "bak/"+firstDay+"/a.csv", numbers(1, 2), "bak/"+firstDay+".bak/a.csv", numbers(1, 3), "unset/day=/a.csv", numbers(1, 2))
		o.says("load odd ./bak", "the partition day=2024-03-01.bak has no date")
		o.says("load odd ./unset", "the partition day= has an empty value")
		o.Must(os.Symlink(firstDay, o.dir+"/in/day=2024-03-02"))
		o.says("load odd ./in", "are the same by a symbolic link, but in different partitions")
		o.Must(os.Rename(o.dir+"/in/day=2024-03-02", o.dir+"/in/latest"))
		o.says("load odd ./in", "^loaded 2 rows")
	},
	"parameters that would be ignored": func(o operator) {
		o.write("night/alone.sql", "SELECT 1")
		o.says("submit ./night --wait", "finished")
		o.says("submit ./night --param day=1", `no query in .* uses \$day`)
		o.says("get alone -", "failed")
		o.says("submit ./night --wait", "finished")
		o.answer("FROM alone", "1")
		o.says("submit t --mapper cat --reducer cat --param day=1", "--param is for SQL")
		o.says("sql SELECT($day) --param day=1 --param day=2", "--param day is given twice")
	},
	"a parameter that is only mentioned": func(o operator) {
		for i, sql := range []string{"SELECT $days -- of $day", "SELECT $days", "SELECT $days AS a$day /* $day */"} {
			o.write(fmt.Sprintf("mentions%d/mention.sql", i), sql)
			o.says(fmt.Sprintf("submit ./mentions%d --param days=1", i), "finished")
			o.says(fmt.Sprintf("submit ./mentions%d --param days=1 --param day=2", i), `no query in .* uses \$day;`)
		}
	},
	"a named query that the client refuses": func(o operator) {
		o.write("nightly.sql", "SELECT $day AS day", "urgent.sql", "-- priority: high\nSELECT 2", "plan.sql", "EXPLAIN SELECT $day")
		for mistake, refusal := range map[string]string{
			"./nightly.sql --param day=": "has no value", "./gone.sql": "no such file", "./urgent.sql": "is not a priority", "./nightly.sql --param day=2 --format xml": "no format",
		} {
			o.says("sql --name by_sql ./nightly.sql --param day=1", "1")
			o.says("sql --name by_sql ./plan.sql", "pass --param")
			o.answer("FROM by_sql", "1")
			o.says("sql --name by_sql "+mistake, refusal)
			o.says("get by_sql -", "has no output, since it is failed")
		}
	},
	"a named job with a flag whose value is bad": func(o operator) {
		o.write("jobs/by_flag.sql", "SELECT 1 AS n")
		for _, mistake := range []string{
			"sql --deadline= --name by_flag ./jobs/by_flag.sql", "submit ./jobs/by_flag.sql --priority high", "submit --max-time=x ./jobs",
			"submit --name by_flag --deadline 6 t --mapper cat --reducer cat",
		} {
			o.says("submit --wait ./jobs/by_flag.sql", "finished")
			o.says("submit ./jobs/by_flag.sql --deadline --name=another", "invalid argument")
			o.says("submit ./jobs/by_flag.sql --deadline= --profil=another", "invalid argument")
			o.answer("FROM by_flag", "1")
			o.says(mistake, "invalid argument")
			o.says("get by_flag -", "has no output, since it is failed")
		}
	},
	"a declaration with an unset variable": func(o operator) {
		o.write("in/"+firstDay+"/a.csv", numbers(1, 1))
		o.says("load unset ./in", "^loaded 1 row")
		o.says("declare unset --sites c --seal-by day", "^declared")
		for _, mistake := range []string{"--sites=", "--sites c --seal-by=", "--sites= --irregular", "--irregular=false"} {
			o.says("declare unset "+mistake, "is empty|name the sites")
		}
		o.says("declare unset --end", "^ended")
		o.answer("SELECT n FROM unset", "1") // without a seal
	},
	"a seal after a failed load": func(o operator) {
		o.write("ok/day=2024-02-29/a.csv", numbers(1, 1), "bad/"+firstDay+"/a.csv", "n\n1,2\n", "stray/day=2024-03-02/notes.txt", "")
		o.says("load failed ./ok", "^loaded 1 row")
		o.says("load failed ./bad", "line 2")
		o.says("seal failed "+firstDay, "load into day=2024-03-01 failed.*--despite-failure")
		o.write("bad/"+firstDay+"/a.csv", numbers(2, 2))
		o.says("load failed ./bad", "^loaded 1 row")
		o.says("seal failed "+firstDay, "^sealed")
		o.says("load failed ./stray", "its name does not say its format")
		o.says("seal failed day=2024-03-02", "--despite-failure")
		o.says("seal failed day=2024-03-02 --despite-failure", "^sealed")
		o.says("declare failed --sites c --seal-by dy", `which --seal-by "dy" does not fit; check its spelling`)
		o.answer("SELECT sum(n) FROM failed WHERE day <= '2024-03-02'", "3")
	},
	"failures that a repeat must clear, and nothing less": func(o operator) {
		waits := func(want bool) { o.t.Helper(); o.heldByFailure("FROM marks", want) }
		o.write("in/"+firstDay+"/good.csv", numbers(1, 1), "in/"+firstDay+"/bad.csv", "n\n1,2\n")
		o.says("load marks ./in", "line 2")
		o.says("load marks ./in/"+firstDay+"/good.csv", "^loaded 1 row")
		waits(true)
		o.Must(os.Remove(o.dir + "/in/" + firstDay + "/bad.csv"))
		remedy := o.says("load marks ./in", "(?s)^nothing to load.*bad.csv.*`braid (forgo [^`]*)`")
		waits(true)
		o.says(remedy, "^jobs no longer wait")
		waits(false)

		o.write("in/README.txt", "")
		o.says("load marks ./in", "does not say its format")
		waits(true)
		o.Must(os.Remove(o.dir + "/in/README.txt"))
		o.says("load marks ./in", "^nothing to load")

		o.write("copy/"+firstDay+"/good.csv", numbers(1, 1))
		o.says("load marks ./copy", "has the same bytes as")
		waits(false)
		o.write("copy/"+firstDay+"/new.csv", numbers(5, 5))
		o.says("load marks ./copy", "has the same bytes as")
		waits(true)
		o.says("load marks ./copy --skip-loaded", "^loaded 1 row")
		waits(false)
	},
	"a filter on the second of two dates": func(o operator) {
		const first = "/ordered=2024-01-01/loaded=2024-03-0"
		o.write("a"+first+"1/x.csv", numbers(1, 1), "a"+first+"2/x.csv", numbers(2, 2), "c"+first+"1/x.csv", numbers(3, 3))
		o.Do("a", "load", "twice", o.dir+"/a")
		o.says("load twice ./c", "^loaded 1 row")
		o.answer("SELECT sum(n) FROM twice WHERE loaded = '2024-03-01'", "4")
		job := o.Submit("a", "SELECT sum(n) FROM twice WHERE loaded = '2024-03-02'")
		o.awaitStatus(job.Id, "braid seal twice loaded=2024-03-02")
		o.says("seal twice loaded=2024-03-02", "^sealed")
		o.says("wait "+job.Id, "finished")
		o.says("get "+job.Id+" -", "\n2\n")
	},
	"the same rows again, in another order": func(o operator) {
		for name, order := range map[string]string{"first": "n", "again": "n DESC"} {
			o.Must(oracle.Write(o.dir+"/"+name+"/"+firstDay+"/"+name+".parquet", "FROM range(9000) t(n) ORDER BY "+order))
		}
		o.says("load shuffled ./first", "^loaded 9,000 rows")
		o.says("load shuffled ./again", "has as many rows as, and the same least and greatest values as,")
	},
	"flags that change from one load to the next": func(o operator) {
		o.write("one.csv", "s\nNA\nx\nu\nv\n", "two.csv", "s\nNA\ny\nz\nw\n", "dates.csv", "d\n03/01/2027\n")
		o.says("load flags ./one.csv --null NA", "^loaded 4 rows")
		o.says("load flags ./two.csv", `last load of flags at c was read with --null .*NA.*, and this one with no options`)
		o.says("load dates ./dates.csv --date-format %d/%m/%Y --date-format %m/%d/%Y", "read 04/03/2027 differently")
	},
}
