package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"braid/internal/lab/labtest"
)

func TestMergedLoadsAreStillListedRepeatedAndDroppedOneByOne(t *testing.T) {
	t.Parallel()
	o := operator{labtest.Start(t, labtest.Sites(3, 1)), t, t.TempDir()}
	hasMerged := func() bool {
		log, err := os.ReadFile(o.Nodes("c")[0].Log())
		o.Must(err)
		return strings.Contains(string(log), "merged small loads")
	}
	loaded, loads := regexp.MustCompile(`load-\S+[0-9a-z]`), 0
	for !hasMerged() {
		var loading errgroup.Group
		loading.SetLimit(4)
		for range 32 {
			loads++
			folder := fmt.Sprintf("in/%d/day=1", loads)
			o.write(fmt.Sprintf("%s/%d.csv", folder, loads), numbers(loads*10, loads*10+1))
			loading.Go(func() error {
				_, err := o.Braid(o.Context(), "c", "load", "t", o.dir+"/"+folder, "--loader", folder)
				return err
			})
		}
		o.Must(loading.Wait())
		time.Sleep(5 * time.Second) // for the lull after which a batch is made; if none is, another round follows
	}
	sum := 20*loads*(loads+1)/2 + loads
	o.answer("SELECT sum(n) FROM t", fmt.Sprint(sum))
	if listed := loaded.FindAllString(o.Do("a", "loads", "t"), -1); len(listed) != loads {
		t.Fatalf("%d loads are listed, of %d", len(listed), loads)
	}

	o.write("copy/day=2/x.csv", numbers(loads*10, loads*10+1))
	o.paste(o.says("load t ./copy", advisedDrop))
	o.says("forgo t", "")
	o.answer("SELECT sum(n) FROM t", fmt.Sprint(sum-20*loads-1))
	o.says("load t ./in", "^loaded 2 rows")
	o.answer("SELECT sum(n) FROM t", fmt.Sprint(sum))
}
