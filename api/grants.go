package api

import (
	"cmp"
	"strconv"
)

// GrantColumns are those of SHOW GRANTS. dbt expects the second and the third by these names.
var GrantColumns = []string{"table_name", "grantee", "privilege_type", "despite_sources"}

// Row gives a value for each of the GrantColumns.
func (g *Grant) Row() []string {
	return []string{g.Table, cmp.Or(g.User, "PUBLIC"), "SELECT", strconv.FormatBool(g.DespiteSources)}
}
