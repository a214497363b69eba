package duck

import c "github.com/duckdb/duckdb-go-bindings"

var parameterTypes = map[c.Type]string{
	c.TypeBoolean: "BOOLEAN", c.TypeTinyInt: "TINYINT", c.TypeSmallInt: "SMALLINT", c.TypeInteger: "INTEGER", c.TypeBigInt: "BIGINT",
	c.TypeUTinyInt: "UTINYINT", c.TypeUSmallInt: "USMALLINT", c.TypeUInteger: "UINTEGER", c.TypeUBigInt: "UBIGINT",
	c.TypeHugeInt: "HUGEINT", c.TypeUHugeInt: "UHUGEINT", c.TypeDecimal: "DECIMAL", c.TypeFloat: "FLOAT", c.TypeDouble: "DOUBLE",
	c.TypeDate: "DATE", c.TypeTime: "TIME", c.TypeTimeTZ: "TIME WITH TIME ZONE", c.TypeInterval: "INTERVAL",
	c.TypeTimestamp: "TIMESTAMP", c.TypeTimestampS: "TIMESTAMP_S", c.TypeTimestampMS: "TIMESTAMP_MS", c.TypeTimestampNS: "TIMESTAMP_NS",
	c.TypeTimestampTZ: "TIMESTAMP WITH TIME ZONE", c.TypeUUID: "UUID", c.TypeBlob: "BLOB", c.TypeVarchar: "VARCHAR",
	c.TypeTimeNS: "TIME_NS", c.TypeTimestampTZNS: "TIMESTAMPTZ_NS", c.TypeBigNum: "BIGNUM",
}

// ParameterTypes binds a statement, and gives the types that DuckDB infers for its parameters, by
// their names without the $. It leaves out those that are not known to be scalars or lists of them.
func (db *DB) ParameterTypes(sql string) (map[string]string, error) {
	statement, err := db.prepare(sql, nil)
	if err != nil {
		return nil, err
	}
	defer c.DestroyPrepare(&statement)
	types := map[string]string{}
	for i := range c.NParams(statement) {
		id, suffix := c.ParamType(statement, i+1), ""
		if id == c.TypeList {
			list := c.ParamLogicalType(statement, i+1)
			element := c.ListTypeChildType(list)
			id, suffix = c.GetTypeId(element), "[]"
			c.DestroyLogicalType(&element)
			c.DestroyLogicalType(&list)
		}
		if name, known := parameterTypes[id]; known {
			types[c.ParameterName(statement, i+1)] = name + suffix
		}
	}
	return types, nil
}
