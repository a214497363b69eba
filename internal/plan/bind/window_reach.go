package bind

import (
	"strconv"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// mostReach bounds the rows that are computed twice if a window is cut into ranges.
const mostReach = 1000

var fromTheStart = syntax.Set("row_number rank dense_rank percent_rank cume_dist")

// reachOf says which rows a window function reads, or gives nil if that is not simple. The arguments have no names, DISTINCT or ORDER BY.
func reachOf(n syntax.Node, name string, args []*rel.Expr, frame *rel.Expr) *rel.Reach {
	var reach rel.Reach
	ok := frame == defaultFrame
	switch readsFrame := rel.Aggregators[name] || valueFunctions[name]; {
	case fromTheStart[name]:
		reach.Running = true
	case name == "ntile" && len(args) == 1 && ok:
		reach.Tiles, ok = smallCount(args[0])
		reach.Running, ok = true, ok && reach.Tiles > 0
	case (name == "lag" || name == "lead") && ok:
		if reach.Before = 1; len(args) > 1 {
			reach.Before, ok = smallCount(args[1])
		}
		if name == "lead" {
			reach.Before, reach.After = 0, reach.Before
		}
	case !readsFrame || n.Text("exclude_clause") != "NO_OTHER":
		return nil
	case n.Text("start") == "UNBOUNDED_PRECEDING":
		reach.Running, ok = true, len(args) <= 1 && strings.HasPrefix(n.Text("end"), "CURRENT_ROW")
	default:
		return slidingReach(n, frame)
	}
	if !ok {
		return nil
	}
	return &reach
}

func slidingReach(n syntax.Node, frame *rel.Expr) *rel.Reach {
	var reach rel.Reach
	sides := map[string]*int64{"EXPR_PRECEDING_ROWS": &reach.Before, "EXPR_FOLLOWING_ROWS": &reach.After}
	for i, edge := range []string{n.Text("start"), n.Text("end")} {
		if edge == "CURRENT_ROW_ROWS" {
			continue
		} else if sides[edge] == nil {
			return nil
		}
		rows, ok := smallCount(frame.Args[i].Args[0])
		if *sides[edge] = max(*sides[edge], rows); !ok {
			return nil
		}
	}
	return &reach
}

func smallCount(e *rel.Expr) (int64, bool) {
	count, err := strconv.ParseInt(e.Value, 10, 64)
	return count, e.Op == rel.Literal && err == nil && count >= 0 && count <= mostReach
}

func reachesOf(windows []*window) map[*rel.Column]rel.Reach {
	reaches := map[*rel.Column]rel.Reach{}
	for _, w := range windows {
		if w.reach != nil && len(w.order) > 0 {
			w.reach.Order = w.order
			reaches[w.out] = *w.reach
		}
	}
	return reaches
}
