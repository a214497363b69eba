package driver_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"braid/api"
	"braid/internal/lab/labtest"
	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

// Each placement needs a cluster of its own, since sites remember small maps and broadcasts.
var (
	surveyCopies    = flag.String("survey-copies", "", "tpch or tpcds: log what those queries send when their large tables are copied")
	surveyPlacement = flag.String("survey-placement", "priced", "their placement, such as priced,no-slices")
)

// surveyed has each benchmark's data, and the keys that its largest tables are most joined by.
var surveyed = map[string]struct {
	generate string
	keys     map[string]string
}{
	"tpch": {"CALL dbgen(sf = 0.3)", map[string]string{"lineitem": "l_orderkey,l_partkey", "orders": "o_orderkey,o_custkey", "partsupp": "ps_partkey"}},
	"tpcds": {"CALL dsdgen(sf = 0.5)", map[string]string{
		"store_sales": "ss_item_sk,ss_customer_sk", "catalog_sales": "cs_item_sk,cs_bill_customer_sk", "web_sales": "ws_item_sk,ws_bill_customer_sk",
		"store_returns": "sr_item_sk", "catalog_returns": "cr_item_sk", "web_returns": "wr_item_sk", "inventory": "inv_item_sk",
	}},
}

// TestSurveyCopies measures, and checks every answer. A 24th of each copied table comes after the copy has stopped.
func TestSurveyCopies(t *testing.T) {
	set, wanted := surveyed[*surveyCopies]
	if !wanted {
		t.Skip("it runs only with -survey-copies")
	}
	c, data := copied{labtest.StartShaped(t, labtest.Sites(4, 1), 16, 4), t}, t.TempDir()
	c.Must(oracle.Write(filepath.Join(data, "none.csv"), "SELECT 1", set.generate, fmt.Sprintf("EXPORT DATABASE '%s' (FORMAT parquet)", data)))
	files, err := filepath.Glob(filepath.Join(data, "*.parquet"))
	c.Must(err)
	for _, file := range files {
		table := strings.TrimSuffix(filepath.Base(file), ".parquet")
		if keys := set.keys[table]; keys != "" {
			c.Do("a", "declare", table, "--copy-by", keys)
			c.loadShares(table, file, "> 0")
		} else {
			c.Load("a", table, "FROM '"+file+"'")
		}
	}
	queries, err := oracle.Ask([]scenario.Folder{}, fmt.Sprintf("SELECT query FROM %s_queries()", *surveyCopies))
	c.Must(err)
	c.awaitCopies(set.keys)
	c.survey(queries, false) // so that copies which are joined come to share their homes
	time.Sleep(20 * time.Second)
	c.awaitCopies(set.keys)
	c.Do("a", "policy", "--slice-bytes-per-day", "1B")
	for table := range set.keys {
		c.loadShares(table, filepath.Join(data, table+".parquet"), "= 0")
	}
	c.survey(queries, true)
}

func (c copied) loadShares(table, file, hour string) {
	for i, site := range labtest.Sites(4, 1) {
		c.Load(site.Name, table, fmt.Sprintf(`SELECT * EXCLUDE (file_row_number) FROM read_parquet('%s', file_row_number = true)
			WHERE hash(file_row_number) %% 4 = %d AND hash(file_row_number, 1) %% 24 %s`, file, i, hour))
	}
}

func (c copied) awaitCopies(keys map[string]string) {
	for table, list := range keys {
		for key := range strings.SplitSeq(list, ",") {
			c.awaitCopy(table, key)
		}
	}
}

func (c copied) survey(queries [][]string, checks bool) {
	var sent int64
	var cpu time.Duration
	var each []int64
	for i, query := range queries {
		job, err := c.At("a").Submit(c.Context(), &api.SubmitRequest{Sql: query[0], Placement: *surveyPlacement})
		c.Must(err)
		status, err := c.At("a").Status(c.Context(), c.Wait(job).Id)
		if c.Must(err); checks {
			c.run(fmt.Sprint("q", i+1), func(c copied) { c.Check(job) })
		}
		sent, cpu, each = sent+status.LinkBytes, cpu+status.Cpu.AsDuration(), append(each, status.LinkBytes/1000)
	}
	c.t.Logf("%.1f MB, %.1f CPU seconds in tasks; kB by query: %v", float64(sent)/1e6, cpu.Seconds(), each)
}
