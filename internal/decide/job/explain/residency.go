package explain

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
)

// Residency says what a stage keeps in a region and what may leave it, or is empty if the job reads no restricted table.
func Residency(stage *piece.Stage) string {
	switch {
	case !stage.Reads.Restricts():
		return ""
	case !stage.Region.Restricts():
		var columns []piece.Column
		for _, side := range stage.Sides {
			columns = append(columns, side.Columns...)
		}
		return fmt.Sprintf("it sends no restricted value; these may leave: %s", names(append(columns, stage.Columns...)))
	case !stage.PartRegion.Restricts():
		return fmt.Sprintf("%v, so it is reduced there; these may leave: %s", stage.Region, names(stage.Columns))
	case !stage.PartRegion.Within(stage.Region):
		return fmt.Sprintf("%v, so it is reduced there; in its result, %v", stage.Region, stage.PartRegion)
	}
	return fmt.Sprintf("%v, so it is reduced there, and nothing leaves", stage.Region)
}

func names(columns []piece.Column) string {
	var names []string
	for _, c := range columns {
		if !slices.Contains(names, c.Name) {
			names = append(names, c.Name)
		}
	}
	return strings.Join(names, ", ")
}
