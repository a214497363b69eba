// Package freight is a small Tallowmere Freight: generated tables, and jobs
// over them. The demo and the chaos runs use it. The same seed gives the same rows.
package freight

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"braid/internal/lab/oracle"
	"braid/internal/lab/scenario"
)

// The night's three kinds of job.
var (
	RouteRollup = scenario.Job{Name: "route-rollup", SQL: `SELECT route, date_trunc('hour', booked_at) AS hour, count(*) AS shipments, sum(price) AS revenue, avg(grams) AS grams
FROM shipments GROUP BY ALL`}
	FraudJoin = scenario.Job{Name: "fraud-join", SQL: `SELECT shipment, card, amount, price
FROM payments JOIN shipments USING (shipment) WHERE amount <> price`}
	InventoryCount = scenario.Job{Name: "inventory-count", SQL: `SELECT sku, sum(delta) AS on_hand, count(*) AS moves, max(moved_at) AS last_at
FROM stock GROUP BY sku`}
)

// ReceiptIndex has keys that neither merge nor compress, so its exchange is long.
var ReceiptIndex = scenario.Job{Name: "receipt-index", SQL: `SELECT md5(shipment || '/' || card) AS receipt, amount
FROM payments ORDER BY receipt`}

// tables gives the columns of row i of ALL. draw(x, n) is a number below n that
// depends only on x and the seed.
var tables = map[string]string{
	"shipments": `i AS shipment, draw(i, 1 + draw(-i, 20000)) AS route, ` + timeOfDay + ` AS booked_at,
		50 + draw(i + 1e9, 90000) AS grams, ` + price("i") + ` AS price`,
	// Most shipments are paid at another site than they were booked at, and one in 500 wrongly.
	"payments": `(i * 7919) % ALL AS shipment, draw(i + 3e9, ALL // 3) AS card, ` + timeOfDay + ` AS paid_at,
		` + price("shipment") + ` + (draw(i + 4e9, 500) = 0)::INTEGER AS amount`,
	"stock": `draw(i + 5e9, ALL // 2) AS sku, ` + timeOfDay + ` AS moved_at, draw(i + 6e9, 41) - 20 AS delta`,
}

const timeOfDay = `TIMESTAMP '2027-01-04' + to_seconds(draw(i + 7e9, 86400))`

func price(shipment string) string {
	return "((500 + draw(" + shipment + " + 2e9, 40000)) / 100)::DECIMAL(12, 2)"
}

// Write generates the scenario's data. Each table has rowsPerNode rows for each node of each site.
func Write(s *scenario.Scenario, seed uint64, rowsPerNode int) error {
	all := 0
	for _, site := range s.Sites {
		all += site.Nodes * rowsPerNode
	}
	draw := fmt.Sprintf("CREATE MACRO draw(x, n) AS (hash(xor(hash(x::BIGINT), %d::UBIGINT)) %% n::UBIGINT)::BIGINT", seed)
	var writes errgroup.Group
	writes.SetLimit(runtime.NumCPU())
	first := 0
	for _, site := range s.Sites {
		for n := range site.Nodes {
			for table, columns := range tables {
				path := filepath.Join(s.Dir, "data", string(site.Name), table, fmt.Sprint(n, ".parquet"))
				sql := fmt.Sprintf("SELECT %s FROM range(%d, %d) t(i)", strings.ReplaceAll(columns, "ALL", fmt.Sprint(all)), first, first+rowsPerNode)
				writes.Go(func() error { return oracle.Write(path, sql, draw) })
			}
			first += rowsPerNode
		}
	}
	return writes.Wait()
}
